package waves.scheduler.raft;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Snapshot files: a magic number, the format's version, and then the listener's bytes. */
final class SnapshotFiles extends SimpleStateMachineStorage {
  /** A snapshot that is on disk, but not yet where Ratis looks. */
  record Draft(TermIndex end, MD5Hash digest) {}

  private static final int MAGIC = 0x57_41_56_53;
  private static final int VERSION = 1;

  private static final String INSTALLED = "installed-";

  private final Path draft;
  private final Path incoming;
  private volatile @Nullable SingleFileSnapshotInfo latest;

  SnapshotFiles(Path folder) {
    draft = folder.resolve("snapshot.draft");
    incoming = folder.resolve("incoming");
  }

  @Override
  public void init(RaftStorage storage) throws IOException {
    finishInstall(storage.getStorageDir());
    super.init(storage);
    SingleFileSnapshotInfo found = loadLatestSnapshot();
    if (found != null && RatisInternals.logBreaksOffBefore(storage, found.getTermIndex())) {
      open(found).close();
      RatisInternals.dropLogFilesUpTo(storage.getStorageDir(), found.getIndex());
    }
    FileUtils.deleteFully(incoming);
  }

  /** Ratis lists the folder at every append until there is one, and trips over the first. */
  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latest;
  }

  @Override
  public @Nullable SingleFileSnapshotInfo loadLatestSnapshot() {
    latest = super.loadLatestSnapshot();
    return latest;
  }

  @Override
  public File getTmpDir() {
    return incoming.toFile();
  }

  Draft write(TermIndex end, LogListener.Snapshot state) throws IOException {
    OutputStream file = DescriptorShortage.open(() -> new FileOutputStream(draft.toFile()));
    try (var out = new DataOutputStream(new BufferedOutputStream(file))) {
      out.writeInt(MAGIC);
      out.writeInt(VERSION);
      state.writeTo(out);
    }
    sync(draft);
    return new Draft(
        end, DescriptorShortage.open(() -> MD5FileUtil.computeMd5ForFile(draft.toFile())));
  }

  void publish(Draft written) throws IOException {
    File file = getSnapshotFile(written.end().getTerm(), written.end().getIndex());
    DescriptorShortage.outlast(() -> MD5FileUtil.saveMD5File(file, written.digest()));
    Files.move(draft, file.toPath(), StandardCopyOption.ATOMIC_MOVE);
    sync(file.toPath().resolveSibling("."));
    latest =
        updateLatestSnapshot(
            new SingleFileSnapshotInfo(
                new FileInfo(file.toPath(), written.digest()), written.end()));
  }

  /**
   * Readies the folder in which Ratis gathers a snapshot from the leader, and drops those of
   * attempts that broke off. A note in it names the snapshot's end, and is published along with it.
   */
  void expect(String requestId, TermIndex end) throws IOException {
    Path folder = incoming.resolve("snapshot-" + UUID.fromString(requestId));
    if (!Files.exists(folder)) {
      FileUtils.deleteFully(incoming);
      Files.createFile(Files.createDirectories(folder).resolve(INSTALLED + end.getIndex()));
    }
  }

  /** Ratis drops its log for a snapshot from the leader without syncing that snapshot. */
  void syncIncoming() throws IOException {
    try (Stream<Path> files = Files.walk(incoming)) {
      for (Path file : files.toList()) {
        sync(file);
      }
    }
  }

  /** The listener's bytes, once the file is checked. */
  static InputStream open(SingleFileSnapshotInfo snapshot) throws IOException {
    Path file = snapshot.getFile().getPath();
    if (!MD5FileUtil.computeMd5ForFile(file.toFile()).equals(snapshot.getFile().getFileDigest())) {
      throw new IOException(file + " is damaged");
    }
    DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    if (in.readInt() != MAGIC || in.readInt() != VERSION) {
      in.close();
      throw new IOException(file + " is not a snapshot of format " + VERSION);
    }
    return in;
  }

  /**
   * Ratis sets the old snapshots aside, moves the new one in, and then drops the log. After a kill
   * between two of those steps it would start with no snapshot, or vote by a log that is behind it.
   */
  private static void finishInstall(RaftStorageDirectory disk) throws IOException {
    RatisInternals.restoreSnapshotFolder(disk);
    Path snapshots = Files.createDirectories(disk.getStateMachineDir().toPath());
    for (Path note : RatisInternals.list(snapshots, INSTALLED)) {
      long end = Long.parseLong(note.getFileName().toString().substring(INSTALLED.length()));
      RatisInternals.dropLogFilesUpTo(disk, end);
    }
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = DescriptorShortage.open(() -> FileChannel.open(fileOrFolder))) {
      channel.force(true);
    }
  }
}
