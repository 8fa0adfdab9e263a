package waves.scheduler.raft;

import static java.util.stream.Collectors.toSet;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.MD5FileUtil;
import waves.site.BadInput;

/**
 * A backup is a zip file of one replica's data folder, as it would be just after a snapshot had
 * replaced its whole log, with the guests' definitions in a subfolder. Only files that are never
 * changed in place are in it, so it can be made while the replica runs. See
 * journal/losing-the-majority.md.
 */
public final class Backups {
  private static final String IDENTITY = "identity";
  private static final String DEFINITIONS = "definitions";
  private static final String MEMBERS = "raft-meta.conf";

  /**
   * What a backup says of its cluster.
   *
   * @param scheduler the id of the scheduler that made it, which alone can start on it
   * @param members the ids of all the schedulers at that time
   */
  public record Origin(String scheduler, List<String> members) {}

  private Backups() {}

  /** Packs the snapshot with what the replica in this folder keeps beside its log. */
  static byte[] pack(Path folder, DefinitionFolder definitions, Path snapshot) throws IOException {
    Path current = snapshot.resolveSibling("../current").normalize();
    List<Path> files =
        new ArrayList<>(
            List.of(
                snapshot,
                MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath(),
                current.resolve("raft-meta"),
                current.resolve(MEMBERS),
                folder.resolve(IDENTITY)));
    Stream.of("terms", "revoked").map(folder::resolve).filter(Files::exists).forEach(files::add);
    Path base = folder.toAbsolutePath().normalize();
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.setLevel(Deflater.BEST_SPEED);
      for (Path file : files) {
        Path inside = base.relativize(file.toAbsolutePath().normalize());
        zip.putNextEntry(new ZipEntry(base.getFileName() + "/" + inside));
        Files.copy(file, zip);
      }
      for (Path file : definitions.files()) {
        zip.putNextEntry(
            new ZipEntry(base.getFileName() + "/" + DEFINITIONS + "/" + file.getFileName()));
        Files.copy(file, zip);
      }
    }
    return bytes.toByteArray();
  }

  /** Reads every file of a backup, to check its name and its checksum. */
  public static Origin check(Path backup) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(backup);
        Stream<Path> folders = Files.list(zip.getPath("/"));
        InputStream raw = Files.newInputStream(backup);
        var entries = new ZipInputStream(raw)) {
      // A zip file names each entry twice, and no checksum covers either name.
      Set<Path> named = new HashSet<>();
      while (entries.getNextEntry() instanceof ZipEntry entry) {
        entries.closeEntry();
        if (!entry.isDirectory()) {
          named.add(zip.getPath("/", entry.getName()));
        }
      }
      try (Stream<Path> indexed = Files.walk(zip.getPath("/"))) {
        if (!named.equals(indexed.filter(Files::isRegularFile).collect(toSet()))) {
          throw new ZipException("its index names other files than it holds");
        }
      }
      List<Path> found = folders.toList();
      if (found.size() == 1 && Files.isRegularFile(found.getFirst().resolve(IDENTITY))) {
        return new Origin(found.getFirst().getFileName().toString(), members(found.getFirst()));
      }
      throw new ZipException("it holds no scheduler's data folder");
    } catch (ZipException | ProviderNotFoundException e) {
      throw new BadInput(
          "%s is damaged, or is no file of `waves backup` (%s).".formatted(backup, e.getMessage()),
          e);
    }
  }

  private static List<String> members(Path folder) throws IOException {
    Path file = folder.resolve(RatisSettings.GROUP.getUuid().toString(), "current", MEMBERS);
    if (!Files.exists(file)) {
      throw new ZipException("it does not name the cluster's members");
    }
    return LogEntryProto.parseFrom(Files.readAllBytes(file))
        .getConfigurationEntry()
        .getPeersList()
        .stream()
        .map(peer -> peer.getId().toStringUtf8())
        .sorted()
        .toList();
  }

  /**
   * Unpacks a backup into a scheduler's {@code --data} folder, whole or not at all, and gives the
   * files to that folder's owner.
   */
  public static void restore(Path backup, Path data) throws IOException {
    String id = check(backup).scheduler();
    Path folder = Files.createDirectories(data).resolve(id);
    if (Files.exists(folder)) {
      throw new BadInput(
          "%s exists, and may hold later commands than the backup. Stop every scheduler, move that folder away, and repeat this."
              .formatted(folder));
    }
    UserPrincipal owner = Files.getOwner(data);
    Path partial = Files.createTempDirectory(data, ".restoring");
    try (FileSystem zip = FileSystems.newFileSystem(backup);
        Stream<Path> packed = Files.walk(zip.getPath(id))) {
      List<Path> written = new ArrayList<>();
      for (Path entry : packed.toList()) {
        written.add(Files.setOwner(Files.copy(entry, partial.resolve(entry.toString())), owner));
      }
      for (Path file : written) {
        SnapshotFiles.sync(file);
      }
      restoreDefinitions(
          new DefinitionFolder(partial.resolve(id, DEFINITIONS)),
          DefinitionFolder.of(data, id),
          owner);
      Files.move(partial.resolve(id), folder, StandardCopyOption.ATOMIC_MOVE);
      SnapshotFiles.sync(data);
    } finally {
      MoreFiles.deleteRecursively(partial, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** A host's file that has survived the log is kept, since it is the later one. */
  private static void restoreDefinitions(
      DefinitionFolder unpacked, DefinitionFolder kept, UserPrincipal owner) throws IOException {
    Files.setOwner(kept.create(), owner);
    for (Path file : unpacked.files()) {
      Path place = kept.path().resolve(file.getFileName());
      if (Files.exists(place)) {
        Files.delete(file);
      } else {
        Files.move(file, place);
      }
    }
    Files.deleteIfExists(unpacked.path());
    SnapshotFiles.sync(kept.path());
  }
}
