package waves.scheduler.raft;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;

/**
 * A replica as a process, which submits entries at a steady rate while it leads. Its state is their
 * count and a hash. It prints a {@link Replicas.Applied} line for each entry.
 */
final class ReplicaMain implements LogListener {
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile long leadingTerm;
  private long count;
  private long hash;

  /** Takes a cluster file, id, listen address, two folders, entries a second and entry bytes. */
  public static void main(String[] args) throws IOException {
    ReplicaMain state = new ReplicaMain();
    ReplicatedLog log = RatisLog.start(config(args), state);
    long periodNanos = (long) (TimeUnit.SECONDS.toNanos(1) / Double.parseDouble(args[5]));
    while (!state.failure.isDone()) {
      long term = state.leadingTerm;
      if (term != 0) {
        log.submit(
            term,
            ByteBuffer.allocate(Integer.parseInt(args[6])).putLong(System.nanoTime()).array());
      }
      LockSupport.parkNanos(periodNanos);
    }
    log.close();
    System.exit(3);
  }

  /** Also has this process end with its parent. */
  static ReplicaConfig config(String[] args) throws IOException {
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> parent.onExit().thenRun(() -> Runtime.getRuntime().halt(0)));
    ClusterFile cluster = ClusterFile.read(Path.of(args[0]));
    return new ReplicaConfig(
        cluster,
        Credentials.load(cluster.credentials(), Identity.scheduler(args[1])),
        Address.parse(args[2]),
        Path.of(args[3]),
        Path.of(args[4]),
        2_000);
  }

  @Override
  public void apply(long index, long term, byte[] entry) {
    long submittedNanos = ByteBuffer.wrap(entry).getLong();
    hash = 31 * hash + submittedNanos;
    long latencyNanos = term == leadingTerm ? System.nanoTime() - submittedNanos : -1;
    System.out.println(
        ++count + " " + hash + " " + term + " " + latencyNanos + " " + submittedNanos);
  }

  @Override
  public void becameLeader(long term) {
    leadingTerm = term;
  }

  @Override
  public void lostLeadership(long term) {
    leadingTerm = 0;
  }

  @Override
  public Snapshot snapshot() {
    long[] captured = {count, hash};
    return out -> {
      for (long value : captured) {
        new DataOutputStream(out).writeLong(value);
      }
    };
  }

  @Override
  public void restore(InputStream snapshot) throws IOException {
    DataInputStream in = new DataInputStream(snapshot);
    count = in.readLong();
    hash = in.readLong();
  }

  @Override
  public void failed(Throwable cause) {
    failure.complete(cause);
  }
}
