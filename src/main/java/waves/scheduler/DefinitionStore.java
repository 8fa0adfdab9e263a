package waves.scheduler;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import waves.control.proto.GuestDefinition;
import waves.control.proto.GuestDefinitionList;
import waves.control.proto.HostDefinitions;
import waves.net.PackedDefinitions;
import waves.scheduler.api.VmDefinition;
import waves.scheduler.logging.EventLog;
import waves.scheduler.raft.DefinitionFolder;
import waves.site.WholeFile;

/**
 * The guests' definitions that agents have reported to this scheduler, in one file for each host.
 * They are kept beside the log and not in it, since no decision needs them and they would make each
 * snapshot many times larger. See journal/definitions.md.
 */
final class DefinitionStore {
  /** A host that has rebooted or been reinstalled no longer reports the guests that died on it. */
  private static final Duration KEPT_AFTER_LEAVING = Duration.ofDays(30);

  private static final int MOST_THAT_LEFT = 500;

  private final DefinitionFolder folder;
  private final Executor writer;
  private final LongSupplier epochMs;

  /** By host, its latest report, if that has yet to be written. */
  private final Map<String, HostDefinitions> unwritten = new ConcurrentHashMap<>();

  /** The names of the files whose hosts have reported since this scheduler started. */
  private final Set<String> fresh = ConcurrentHashMap.newKeySet();

  /** {@code writer} runs one task at a time. */
  DefinitionStore(DefinitionFolder folder, Executor writer, LongSupplier epochMs) {
    this.folder = folder;
    this.writer = writer;
    this.epochMs = epochMs;
  }

  /** Returns at once. */
  void heard(String host, HostDefinitions report) {
    if (unwritten.put(host, report) == null) {
      writer.execute(() -> {
        try {
          if (unwritten.remove(host) instanceof HostDefinitions latest) {
            store(host, latest);
          }
        } catch (IOException e) {
          EventLog.warn("definitions_not_stored", "host", host, "cause", e.toString());
        }
      });
    }
  }

  /** Adds what this scheduler lacks of a peer's file, and returns once that is on disk. */
  void heardFromPeer(ByteString file) throws IOException, InterruptedException {
    var adoption =
        new FutureTask<Boolean>(() -> {
          try {
            adopt(HostDefinitions.parseFrom(file));
          } catch (InvalidProtocolBufferException e) {
            EventLog.warn("definitions_unreadable", "file", "a peer's", "cause", e.toString());
          }
          return true;
        });
    writer.execute(adoption);
    try {
      adoption.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  /** The VM's definition on each host that has reported one. */
  List<VmDefinition> find(String vm) throws IOException {
    List<VmDefinition> found = new ArrayList<>();
    for (Path file : folder.files()) {
      HostDefinitions stored = read(file);
      if (stored.getVmsList().contains(vm)) {
        unpack(stored).stream()
            .filter(one -> one.getVm().equals(vm))
            .forEach(one -> found.add(toApi(stored.getHost(), one)));
      }
    }
    return found;
  }

  private static VmDefinition toApi(String host, GuestDefinition one) {
    return new VmDefinition(
        one.getVm(),
        host,
        one.getSeenEpochMs(),
        one.getLeftEpochMs() == 0,
        one.getConsoleLocked(),
        one.getXml());
  }

  private void store(String host, HostDefinitions report) throws IOException {
    List<GuestDefinition> before = stored(host);
    replace(host, before, merge(before, PackedDefinitions.unpack(report)));
    fresh.add(nameOfFile(host));
  }

  boolean isFresh(String fileName) {
    return fresh.contains(fileName);
  }

  private String nameOfFile(String host) {
    return folder.fileOf(host).getFileName().toString();
  }

  /**
   * The later of the two files says which guests the host has, and the other adds those that left.
   */
  private void adopt(HostDefinitions ofPeer) throws IOException {
    String host = ofPeer.getHost();
    List<GuestDefinition> own = stored(host);
    List<GuestDefinition> theirs = unpack(ofPeer);
    boolean ownIsLater = isFresh(nameOfFile(host)) || lastChangeMs(own) >= lastChangeMs(theirs);
    List<GuestDefinition> later = ownIsLater ? own : theirs;
    List<GuestDefinition> both =
        ImmutableList.copyOf(Iterables.concat(ownIsLater ? theirs : own, later));
    replace(
        host, own, merge(both, later.stream().filter(one -> one.getLeftEpochMs() == 0).toList()));
  }

  /** By the host's own clock. */
  private static long lastChangeMs(List<GuestDefinition> definitions) {
    return definitions.stream().mapToLong(GuestDefinition::getSeenEpochMs).max().orElse(-1);
  }

  private List<GuestDefinition> stored(String host) {
    Path file = folder.fileOf(host);
    return Files.exists(file) ? unpack(read(file)) : List.of();
  }

  private void replace(String host, List<GuestDefinition> before, List<GuestDefinition> after)
      throws IOException {
    if (!after.equals(before)) {
      byte[] bytes = PackedDefinitions.pack(after).toBuilder().setHost(host).build().toByteArray();
      folder.create();
      WholeFile.write(
          folder.fileOf(host), partial -> Files.write(partial, bytes, CREATE_NEW, WRITE, DSYNC));
    }
  }

  /** The reported definitions, and then as many of those that have left as are kept. */
  private List<GuestDefinition> merge(
      List<GuestDefinition> before, List<GuestDefinition> reported) {
    Map<String, GuestDefinition> left = new LinkedHashMap<>();
    before.forEach(one -> left.put(one.getVm(), one));
    var merged = GuestDefinitionList.newBuilder();
    for (GuestDefinition one : reported) {
      // An agent that has restarted sees every definition for the first time.
      merged.addDefinitions(
          left.remove(one.getVm()) instanceof GuestDefinition last
                  && last.getLeftEpochMs() == 0
                  && last.getXml().equals(one.getXml())
              ? last
              : one);
    }
    long nowMs = epochMs.getAsLong();
    long bytes = merged.build().getSerializedSize();
    for (GuestDefinition one :
        left.values().stream()
            .map(one ->
                one.getLeftEpochMs() == 0 ? one.toBuilder().setLeftEpochMs(nowMs).build() : one)
            .filter(one -> nowMs - one.getLeftEpochMs() < KEPT_AFTER_LEAVING.toMillis())
            .sorted(Comparator.comparingLong(GuestDefinition::getLeftEpochMs).reversed())
            .limit(MOST_THAT_LEFT)
            .toList()) {
      bytes += CodedOutputStream.computeMessageSize(1, one);
      if (bytes <= PackedDefinitions.MOST_UNPACKED_BYTES) {
        merged.addDefinitions(one);
      }
    }
    return merged.getDefinitionsList();
  }

  /** A damaged file counts as empty. The other schedulers have their own copies. */
  private static HostDefinitions read(Path file) {
    try {
      return HostDefinitions.parseFrom(Files.readAllBytes(file));
    } catch (IOException e) {
      EventLog.warn("definitions_unreadable", "file", file, "cause", e.toString());
      return HostDefinitions.getDefaultInstance();
    }
  }

  private static List<GuestDefinition> unpack(HostDefinitions stored) {
    try {
      return PackedDefinitions.unpack(stored);
    } catch (IOException e) {
      EventLog.warn("definitions_unreadable", "host", stored.getHost(), "cause", e.toString());
      return List.of();
    }
  }
}
