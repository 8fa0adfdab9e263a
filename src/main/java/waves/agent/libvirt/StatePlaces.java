package waves.agent.libvirt;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.w3c.dom.Element;
import waves.agent.disk.BootFiles;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.RealPath;

/**
 * Where one host's libvirt keeps what a guest has beside its disks: its definition, its NVRAM, the
 * state of its TPM, its persistent memory and its saved image.
 *
 * @param root see {@link AllowedPaths#root}
 */
record StatePlaces(Path root) {
  /** The names that swtpm gives the files of a TPM's state. */
  private static final Pattern TPM_FILE = Pattern.compile("tpm2?-\\d+\\.[\\w.]+");

  /**
   * A file at one of a guest's {@linkplain #of places}.
   *
   * @param name within that place, or empty if the place is the file
   * @param stamp changes whenever the file is written or replaced
   */
  record File(int place, String name, long bytes, String stamp) {
    /** Another host may have given the name, so it is checked. */
    Path in(List<Path> places) throws IOException {
      if (place < 0
          || place >= places.size()
          || !(name.isEmpty() || TPM_FILE.matcher(name).matches())) {
        throw new IOException("the source has named a file that is not the guest's: " + name);
      }
      return places.get(place).resolve(name);
    }
  }

  /**
   * The files and folders that these definitions name, in an order that is the same on any host.
   */
  List<Path> of(List<Element> definitions) {
    Set<Path> places = new LinkedHashSet<>();
    StateFiles.names(definitions).forEach(name -> places.add(RealPath.parse(name)));
    for (Element domain : definitions) {
      for (Element tpm : Xml.children(Xml.child(domain, "devices"), "tpm")) {
        if (Xml.attribute(Xml.child(tpm, "backend"), "source", "path").isEmpty()) {
          boolean old = Xml.attribute(tpm, "backend", "version").equals("1.2");
          places.add(
              (isSession() ? definitions() : root.resolve("var/lib/libvirt"))
                  .resolve("swtpm", Xml.text(domain, "uuid"), old ? "tpm1.2" : "tpm2"));
        }
      }
    }
    definitions.forEach(domain -> unnamedNvram(domain).ifPresent(places::add));
    return List.copyOf(places);
  }

  /**
   * The NVRAM of a domain that leaves its firmware to libvirt. Before 9.2, libvirt chooses that at
   * each start, and names the file only in the live definition.
   */
  Optional<Path> unnamedNvram(Element domain) {
    Element os = Xml.child(domain, "os");
    return os != null
            && os.getAttribute("firmware").equals("efi")
            && !Xml.attribute(os, "loader", "stateless").equals("yes")
            && !Xml.attribute(os, "loader", "type").equals("rom")
            && Xml.child(os, "varstore") == null
            && Xml.child(Xml.child(os, "nvram"), "source") == null
            && Xml.text(os, "nvram").isBlank()
        ? Optional.of(inStateFolder("nvram/" + Xml.text(domain, "name") + "_VARS.fd"))
        : Optional.empty();
  }

  /** The files that are at the chosen places now. A guest that has never run may have none. */
  static List<File> filesAt(List<Path> places, List<Integer> chosen) throws IOException {
    List<File> files = new ArrayList<>();
    for (int index : chosen) {
      Path place = new File(index, "", 0, "").in(places);
      requireAnswers(place);
      try {
        if (!Files.readAttributes(place, BasicFileAttributes.class).isDirectory()) {
          files.add(new File(index, "", Files.size(place), stamp(place)));
          continue;
        }
        for (Path file : MoreFiles.listFiles(place).stream().sorted().toList()) {
          String name = String.valueOf(file.getFileName());
          if (TPM_FILE.matcher(name).matches()) {
            files.add(new File(index, name, Files.size(file), stamp(file)));
          }
        }
      } catch (NoSuchFileException none) {
        // libvirt makes it at the guest's first start.
      }
    }
    return files;
  }

  static void requireAnswers(Path place) throws IOException {
    if (!StorageProbe.answers(place)) {
      throw new IOException("the storage of " + place + " does not answer");
    }
  }

  /** Unlike the time of a write, that of a change cannot be set back, as by {@code cp -p}. */
  static String stamp(Path file) throws IOException {
    return Files.readAttributes(file, "unix:ino,size,lastModifiedTime,ctime").entrySet().stream()
        .map(String::valueOf)
        .sorted()
        .toList()
        .toString();
  }

  Path savedImage(String vm) {
    return inStateFolder("save/" + vm + ".save");
  }

  /**
   * The files and folders in which libvirt notes any change to a shut-off domain, and any start.
   */
  List<Path> recordsOf(String vm) {
    return List.of(
        definition(vm),
        savedImage(vm),
        inStateFolder("snapshot/" + vm),
        inStateFolder("checkpoint/" + vm),
        DomainLog.in(logs(), vm).file());
  }

  /** The definition of a storage pool. */
  Path pool(String name) {
    return RealPath.parse("%s/etc/libvirt/storage/%s.xml".formatted(LibvirtFiles.text(root), name));
  }

  private Path inStateFolder(String name) {
    Path folder = isSession() ? definitions() : root.resolve("var/lib/libvirt/qemu");
    return RealPath.parse(LibvirtFiles.text(folder) + "/" + name);
  }

  /** libvirt syncs a definition's content, but not its name, nor its link for autostart. */
  void syncDefinitions() throws IOException {
    BootFiles.syncFolder(definitions()); // First, since a label says what autostart is owed.
    BootFiles.syncFolder(definitions().resolve("autostart"));
  }

  /** {@link Files#isReadable} overlooks the capability by which the agent reads root's folders. */
  boolean maySyncDefinitions() {
    try (var _ = FileChannel.open(definitions().resolve("autostart"))) {
      return true;
    } catch (IOException hidden) {
      return false;
    }
  }

  Path definition(String vm) {
    return RealPath.parse(LibvirtFiles.text(definitions()) + "/" + vm + ".xml");
  }

  Path definitions() {
    return root.resolve("etc/libvirt/qemu");
  }

  /** The folder in which the daemon keeps the status of each domain that has a process. */
  Path statuses() {
    return root.resolve(isSession() ? "run/libvirt/qemu/run" : "run/libvirt/qemu");
  }

  /** The folder of the domains' {@linkplain DomainLog logs}. */
  Path logs() {
    return root.resolve(isSession() ? "cache/libvirt/qemu/log" : "var/log/libvirt/qemu");
  }

  /** A daemon that does not run as root keeps everything beside its definitions. */
  private boolean isSession() {
    return Files.isDirectory(definitions().resolve("save"));
  }
}
