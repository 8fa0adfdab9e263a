package waves.agent.libvirt;

import com.google.common.xml.XmlEscapers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.w3c.dom.Element;
import waves.agent.disk.BootFiles;
import waves.agent.disk.Nvram;
import waves.agent.libvirt.Definitions.Label;
import waves.agent.reference.ImageChain.Image;
import waves.agent.storage.FileLocks;
import waves.agent.storage.Mounts;
import waves.agent.storage.RealPath;
import waves.site.Json;

/** Changes the NVRAM files of guests that do not run. Only libvirt may write those. */
record NvramFiles(Notes notes, StateFiles stateFiles) {
  /** The name of a domain that never starts. */
  static final String HELPER = "waves-nvram-helper";

  private static final Logger LOG = LoggerFactory.getLogger(NvramFiles.class);
  private static final int PAUSED_WITH_NEW_NVRAM = 1 | 1 << 5;

  /** A source's file, which is of no use once the attempt's guest has left. */
  record Spare(long attempt, String file, String identity, String template) {}

  /** The identity of a domain's NVRAM if that is on this host's own storage, or else nothing. */
  static List<String> ifLocal(Element domain, Places places) throws IOException {
    String file = DomainDisks.nvram(domain).name();
    return Mounts.OWN.isLocal(file) && !places.isShared(file)
        ? List.of(RealPath.of(file).identity())
        : List.of();
  }

  /** At a source. {@code theirs} is what {@link #ifLocal} says at its destination. */
  void expectDeparture(String vm, long attempt, Element domain, Places places, List<String> theirs)
      throws IOException {
    List<String> ours = ifLocal(domain, places);
    Image image = DomainDisks.nvram(domain);
    Element os = Xml.child(domain, "os");
    String template = Xml.attribute(os, "nvram", "template");
    if (!ours.isEmpty()
        && !theirs.isEmpty()
        && !ours.equals(theirs)
        && template.startsWith("/")
        && List.of("", image.format()).contains(Xml.attribute(os, "nvram", "templateFormat"))) {
      Json.write(
          notes.file(vm, "nvram"), new Spare(attempt, image.name(), ours.getFirst(), template));
    }
  }

  /**
   * Follows the settling of a source's definition. libvirt would give the file to the next VM of
   * that name, so the variables of a guest that has left are set aside, and the template takes
   * their place. A failure holds up no move.
   */
  void settleDeparture(String vm, long attempt, boolean left, Libvirt libvirt) {
    Path note = notes.file(vm, "nvram");
    try {
      Spare spare =
          Files.exists(note) ? Json.MAPPER.readValue(Files.readAllBytes(note), Spare.class) : null;
      if (spare != null && spare.attempt == attempt) {
        if (left && libvirt.find(vm).isEmpty()) {
          stateFiles.unlessNamed(spare.file, vm, libvirt, () -> setAside(spare, libvirt));
        }
        Files.delete(note);
      }
    } catch (IOException e) {
      LOG.warn("cannot set aside the NVRAM of vm={} cause=\"{}\"", vm, e.toString());
    }
  }

  private void setAside(Spare spare, Libvirt libvirt) throws IOException {
    RealPath file = RealPath.of(spare.file);
    Path aside = RealPath.parse(spare.file + ".left");
    if (file.identity().equals(spare.identity)) {
      copy(file.path(), aside, libvirt);
      copy(RealPath.parse(spare.template), file.path(), libvirt);
      LOG.info("set aside an NVRAM to={}", aside);
    }
  }

  /**
   * Gives a shut-off domain the variables in its {@link Label}, if its QEMU was lost before it had
   * written them.
   */
  void finishArrival(Domain domain, Libvirt libvirt) throws IOException {
    if (domain.isActive()
        || !(new Definitions(libvirt).label(domain).map(Label::flash).orElse(null)
            instanceof String flash)) {
      return;
    }
    Image image = DomainDisks.nvram(Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE)));
    Nvram nvram = Nvram.unpack(image, flash);
    if (Files.isRegularFile(Path.of(image.name())) && nvram.isUnfinished()) {
      Path file = RealPath.followed(image.name());
      Path whole = Files.write(notes.file(domain.name(), "flash"), Files.readAllBytes(file));
      try {
        nvram.writeTo(whole);
        copy(whole, file, libvirt);
      } finally {
        Files.delete(whole);
      }
      LOG.info("wrote the NVRAM of a guest that was lost as it landed vm={}", domain.name());
    }
  }

  /** libvirt copies a domain's template before it looks for its firmware, which this one lacks. */
  private synchronized void copy(Path from, Path to, Libvirt libvirt) throws IOException {
    if (Files.isRegularFile(to) && FileLocks.read().has(to)) {
      throw new IOException("a guest has " + to + " open");
    }
    String helper =
        """
        <domain type='qemu'><name>%s</name><memory>16384</memory><features><acpi/></features>
        <os><type>hvm</type><loader readonly='yes' type='pflash'>/dev/null/none</loader>
        <nvram template='%s'>%s</nvram></os></domain>
        """
            .formatted(HELPER, escaped(from), escaped(to));
    String cause = "";
    try {
      libvirt.call(
          Procedure.CREATE_FROM_XML, new XdrWriter().string(helper).integer(PAUSED_WITH_NEW_NVRAM));
    } catch (Refused always) {
      cause = String.valueOf(always.getMessage());
    }
    if (!Files.isRegularFile(to) || Files.mismatch(from, to) >= 0) {
      throw new IOException("libvirt has not written %s: %s".formatted(to, cause));
    }
    BootFiles.syncFile(to);
  }

  private static String escaped(Path file) {
    return XmlEscapers.xmlAttributeEscaper().escape(file.toUri().getPath());
  }
}
