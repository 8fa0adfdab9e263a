package waves.scheduler.raft;

import com.google.common.reflect.Reflection;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Level;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.PeerProxyMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that reaches past Ratis's API: private members, the names of its files, and global
 * switches. {@code RatisInternalsTest} fails when a new release changes what this class, or another
 * of this package, knows of Ratis's workings.
 */
final class RatisInternals {
  private static final Logger LOG = LoggerFactory.getLogger(RatisInternals.class);

  /** Held here, since a logger that nothing refers to forgets its level. */
  private static final java.util.logging.Logger GRPC_LOG =
      java.util.logging.Logger.getLogger("org.apache.ratis.thirdparty.io.grpc");

  private static final int MOST_EVENT_LOOPS = 8;
  private static final Pattern LOG_FILE = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");
  private static final Method CHANGE_TO_CANDIDATE = changeToCandidate();

  private RatisInternals() {}

  /** Call before the first server is built. */
  static void configureProcess() {
    ExitUtils.disableSystemExit();
    // Netty tries TLS out on a dummy key, and stretches its password. Our own keys are not PKCS12.
    System.setProperty("keystore.pkcs12.keyPbeIterationCount", "1");
    System.setProperty("org.apache.ratis.thirdparty.io.netty.jfr.enabled", "false");
    // Each holds three file descriptors, and by default there is one for each core.
    System.setProperty(
        "org.apache.ratis.thirdparty.io.netty.eventLoopThreads",
        Integer.toString(Math.min(Runtime.getRuntime().availableProcessors(), MOST_EVENT_LOOPS)));
    GRPC_LOG.setLevel(Level.SEVERE);
  }

  /** Ratis keeps its list of folders as text, and would split a path at each comma. */
  static RaftProperties propertiesStoringIn(Path folder) {
    return new RaftProperties() {
      @Override
      public List<File> getFiles(String key, List<File> otherwise) {
        return key.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
            ? List.of(folder.toFile())
            : super.getFiles(key, otherwise);
      }
    };
  }

  /** Ratis's public way to start an election needs a log that ends in the present term. */
  static void standForElection(RaftServer.Division follower) throws IOException {
    try {
      CHANGE_TO_CANDIDATE.invoke(follower, true);
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot stand for election", e);
    }
  }

  /** Has a started server write its term and vote through the returned file from now on. */
  static TermFile interposeTermFile(RaftServer.Division server) {
    RaftStorage storage = server.getRaftStorage();
    var file = new TermFile(storage.getMetadataFile());
    RaftStorage guarded =
        Reflection.newProxy(
            RaftStorage.class,
            (_, method, arguments) -> {
              try {
                return method.getName().equals("getMetadataFile")
                    ? file
                    : method.invoke(storage, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    try {
      Field field = SegmentedRaftLog.class.getDeclaredField("storage");
      field.setAccessible(true);
      field.set(server.getRaftLog(), guarded);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis keeps its term file elsewhere", e);
    }
    return file;
  }

  /**
   * Ends the connection to a peer at once, and has the next made to this address. Ratis's own reset
   * keeps the address, and lets a stream that is stuck go on for 3 s.
   */
  static void reconnect(PeerProxyMap<?> proxies, RaftPeer peer) throws IOException {
    Object client = proxies.getProxy(peer.getId());
    synchronized (field(proxies, "resetLock")) {
      ((Map<?, ?>) field(proxies, "peers")).remove(peer.getId());
      proxies.addRaftPeers(peer);
    }
    ((ManagedChannel) field(client, "channel")).shutdownNow();
  }

  /**
   * Whether the log lacks a snapshot's last entry though it should hold it, as when it is torn back
   * past it. Ratis could append nothing to such a log. It must not have opened the files.
   */
  static boolean logBreaksOffBefore(RaftStorage storage, TermIndex snapshotEnd) throws IOException {
    List<LogSegmentPath> files = LogSegmentPath.getLogSegmentPaths(storage);
    if (files.isEmpty() || !beginsBy(files.getLast().getPath(), snapshotEnd.getIndex())) {
      return false;
    }
    var found = new AtomicBoolean();
    LogSegment.readSegmentFile(
        files.getLast().getPath().toFile(),
        files.getLast().getStartEnd(),
        RatisSettings.LARGEST_APPEND,
        storage.getLogCorruptionPolicy(),
        null,
        entry -> found.compareAndSet(false, TermIndex.valueOf(entry).equals(snapshotEnd)));
    return !found.get();
  }

  /**
   * When its disk is full, Ratis replaces its term file with an empty one, and then cannot start.
   * With term 0 the disk is merely an old one: it fails its mark, and the restart rule applies.
   */
  static void mendTermFile(Path folder) throws IOException {
    Path file = folder.resolve(RatisSettings.GROUP.getUuid() + "/current/raft-meta");
    if (Files.exists(file) && Files.size(file) == 0) {
      LOG.warn("{} is empty, so this disk is taken for an old one", file);
      Files.writeString(file, "term=0\nvotedFor=\n");
    }
  }

  /** Puts back the snapshots that an install had set aside, or drops them if it got further. */
  static void restoreSnapshotFolder(RaftStorageDirectory disk) throws IOException {
    Path snapshots = disk.getStateMachineDir().toPath();
    for (Path aside : list(disk.getRoot().toPath(), snapshots.getFileName() + ".tmp")) {
      if (Files.exists(snapshots)) {
        FileUtils.deleteFully(aside);
      } else {
        Files.move(aside, snapshots);
      }
    }
  }

  /** Deletes the log's files that begin at or before an index. Ratis must not have opened them. */
  static void dropLogFilesUpTo(RaftStorageDirectory disk, long index) throws IOException {
    for (Path file : list(disk.getCurrentDir().toPath(), "")) {
      if (beginsBy(file, index)) {
        Files.delete(file);
      }
    }
  }

  /** The files of one of Ratis's folders whose names begin so. */
  static List<Path> list(Path folder, String prefix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  private static boolean beginsBy(Path file, long index) {
    Matcher log = LOG_FILE.matcher(file.getFileName().toString());
    return log.matches() && Long.parseLong(log.group(1)) <= index;
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis cannot be told to reconnect", e);
    }
  }

  private static Method changeToCandidate() {
    try {
      Method method =
          Class.forName("org.apache.ratis.server.impl.RaftServerImpl")
              .getDeclaredMethod("changeToCandidate", boolean.class);
      method.setAccessible(true);
      return method;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis cannot be told to stand", e);
    }
  }
}
