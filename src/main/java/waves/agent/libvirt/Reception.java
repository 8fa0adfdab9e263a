package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Path;
import org.w3c.dom.Element;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.libvirt.Definitions.Origin;

/**
 * Gives libvirt what a source says of a guest. The definition is stored before the commit, so one
 * that this host will not take costs only the attempt.
 */
final class Reception {
  private final String vm;
  private final long attempt;
  private final Libvirt libvirt;
  private final Notes notes;
  private final DefinitionCheck check;
  private final Definitions definitions;
  private final Description description;
  private final Domain expected;
  private final boolean found;
  private Definition described;
  private boolean stored;

  /** Throws if this host will not take the guest. It changes nothing. */
  Reception(
      String vm, long attempt, Description description, Libvirt libvirt, Attachment attachment)
      throws IOException {
    this.vm = vm;
    this.attempt = attempt;
    this.description = description;
    this.libvirt = libvirt;
    notes = attachment.notes;
    check = new DefinitionCheck(vm, attachment.places(), libvirt::pool);
    definitions = new Definitions(libvirt);
    Definition definition = description.definition();
    if (definition == null) {
      throw new IOException("the source's agent is of an earlier release: upgrade it");
    }
    described = definition;
    expected = new Domain(vm, Xml.uuid(check.admit(description.begun().xml())), -1);
    var _ = admit(definition.xml());
    Domain present = libvirt.find(vm).orElse(null);
    if (present != null) {
      requireHarmless(present);
    }
    found = present != null && definitions.isHostsOwn(present);
  }

  /** Starts a QEMU that listens there, and returns Prepare's cookie. */
  byte[] prepare(Path socket) throws IOException {
    notes.write(new Note(vm, attempt, true, Note.Stage.UNRUN, expected, Autostart.OFF, null, null));
    if (!found) { // One that is here is replaced only at the stop, so most aborts leave it alone.
      keep(described);
    }
    new Checkpoints(libvirt).store(expected, described.checkpoints());
    String marked = Mark.COPY.printWith(admit(""), Long.toString(attempt));
    byte[] cookie =
        new Phases(libvirt)
            .prepare(vm, new Phases.Begun(description.begun().cookie(), marked), socket);
    if (libvirt.find(vm).orElse(null) instanceof Domain started) {
      notes.change(vm, attempt, note -> note.of(started));
    }
    return cookie;
  }

  /** Stores the definition, unless it is the one that was stored last. */
  void keep(Definition definition) throws IOException {
    if (!definition.checkpoints().equals(described.checkpoints())) {
      throw new IOException("the checkpoints of " + vm + " were changed during its copy");
    }
    boolean isTransient = definition.xml().isEmpty();
    if ((stored && definition.equals(described)) || (found && isTransient)) {
      return;
    }
    Origin origin = found ? Origin.FOUND : isTransient ? Origin.STAND_IN : Origin.BROUGHT;
    notes.change(vm, attempt, note -> note.owing(definition.autostart()));
    definitions.store(admit(definition.xml()), attempt, origin, definition.autostart());
    described = definition;
    stored = true;
  }

  /** Empty stands for the live domain. */
  private Element admit(String text) throws IOException {
    Element xml = check.admit(Mark.strip(text.isEmpty() ? description.begun().xml() : text));
    if (!Xml.uuid(xml).equals(expected.uuid())) {
      throw new IOException("the definition that came with %s is another guest's".formatted(vm));
    }
    return xml;
  }

  private void requireHarmless(Domain present) throws IOException {
    if (!present.uuid().equals(expected.uuid())) {
      throw new GuestRefusedException(
          "this host has another domain named %s, with the UUID %s: rename or undefine it"
              .formatted(vm, present.uuid()));
    } else if (Autostart.of(libvirt, present).starts()) {
      throw new GuestRefusedException(
          "this host would autostart a second copy of %s: undefine it here, or turn that off"
              .formatted(vm));
    } else if (libvirt.hasSavedImage(present)) {
      throw new GuestRefusedException(
          "this host has a saved image of %s, whose old memory its next start would restore: run"
                  .formatted(vm)
              + " `virsh managedsave-remove` here");
    }
  }
}
