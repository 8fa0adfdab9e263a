package waves.agent.libvirt;

import com.google.common.xml.XmlEscapers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.w3c.dom.Element;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;

/**
 * Gives a guest's shared files back to QEMU's user. When either stopped copy dies, its libvirt
 * returns them to their first owner, and so locks the other out.
 *
 * <p>Only libvirt may change that. It takes the files of any domain that arrives, and leaves shared
 * ones so if the arrival fails.
 */
record Ownership(Attachment attachment) {
  /** The name of a domain that begins to arrive, and never does. */
  static final String HELPER = "waves-ownership-helper";

  private static final Logger LOG = LoggerFactory.getLogger(Ownership.class);
  private static final int LETTERS = 26;

  /**
   * The files that a guest writes, and that libvirt gives to its QEMU's user.
   *
   * @param owner that user and its group, if the definition names them, or else empty
   */
  record Taken(List<String> files, String owner) {
    static Taken by(Domain domain, Libvirt libvirt) throws IOException {
      return by(Xml.parse(libvirt.xml(domain, 0)), libvirt);
    }

    static Taken by(Element definition, Libvirt pools) throws IOException {
      Element xml = withoutUnlabelled(definition);
      return of(xml, DomainDisks.asFarAsKnown(xml, pools));
    }

    static Element withoutUnlabelled(Element definition) {
      var xml = (Element) definition.cloneNode(true);
      for (Element disk : DomainDisks.elements(xml)) {
        if (SharedFiles.keepsOwners(Xml.child(disk, "source"))) {
          disk.getParentNode().removeChild(disk);
        }
      }
      return xml;
    }

    static Taken of(Element xml, List<Disk> disks) {
      Stream<String> images =
          disks.stream().filter(disk -> disk.hasPath() && !disk.readOnly()).map(Disk::name);
      return new Taken(
          Stream.concat(images, Stream.of(DomainDisks.nvram(xml).name()))
              .filter(file -> SharedFiles.isFile(file) && !SharedFiles.keepsOwners(xml))
              .distinct()
              .toList(),
          Xml.children(xml, "seclabel").stream()
              .filter(label -> label.getAttribute("model").equals("dac"))
              .filter(label -> label.getAttribute("type").equals("static"))
              .map(label -> Xml.text(label, "label"))
              .findFirst()
              .orElse(""));
    }
  }

  static boolean mayExplain(IOException failure) {
    return String.valueOf(failure.getMessage()).contains("Permission denied");
  }

  /** For a copy that is locked out. */
  void restore(Domain domain, Libvirt libvirt) throws IOException {
    take(domain.name(), Taken.by(domain, libvirt), libvirt, _ -> true);
  }

  /** For a copy that has died, while the guest runs elsewhere. */
  void restoreAfter(DomainNote note, Libvirt libvirt) throws IOException {
    if (note.files() instanceof Taken taken) {
      take(note.vm(), taken, libvirt, Ownership::isRoots);
    } else if (libvirt.find(note.vm()).orElse(null) instanceof Domain dead) {
      take(note.vm(), Taken.by(dead, libvirt), libvirt, Ownership::isRoots);
    }
  }

  private static boolean isRoots(String file) {
    try {
      return Files.getAttribute(RealPath.parse(file), "unix:uid").equals(0);
    } catch (IOException absent) {
      return false;
    }
  }

  private synchronized void take(String vm, Taken taken, Libvirt libvirt, Predicate<String> lost)
      throws IOException {
    List<String> files =
        taken.files().stream()
            .filter(attachment.host(libvirt).places()::isSharedToLibvirt)
            .filter(lost)
            .toList();
    if (files.isEmpty()) {
      return;
    }
    Path socket = attachment.streamSocket();
    try {
      var _ =
          new Phases(libvirt)
              .prepare(
                  HELPER, new Phases.Begun(new byte[0], helper(files, taken.owner())), socket, 0);
    } catch (Refused always) {
      LOG.info(
          "had libvirt take shared files again vm={} files={} answer=\"{}\"",
          vm,
          files,
          always.getMessage());
    } finally {
      Files.deleteIfExists(socket);
    }
  }

  /** Its QEMU ends at once. With one that lived and was cancelled, libvirt 11.3 died. */
  private static String helper(List<String> files, String owner) {
    String label =
        owner.isEmpty()
            ? ""
            : "<seclabel type='static' model='dac' relabel='yes'><label>%s</label></seclabel>"
                .formatted(XmlEscapers.xmlContentEscaper().escape(owner));
    var disks = new StringBuilder();
    for (int i = 0; i < files.size(); i++) {
      disks.append(
          """
          <disk type='file'><driver type='raw'/><target dev='sd%c%c' bus='scsi'/>
          <address type='drive' unit='%d'/>
          <source file='%s'/></disk>
          """
              .formatted(
                  'a' + i / LETTERS,
                  'a' + i % LETTERS,
                  i,
                  XmlEscapers.xmlAttributeEscaper().escape(files.get(i))));
    }
    return """
    <domain type='qemu'><name>%s</name><memory>16384</memory><os><type>hvm</type></os>
    <devices><controller type='scsi' model='virtio-scsi'/>%s</devices>%s
    <commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'><arg value='-version'/></commandline></domain>
    """
        .formatted(HELPER, disks, label);
  }
}
