package waves.agent.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Guest;
import waves.agent.storage.Subfolders;
import waves.site.WholeFile;

/** The folder of a host's indexes, with a folder for each VM and a file for each of its disks. */
public record Indexes(Path folder) {
  private static final String SUFFIX = ".index";

  /** The file beside a VM's indexes that has one byte for each, so that a lost one is missed. */
  private static final String TALLY = "tally";

  /** The file beside them that has the UUID of the guest whose disks they are of. */
  private static final String OWNER = "owner";

  /** Asks the hypervisor who has a name now. */
  public interface Guests {
    Optional<Guest> guest(String vm) throws IOException;

    default String uuidOf(String vm) throws IOException {
      return guest(vm)
          .filter(found -> found.state() != Guest.State.UNDRIVEN)
          .orElseThrow(() -> new IOException(vm + " is not here"))
          .uuid();
    }
  }

  /**
   * It comes before any use of a VM's index, and deletes that of an earlier VM of the same name. An
   * index that an earlier release made names no guest, and is taken for this one's.
   */
  void claim(String vm, String uuid) throws IOException {
    Path owner = folderOf(vm).resolve(OWNER);
    if (Files.exists(owner)) {
      if (Arrays.equals(Files.readAllBytes(owner), uuid.getBytes(UTF_8))) {
        return;
      }
      delete(folderOf(vm));
    }
    makeFolderOf(vm);
    WholeFile.write(owner, partial -> Files.writeString(partial, uuid));
  }

  /** The disks of which at least a part is indexed. */
  List<String> disks(String vm) throws IOException {
    return list(folderOf(vm)).stream()
        .map(file -> URLDecoder.decode(MoreFiles.getNameWithoutExtension(file), UTF_8))
        .sorted()
        .toList();
  }

  Path file(String vm, String disk) {
    return folderOf(vm).resolve(URLEncoder.encode(disk, UTF_8) + SUFFIX);
  }

  IndexFile open(String vm, String disk, Partitions.Reader reader, long sizeBytes, long preparation)
      throws IOException {
    var index = new IndexFile(fileToWrite(vm, disk), reader, sizeBytes, preparation);
    try {
      if (hasAllDisks(vm)) {
        tallyDisks(vm);
      }
      return index;
    } catch (IOException e) {
      index.close();
      throw e;
    }
  }

  /** Notes that the VM's index consists of the files that it has now. */
  void tallyDisks(String vm) throws IOException {
    Files.write(folderOf(vm).resolve(TALLY), new byte[disks(vm).size()]);
  }

  boolean hasAllDisks(String vm) throws IOException {
    return folderOf(vm).resolve(TALLY).toFile().length() <= disks(vm).size();
  }

  /** Returns whether the disk's file was damaged, and so is deleted. */
  boolean deleteIfDamaged(String vm, String disk) throws IOException {
    Path file = file(vm, disk);
    if (Files.size(file) == 0
        || (!IndexFile.state(file).equals(IndexFile.State.NONE)
            && IndexFile.read(file, (_, _) -> {}))) {
      return false;
    }
    LoggerFactory.getLogger(Indexes.class).warn("deleting a damaged index vm={} file={}", vm, file);
    Files.delete(file);
    return true;
  }

  Path fileToWrite(String vm, String disk) throws IOException {
    makeFolderOf(vm);
    return file(vm, disk);
  }

  /** Fingerprints tell something of a disk, so only the agent's user may read them. */
  private void makeFolderOf(String vm) throws IOException {
    Subfolders.make(folder);
    Files.createDirectories(
        folderOf(vm),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** The folders of all other VMs than these. */
  List<Path> others(Collection<String> vms) throws IOException {
    List<Path> own = vms.stream().map(this::folderOf).toList();
    return list(folder).stream().filter(each -> !own.contains(each)).toList();
  }

  static void delete(Path vmFolder) throws IOException {
    if (Files.exists(vmFolder)) {
      MoreFiles.deleteRecursively(vmFolder);
    }
  }

  Path folderOf(String vm) {
    return folder.resolve(Hashing.sha256().hashString(vm, UTF_8) + SUFFIX);
  }

  private static List<Path> list(Path parent) throws IOException {
    try {
      return MoreFiles.listFiles(parent).stream()
          .filter(file -> file.toString().endsWith(SUFFIX))
          .toList();
    } catch (NoSuchFileException none) {
      return List.of();
    }
  }
}
