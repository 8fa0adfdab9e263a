package waves.scheduler.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import waves.net.Revocations;

/** A listener whose state is the list of its entries, with a long entry kept as its hash. */
final class Journal implements LogListener {
  final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final List<String> entries = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private long leadingTerm;
  private long latestTerm;
  private int snapshots;
  private Runnable beforeStanding = () -> {};
  private long woundDownTerm;
  private volatile Revocations revoked = Revocations.NONE;

  volatile int agents;

  @Override
  public int agentsHeard() {
    return agents;
  }

  static String describe(byte[] entry) {
    return entry.length > 100
        ? Hashing.sha256().hashBytes(entry).toString()
        : new String(entry, UTF_8);
  }

  synchronized List<String> entries() {
    return List.copyOf(entries);
  }

  synchronized List<String> events() {
    return List.copyOf(events);
  }

  /** Zero unless it leads. */
  synchronized long leadingTerm() {
    return leadingTerm;
  }

  @Override
  public Revocations revocations() {
    return revoked;
  }

  @Override
  public void revoked(Revocations committed) {
    revoked = committed;
  }

  @Override
  public synchronized void apply(long index, long term, byte[] entry) {
    entries.add(describe(entry));
  }

  @Override
  public synchronized void becameLeader(long term) {
    events.add("leads after " + entries.size());
    leadingTerm = term;
    latestTerm = term;
  }

  @Override
  public synchronized void ledOn(long term) {
    latestTerm = term;
  }

  synchronized boolean leadsIn(long term) {
    return leadingTerm != 0 && latestTerm == term;
  }

  synchronized void beforeStanding(Runnable action) {
    beforeStanding = action;
  }

  synchronized long woundDownTerm() {
    return woundDownTerm;
  }

  @Override
  public synchronized void windDown(long term, Runnable ready) {
    if (term == leadingTerm) {
      woundDownTerm = term;
      beforeStanding.run();
      ready.run();
    }
  }

  @Override
  public synchronized void lostLeadership(long term) {
    events.add("lost");
    leadingTerm = 0;
  }

  synchronized int snapshots() {
    return snapshots;
  }

  @Override
  public synchronized Snapshot snapshot() {
    snapshots++;
    List<String> captured = entries();
    return out -> out.write(String.join("\n", captured).getBytes(UTF_8));
  }

  @Override
  public synchronized void restore(InputStream snapshot) throws IOException {
    events.add("restored");
    entries.clear();
    entries.addAll(new String(snapshot.readAllBytes(), UTF_8).lines().toList());
  }

  @Override
  public void failed(Throwable cause) {
    failure.complete(cause);
  }
}
