package waves.agent.libvirt;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.disk.BootFiles;
import waves.agent.disk.Folders;
import waves.agent.disk.MovedDisk;
import waves.agent.disk.Nvram;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.HostFailedException;
import waves.agent.hypervisor.References;
import waves.agent.libvirt.DefinitionMover.Origin;
import waves.agent.qemu.QemuProcess;
import waves.agent.storage.Disk;
import waves.agent.storage.Tokens;

/**
 * Gives libvirt what a source says of a guest. The definition is stored before the commit, so one
 * that this host will not take costs only the attempt.
 */
final class Reception {
  private static final String TRIAL_MEMORY_KIB = "16384";

  Fitting fitting;

  private final List<Need> needs;

  final Relocation relocation;

  final String vm;
  final long attempt;
  final Libvirt libvirt;
  private final Notes notes;
  private final DefinitionCheck check;
  private final DefinitionMover definitions;
  private final DomainDescription description;
  private final Tokens tokens;
  final Element live;
  private final Path storedIn;
  private final Path snapshotsIn;
  private final Domain expected;
  private final boolean found;
  private Definition described;
  private boolean stored;
  private final NvramFiles nvramFiles;
  private @Nullable FlashKey flashKey;
  private @Nullable String flash;

  /** Throws if this host will not take the guest. It changes nothing but for its tokens. */
  Reception(
      String vm,
      long attempt,
      DomainDescription description,
      Tokens tokens,
      List<MovedDisk> copies,
      Libvirt libvirt,
      Attachment attachment)
      throws IOException {
    this.vm = vm;
    this.attempt = attempt;
    this.description = description;
    this.tokens = tokens;
    this.libvirt = libvirt;
    notes = attachment.notes;
    nvramFiles = attachment.nvramFiles;
    storedIn = AllowedPaths.root(attachment.folder).resolve("etc/libvirt/qemu");
    snapshotsIn = AllowedPaths.root(attachment.folder).resolve("var/lib/libvirt/qemu/snapshot");
    Need.Host host = attachment.host(libvirt);
    check = new DefinitionCheck(vm, host.places(), libvirt::pool);
    definitions = new DefinitionMover(libvirt);
    Definition definition = description.definition();
    List<Need> known = description.needs();
    if (definition == null || known == null) {
      throw new IOException("the source's agent is of an earlier release: upgrade it");
    }
    described = definition;
    needs = known;
    fitting = new Fitting(needs, Map.of());
    relocation = Relocation.of(requireNonNullElse(description.chains(), List.of()), copies);
    live = relocation.admit(description.begun().xml(), check);
    expected = new Domain(vm, Xml.uuid(live), -1);
    Element next = admit(definition.xml());
    List<Element> documents = new ArrayList<>(List.of(live, next));
    for (String record : definition.snapshotsOrNone().records()) {
      documents.add(admitSnapshot(record));
    }
    for (String backing : relocation.stayingBeneath()) {
      check.admitToRead(backing);
    }
    requireAllThatItNeeds(live, host);
    // The destination finds these needs by itself, so that sources of earlier releases are covered.
    requireMet(List.copyOf(NovaFindsDisks.of(Xml.parse(description.begun().xml()))), host);
    Domain present = libvirt.find(vm).orElse(null);
    if (present != null) {
      requireHarmless(present);
    }
    attachment.stateFiles.reserve(vm, List.of(live, next), libvirt);
    attachment.images.noteArriving(vm, documents);
    found = present != null && definitions.isHostsOwn(present);
    try {
      if (!Offer.isNeededFor(live)) { // A control plane chooses the CPUs itself.
        fitting = new Fitting(needs, host.allotments().reserve(vm, live));
      }
    } catch (GuestRefusedException noRoom) {
      throw GuestRefusedException.because(vm, String.valueOf(noRoom.getMessage()));
    }
  }

  /** Starts a QEMU that listens there, and returns Prepare's cookie. */
  byte[] prepare(Path socket, List<OptionRom> roms, int multifdChannels) throws IOException {
    notes.write(
        new DomainNote(
            vm,
            attempt,
            true,
            DomainNote.Stage.UNRUN,
            expected,
            Autostart.OFF,
            null,
            null,
            System.currentTimeMillis(),
            Ownership.Taken.by(live, libvirt),
            description.paused()));
    if (!found) { // One that is here is replaced only at the stop, so most aborts leave it alone.
      keep(described);
    }
    storeRecords();
    Element arriving = admit("");
    var abilities = new Abilities(libvirt);
    for (OptionRom rom : roms) {
      rom.fit(arriving, abilities);
    }
    byte[] cookie;
    try {
      cookie = start(arriving, socket, multifdChannels);
    } catch (Refused refusal) {
      throw startsAnEmptyGuest(socket)
          ? GuestRefusedException.because(vm, String.valueOf(refusal.getMessage()))
          : new HostFailedException(refusal);
    }
    if (libvirt.find(vm).orElse(null) instanceof Domain started) {
      notes.change(vm, attempt, note -> note.of(started));
    }
    return cookie;
  }

  /** Stores the checkpoints and snapshots. libvirt syncs each record, but not its folder. */
  void storeRecords() throws IOException {
    new Checkpoints(libvirt).store(expected, described.checkpoints());
    if (described.snapshots() instanceof DomainSnapshots snapshots) {
      snapshots.store(libvirt, expected, this::admitSnapshot);
      BootFiles.syncFolder(snapshotsIn.resolve(vm));
      BootFiles.syncFolder(snapshotsIn);
    }
  }

  private Element admitSnapshot(String record) throws IOException {
    Element snapshot = relocation.admitSnapshot(record, check);
    for (Element definition : DomainSnapshots.definitionsOf(snapshot)) {
      fitting.apply(definition);
    }
    if (SnapshotNeeds.runningDefinition(snapshot).orElse(null) instanceof Element running) {
      SnapshotRom.fit(running, needs, new Abilities(libvirt));
    }
    return snapshot;
  }

  /** Follows {@link #prepare}. libvirt lets nobody ask a QEMU that is receiving. */
  BootFiles bootFiles() throws IOException {
    List<String> states = new ArrayList<>();
    for (Element tpm : Xml.children(Xml.child(live, "devices"), "tpm")) {
      String path = Xml.attribute(Xml.child(tpm, "backend"), "source", "path");
      if (Xml.attribute(tpm, "backend", "type").equals("external")) {
        states.addAll(QemuProcess.tpmStates(path));
      } else {
        states.addAll(path.isEmpty() ? QemuProcess.tpmStates(expected.uuid()) : List.of(path));
      }
    }
    if (!DomainDisks.nvram(live).name().isEmpty()) {
      flashKey = nvramFiles.key();
    }
    return new BootFiles(Map.of("flash1", DomainDisks.nvram(live)), states);
  }

  private byte[] start(Element domain, Path socket, int multifdChannels) throws IOException {
    String marked = Mark.COPY.printWith(domain, Long.toString(attempt));
    return new Phases(libvirt)
        .prepare(
            vm, new Phases.Begun(description.begun().cookie(), marked), socket, multifdChannels);
  }

  /**
   * Tells a guest's trouble from its host's, which libvirt's words do not. The trial has the
   * guest's name and machine, and no device. It never runs.
   */
  private boolean startsAnEmptyGuest(Path socket) throws IOException {
    Element trial = admit("");
    Xml.children(trial, "(?!(name|uuid|os|devices)$).*").forEach(trial::removeChild);
    for (Element section : Xml.children(trial, "os|devices")) {
      section.removeAttribute("firmware");
      Xml.children(section, "(?!(type|emulator)$).*").forEach(section::removeChild);
    }
    trial
        .appendChild(trial.getOwnerDocument().createElement("memory"))
        .setTextContent(TRIAL_MEMORY_KIB);
    Platform.keepAcpi(live, trial);
    try {
      var _ = start(trial, socket, 0);
    } catch (Refused too) {
      return false;
    }
    new Phases(libvirt).cancelArrival(vm);
    Files.deleteIfExists(socket);
    return true;
  }

  /** Follows {@link #prepare}: a file may have been replaced between its check and QEMU's start. */
  void requireSameVolumes(Need.Host host) throws IOException {
    requireMet(needs.stream().filter(SameVolume.class::isInstance).toList(), host);
    requireKnownBackingFiles();
  }

  private void requireKnownBackingFiles() throws IOException {
    List<Disk> opened =
        needs.stream()
            .flatMap(
                need -> need instanceof SameVolume same ? Stream.of(same.disk()) : Stream.empty())
            .toList();
    for (Element disk : DomainDisks.elements(live)) {
      if (DomainDisks.imagesOf(disk).stream().noneMatch(relocation::isCopy)
          && new HeaderCheck(opened, libvirt).objection(disk).orElse(null) instanceof String why) {
        throw GuestRefusedException.because(vm, why);
      }
    }
  }

  private void requireMet(List<Need> wanted, Need.Host host) throws IOException {
    for (Need need : wanted) {
      Optional<String> objection =
          need instanceof SameVolume same ? same.objection(host, tokens) : need.objection(host);
      if (objection.isPresent()) {
        throw GuestRefusedException.because(vm, objection.get());
      }
    }
  }

  private void requireAllThatItNeeds(Element live, Need.Host host) throws IOException {
    List<Need> all = new ArrayList<>(List.of(description.cpu()));
    all.addAll(Resource.of(live));
    all.addAll(needs);
    requireMet(all, host);
    requireKnownBackingFiles();
    for (Disk disk : DomainDisks.of(live)) {
      if (!relocation.isCopy(disk)
          && needs.stream()
              .noneMatch(need -> need instanceof SameVolume same && same.disk().equals(disk))) {
        throw GuestRefusedException.because(
            vm, "its source has not said what " + disk.words() + " is");
      }
    }
    if (!description.ofShutOffGuest()
        && SharedFiles.of(host, live, path -> relocation.isCopy(Disk.file(path, false)))
                .undeclared()
                .orElse(null)
            instanceof String why) {
      throw GuestRefusedException.because(vm, "its " + why);
    }
  }

  /** The disks of the arriving guest, of which libvirt tells nothing until its job has ended. */
  Map<String, References.Disk> chains(Libvirt pools, Folders folders) throws IOException {
    List<Relocation.Chain> sources = requireNonNullElse(description.chains(), List.of());
    return DomainDisks.chains(
        live, sources.stream().map(Relocation.Chain::alias).toList(), pools, folders);
  }

  /** Stores the definition, unless it is the one that was stored last. */
  synchronized void keep(Definition definition) throws IOException {
    if (!definition.checkpoints().equals(described.checkpoints())) {
      throw new IOException("the checkpoints of " + vm + " were changed during its copy");
    } else if (!definition.snapshotsOrNone().equals(described.snapshotsOrNone())) {
      throw new IOException("the snapshots of " + vm + " were changed during its copy");
    }
    definition.autostart().requireKnownTo(libvirt, expected);
    boolean isTransient = definition.xml().isEmpty();
    if ((stored && definition.equals(described)) || (found && isTransient)) {
      return;
    }
    notes.change(vm, attempt, note -> note.owing(definition.autostart()));
    store(definition);
  }

  /** The agent may not write the NVRAM, and libvirt would replace it under its QEMU. */
  synchronized void keepFlash(Nvram nvram) throws IOException {
    flash = flashKey == null ? nvram.pack() : flashKey.encrypt(nvram.pack());
    if (stored) {
      store(described);
    }
  }

  private void store(Definition definition) throws IOException {
    Origin origin =
        found ? Origin.FOUND : definition.xml().isEmpty() ? Origin.STAND_IN : Origin.BROUGHT;
    definitions.store(
        admit(definition.xml()),
        new DefinitionMover.Label(attempt, origin, definition.autostart(), "", false, flash));
    if (flash != null) {
      BootFiles.syncFolder(storedIn);
    }
    described = definition;
    stored = true;
  }

  /** Returns it as it fits this host. Empty stands for the live domain. */
  Element admit(String text) throws IOException {
    Element xml =
        relocation.admit(Mark.strip(text.isEmpty() ? description.begun().xml() : text), check);
    if (!Xml.uuid(xml).equals(expected.uuid())) {
      throw new IOException("the definition that came with %s is another guest's".formatted(vm));
    }
    fitting.apply(xml);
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
    } else if (DomainSnapshots.read(libvirt, present)
            .anyNotIn(described.snapshotsOrNone())
            .orElse(null)
        instanceof String name) {
      throw new GuestRefusedException(
          "this host has a snapshot %s of %s that its source has not: run `virsh snapshot-delete --metadata` here"
              .formatted(name, vm));
    } else if (new Checkpoints(libvirt).anyNotIn(present, described.checkpoints()).orElse(null)
        instanceof String name) {
      throw new GuestRefusedException(
          "this host has a checkpoint %s of %s that its source has not: run `virsh checkpoint-delete --metadata` here"
              .formatted(name, vm));
    }
  }
}
