package waves.scheduler.raft;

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
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.ratis.util.MD5FileUtil;
import waves.site.BadInput;

/**
 * A backup is a zip file of one replica's data folder, as it would be just after a snapshot had
 * replaced its whole log. Only files that are never changed in place are in it, so it can be made
 * while the replica runs. See journal/losing-the-majority.md.
 */
public final class Backups {
  private static final String IDENTITY = "identity";

  private Backups() {}

  /** Packs the snapshot with what the replica in this folder keeps beside its log. */
  static byte[] pack(Path folder, Path snapshot) throws IOException {
    Path current = snapshot.resolveSibling("../current").normalize();
    List<Path> files =
        new ArrayList<>(
            List.of(
                snapshot,
                MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath(),
                current.resolve("raft-meta"),
                current.resolve("raft-meta.conf"),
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
    }
    return bytes.toByteArray();
  }

  /** The id of the scheduler that made the backup. It reads every file, to check its checksum. */
  public static String check(Path backup) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(backup);
        Stream<Path> folders = Files.list(zip.getPath("/"));
        InputStream raw = Files.newInputStream(backup);
        var entries = new ZipInputStream(raw)) {
      while (entries.getNextEntry() != null) {
        entries.closeEntry();
      }
      List<Path> found = folders.toList();
      if (found.size() == 1 && Files.isRegularFile(found.getFirst().resolve(IDENTITY))) {
        return found.getFirst().getFileName().toString();
      }
      throw new ZipException("it holds no scheduler's data folder");
    } catch (ZipException | ProviderNotFoundException e) {
      throw new BadInput(
          "%s is damaged, or is no file of `waves backup` (%s).".formatted(backup, e.getMessage()),
          e);
    }
  }

  /**
   * Unpacks a backup into a scheduler's {@code --data} folder, whole or not at all, and gives the
   * files to that folder's owner. It returns the scheduler's id.
   */
  public static String restore(Path backup, Path data) throws IOException {
    String id = check(backup);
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
      Files.move(partial.resolve(id), folder, StandardCopyOption.ATOMIC_MOVE);
      SnapshotFiles.sync(data);
    } finally {
      MoreFiles.deleteRecursively(partial, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return id;
  }
}
