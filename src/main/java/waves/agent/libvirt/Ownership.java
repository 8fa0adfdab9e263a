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

  static boolean mayExplain(IOException failure) {
    return String.valueOf(failure.getMessage()).contains("Permission denied");
  }

  /** For a copy that is locked out. */
  void restore(Domain domain, Libvirt libvirt) throws IOException {
    take(domain, libvirt, _ -> true);
  }

  /** For a source whose old copy may have died, while the guest runs elsewhere. */
  void restoreAfter(Domain dead, Libvirt libvirt) throws IOException {
    take(dead, libvirt, Ownership::isRoots);
  }

  private static boolean isRoots(String file) {
    try {
      return Files.getAttribute(RealPath.parse(file), "unix:uid").equals(0);
    } catch (IOException absent) {
      return false;
    }
  }

  private synchronized void take(Domain domain, Libvirt libvirt, Predicate<String> lost)
      throws IOException {
    Element xml = Xml.parse(libvirt.xml(domain, 0));
    Stream<String> images =
        DomainDisks.asFarAsKnown(xml, libvirt).stream()
            .filter(disk -> disk.hasPath() && !disk.readOnly())
            .map(Disk::name);
    List<String> files =
        Stream.concat(images, Stream.of(DomainDisks.nvram(xml).name()))
            .filter(SharedFiles::isFile)
            .filter(attachment.host(libvirt).places()::isSharedToLibvirt)
            .filter(lost)
            .distinct()
            .toList();
    if (files.isEmpty()) {
      return;
    }
    Path socket = attachment.streamSocket();
    try {
      var _ =
          new Phases(libvirt).prepare(HELPER, new Phases.Begun(new byte[0], helper(files)), socket);
    } catch (Refused always) {
      LOG.info(
          "had libvirt take shared files again vm={} files={} answer=\"{}\"",
          domain.name(),
          files,
          always.getMessage());
    } finally {
      Files.deleteIfExists(socket);
    }
  }

  /** Its QEMU ends at once. With one that lived and was cancelled, libvirt 11.3 died. */
  private static String helper(List<String> files) {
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
    <devices><controller type='scsi' model='virtio-scsi'/>%s</devices>
    <commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'><arg value='-version'/></commandline></domain>
    """
        .formatted(HELPER, disks);
  }
}
