package waves.agent.libvirt;

import com.google.common.xml.XmlEscapers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.w3c.dom.Element;
import waves.agent.disk.BootFiles;
import waves.agent.disk.Folders;
import waves.agent.disk.ImageLocks;
import waves.agent.disk.Nvram;
import waves.agent.libvirt.DefinitionMover.Label;
import waves.agent.reference.ImageChain.Image;
import waves.agent.storage.Mounts;
import waves.agent.storage.RealPath;
import waves.site.Json;

/**
 * Changes the NVRAM files of guests that do not run. Only libvirt may write those.
 *
 * @param lasting a folder that outlasts a reboot, which is made when it is first needed
 */
record NvramFiles(Notes notes, StateFiles stateFiles, Path lasting) {
  /** The name of a domain that never starts. */
  static final String HELPER = "waves-nvram-helper";

  private static final Logger LOG = LoggerFactory.getLogger(NvramFiles.class);
  private static final int PAUSED_WITH_NEW_NVRAM = 1 | 1 << 5;

  /**
   * A source's file, which is of no use once the attempt's guest has left.
   *
   * @param template empty if libvirt chooses one at each start
   */
  record Spare(long attempt, String file, String identity, String template) {
    String pack() throws IOException {
      return Base64.getEncoder().encodeToString(Json.MAPPER.writeValueAsBytes(this));
    }

    static Spare unpack(String text) throws IOException {
      return Json.MAPPER.readValue(Base64.getDecoder().decode(text), Spare.class);
    }
  }

  /** The identity of a domain's NVRAM if that is on this host's own storage, or else nothing. */
  static List<String> ifLocal(Element domain, AllowedPaths places) throws IOException {
    return ifLocal(DomainDisks.nvram(domain).name(), places);
  }

  private static List<String> ifLocal(String file, AllowedPaths places) throws IOException {
    return Mounts.OWN.isLocal(file) && !places.isShared(file)
        ? List.of(RealPath.of(file).identity())
        : List.of();
  }

  /**
   * At a source. {@code theirs} is what {@link #ifLocal} says at its destination. The note outlasts
   * the definition, and its copy a reboot.
   */
  void expectDeparture(Domain domain, long attempt, Need.Host host, List<String> theirs)
      throws IOException {
    if (!theirs.isEmpty()
        && !ifLocal(Xml.parse(host.libvirt().xml(domain, 0)), host.places()).equals(theirs)) {
      expectDeparture(domain, attempt, host);
    }
  }

  /** At a source whose destination is known to have a file of its own, if this one is local. */
  void expectDeparture(Domain domain, long attempt, Need.Host host) throws IOException {
    Libvirt libvirt = host.libvirt();
    Element live = Xml.parse(libvirt.xml(domain, 0));
    List<String> ours = ifLocal(live, host.places());
    Image image = DomainDisks.nvram(live);
    Element os = Xml.child(live, "os");
    String template = Xml.attribute(os, "nvram", "template");
    if (!ours.isEmpty()
        && template.startsWith("/")
        && List.of("", image.format()).contains(Xml.attribute(os, "nvram", "templateFormat"))) {
      noteSpare(domain, new Spare(attempt, image.name(), ours.getFirst(), template), libvirt);
    }
  }

  /** The same for a shut-off guest's {@linkplain StatePlaces#unnamedNvram unnamed} file. */
  void expectDeparture(Domain domain, long attempt, Need.Host host, Path unnamed)
      throws IOException {
    String file = LibvirtFiles.text(unnamed);
    List<String> ours = ifLocal(file, host.places());
    if (!ours.isEmpty() && Files.exists(unnamed)) {
      noteSpare(domain, new Spare(attempt, file, ours.getFirst(), ""), host.libvirt());
    }
  }

  private void noteSpare(Domain domain, Spare spare, Libvirt libvirt) throws IOException {
    Json.write(note(domain.name()), spare);
    if (libvirt.isStored(domain)) {
      Mark.NVRAM.write(libvirt, domain, spare.pack());
    } else {
      keepForReboot(domain.name(), spare);
    }
  }

  /** libvirt forgets a transient domain at a reboot, with all its marks. */
  private void keepForReboot(String vm, Spare spare) {
    try {
      Files.createDirectories(lasting);
      Folders.save(lastingNote(vm), spare);
    } catch (IOException e) {
      LOG.warn("a power cut would leave the NVRAM of vm={} cause=\"{}\"", vm, e.toString());
    }
  }

  private Path lastingNote(String vm) {
    return lasting.resolve(note(vm).getFileName());
  }

  private Path note(String vm) {
    return notes.file(vm, "nvram");
  }

  private static @Nullable Spare read(Path note) throws IOException {
    return Files.exists(note) ? Json.MAPPER.readValue(Files.readAllBytes(note), Spare.class) : null;
  }

  /**
   * Precedes the settling of a source that has rebooted. No file's identity outlasts that, so the
   * file need only still be this host's own.
   */
  void recallDeparture(String vm, long attempt, Attachment attachment, Libvirt libvirt) {
    try {
      if (keptOverReboot(vm, libvirt) instanceof Spare spare && spare.attempt == attempt) {
        List<String> ours = ifLocal(spare.file, attachment.host(libvirt).places());
        if (!ours.isEmpty()) {
          Json.write(note(vm), new Spare(attempt, spare.file, ours.getFirst(), spare.template));
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      warn(vm, e);
    }
  }

  private @Nullable Spare keptOverReboot(String vm, Libvirt libvirt) throws IOException {
    return libvirt.find(vm).orElse(null) instanceof Domain domain
            && libvirt.isStored(domain)
            && Mark.NVRAM.read(libvirt, domain).orElse(null) instanceof String text
        ? Spare.unpack(text)
        : read(lastingNote(vm));
  }

  private static void warn(String vm, Exception cause) {
    LOG.warn("cannot set aside the NVRAM of vm={} cause=\"{}\"", vm, cause.toString());
  }

  /**
   * Follows the settling of a source's definition. libvirt would give the file to the next VM of
   * that name, so the variables of a guest that has left are set aside, and the template takes
   * their place. A failure holds up no move.
   */
  void settleDeparture(String vm, long attempt, boolean left, Libvirt libvirt) {
    try {
      if (read(note(vm)) instanceof Spare spare && spare.attempt == attempt) {
        Domain domain = libvirt.find(vm).orElse(null);
        if (domain != null && libvirt.isStored(domain)) {
          Mark.NVRAM.write(libvirt, domain, null);
        } else if (left && domain == null) {
          stateFiles.unlessNamed(spare.file, vm, libvirt, () -> setAside(spare, libvirt));
        }
        if (Files.deleteIfExists(lastingNote(vm))) {
          Folders.sync(lasting);
        }
        Files.delete(note(vm));
      }
    } catch (IOException e) {
      warn(vm, e);
    }
  }

  private void setAside(Spare spare, Libvirt libvirt) throws IOException {
    RealPath file = RealPath.of(spare.file);
    Path aside = RealPath.parse(spare.file + ".left");
    if (file.identity().equals(spare.identity)) {
      copy(file.path(), aside, libvirt);
      if (spare.template.isEmpty()) {
        new LibvirtFiles(libvirt).delete(file.path());
      } else {
        copy(RealPath.parse(spare.template), file.path(), libvirt);
      }
      LOG.info("set aside an NVRAM to={}", aside);
    }
  }

  /**
   * Null if the agent cannot write its state folder. The variables are then stored in the clear,
   * since losing them in a power cut would be worse.
   */
  @Nullable FlashKey key() {
    try {
      return FlashKey.in(lasting);
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn(
          "libvirt's read-only clients can read a landing guest's UEFI variables; let the agent"
              + " write folder={} cause=\"{}\"",
          lasting,
          e.toString());
      return null;
    }
  }

  /**
   * Gives a shut-off domain the variables in its {@link Label}, if its QEMU was lost before it had
   * written them, and then lets it be started.
   */
  void finishArrival(Domain domain, Libvirt libvirt) throws IOException {
    if (domain.isActive()
        || !(new DefinitionMover(libvirt).label(domain).map(Label::flash).orElse(null)
            instanceof String flash)) {
      return;
    }
    Image image = DomainDisks.nvram(Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE)));
    Nvram nvram = Nvram.unpack(image, FlashKey.decrypt(flash, lasting));
    if (!Files.isRegularFile(Path.of(image.name()))) {
      return; // Its storage may not be mounted yet, so the label keeps the variables.
    } else if (nvram.isUnfinished()) {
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
    new DefinitionMover(libvirt).noteNvramWritten(domain);
  }

  /**
   * Has the QEMU of a guest that arrives paused write the variables in its {@link Label}. By
   * itself, QEMU writes its NVRAM only when the guest first runs, which may be never.
   *
   * @param scratch a path that QEMU can read
   */
  void writePaused(Domain domain, Libvirt libvirt, Path scratch) throws IOException {
    if (new DefinitionMover(libvirt).label(domain).map(Label::flash).orElse(null)
        instanceof String flash) {
      Nvram nvram =
          Nvram.unpack(
              DomainDisks.nvram(Xml.parse(libvirt.xml(domain, 0))),
              FlashKey.decrypt(flash, lasting));
      try {
        if (nvram.isUnfinished()) {
          nvram.writeThrough(libvirt.monitor(domain), scratch);
        }
      } catch (IOException e) {
        LOG.warn(
            "an NVRAM is written only when its guest is resumed vm={} cause=\"{}\"",
            domain.name(),
            e.toString());
      }
    }
  }

  /** libvirt copies a domain's template before it looks for its firmware, which this one lacks. */
  private synchronized void copy(Path from, Path to, Libvirt libvirt) throws IOException {
    if (Files.isRegularFile(to) && ImageLocks.isOpen(to)) {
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
