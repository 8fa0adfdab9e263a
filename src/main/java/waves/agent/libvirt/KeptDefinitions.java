package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.disk.Folders;
import waves.control.proto.DeleteDisks;
import waves.control.proto.SetAside;

/**
 * The definitions that this host has undefined after a gap in its agent's watch, each kept as a
 * file for {@code virsh define}. Somebody may have started and stopped the guest from one in that
 * gap, as in a cold move, after which no other host has a definition. So is a definition whose last
 * edit could not follow its guest.
 *
 * @param lasting a folder that outlasts a reboot
 * @param runtime takes them where the agent may not write that one, since a definition that stayed
 *     would let a second copy of the guest start
 */
record KeptDefinitions(Path lasting, Path runtime) {
  private static final Logger LOG = LoggerFactory.getLogger(KeptDefinitions.class);
  private static final String FOLDER = "kept-definitions";

  /** Each file is {@code ATTEMPT-DIGEST/VM.xml}, since wiped schedulers reuse attempts' numbers. */
  private static final Pattern SUBFOLDER = Pattern.compile("(\\d+)-\\p{XDigit}+");

  void keep(String vm, long attempt, String xml) throws IOException {
    Path file;
    try {
      file = write(lasting, vm, attempt, xml);
    } catch (IOException e) {
      LOG.warn("a kept definition will not outlast a reboot vm={} cause=\"{}\"", vm, e.toString());
      file = write(runtime, vm, attempt, xml);
    }
    LOG.warn(
        "kept a definition that somebody has edited or may have used during its move vm={} file={}",
        vm,
        file);
  }

  /** A definition can hold a console's password, so only the agent may enter the folder. */
  private static Path write(Path root, String vm, long attempt, String xml) throws IOException {
    Path folder =
        Files.createDirectories(
            root.resolve(FOLDER, attempt + "-" + DomainDescription.digest(xml).substring(0, 8)),
            asFileAttribute(fromString("rwx------")));
    Path file = Files.writeString(folder.resolve(encode(vm) + ".xml"), xml);
    for (Path part : List.of(file, folder, root.resolve(FOLDER), root)) {
      Folders.sync(part);
    }
    return file;
  }

  /** File names must suit any locale. One that would be too long is cut, and lists as that. */
  private static String encode(String vm) {
    String name = URLEncoder.encode(vm, UTF_8);
    return name.length() <= 250 ? name : encode(vm.substring(0, vm.length() - 1));
  }

  List<SetAside> list() throws IOException {
    List<SetAside> all = new ArrayList<>();
    for (Path root : List.of(lasting.resolve(FOLDER), runtime.resolve(FOLDER))) {
      for (Path folder : Files.isDirectory(root) ? MoreFiles.listFiles(root) : List.<Path>of()) {
        Matcher name = SUBFOLDER.matcher(String.valueOf(folder.getFileName()));
        for (Path file : name.matches() ? MoreFiles.listFiles(folder) : List.<Path>of()) {
          all.add(
              SetAside.newBuilder()
                  .setVm(URLDecoder.decode(MoreFiles.getNameWithoutExtension(file), UTF_8))
                  .setAttempt(Long.parseLong(name.group(1)))
                  .setPath(file.toString())
                  .setKept(true)
                  .setIsDefinition(true)
                  .build());
        }
      }
    }
    return all;
  }

  void delete(DeleteDisks order) throws IOException {
    for (SetAside kept : list()) {
      if (order.getEvenIfKept() && kept.getPath().equals(order.getPath())) {
        Path file = Path.of(kept.getPath());
        Files.delete(file);
        if (file.getParent() instanceof Path folder && MoreFiles.listFiles(folder).isEmpty()) {
          Files.delete(folder);
        }
        LOG.info("deleted a kept definition vm={} file={}", kept.getVm(), file);
      }
    }
  }
}
