package waves.agent.libvirt;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.w3c.dom.Element;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.libvirt.ShutOffLabel.Stage;
import waves.agent.storage.RealPath;
import waves.net.SecureSocket;

/**
 * Takes a shut-off guest in. Its definition is stored first, behind a {@link Bar}, and its files
 * are then written where libvirt looks for them. So all that is left after the commit is to lift
 * the bar.
 */
final class ShutOffArrival implements Closeable {
  /** A saved image leaves this much of its file system free, which is often the host's own. */
  private static final long SPARE_BYTES = 1L << 30;

  final long attempt;
  final Reception reception;

  private final String vm;
  private final ShutOffDescription description;
  private final Definition definition;
  private final Libvirt libvirt;
  private final Need.Host host;
  private final StatePlaces state;
  private final StateFiles stateFiles;
  private final List<OptionRom> roms;
  private final Bar bar;
  private final List<Path> places;
  private final Pipe pipe;
  private final Lock writing = new ReentrantLock();

  /** Throws if this host will not take the guest. It owns the connection, unless it throws. */
  ShutOffArrival(
      Reception reception,
      ShutOffDescription description,
      List<OptionRom> roms,
      Attachment attachment)
      throws IOException {
    this.reception = reception;
    this.description = description;
    vm = reception.vm;
    attempt = reception.attempt;
    libvirt = reception.libvirt;
    host = attachment.host(libvirt);
    state = attachment.statePlaces;
    bar = new Bar(attempt, true);
    attachment.arriving.remove(vm); // It takes no processor or huge page until it is started.
    stateFiles = attachment.stateFiles;
    this.roms = roms;
    definition = description.definition();
    places = state.of(List.of(reception.admit(""), reception.admit(definition.xml())));
    requireOwnPlaces();
    pipe = Pipe.open();
  }

  /** It comes before the {@link Reception}, which would accept a domain that is here already. */
  static void requireVacancy(String vm, Libvirt libvirt, StatePlaces state) throws IOException {
    if (libvirt.objection().orElse(null) instanceof String objection) {
      throw new IOException(vm + " would be under " + objection);
    } else if (libvirt.find(vm).isPresent() || Files.exists(state.savedImage(vm))) {
      throw GuestRefusedException.because(
          vm,
          "it has a domain or a saved image of that name, and only you can tell which of the two"
              + " is out of date: run `virsh undefine --managed-save` on that host");
    }
  }

  /** A place that both hosts reach holds the guest's only copy, which must not be replaced. */
  private void requireOwnPlaces() throws IOException {
    List<Path> own = new ArrayList<>();
    for (int index = 0; index < description.places().size(); index++) {
      Path place = new StatePlaces.File(index, "", 0, "").in(places);
      String shared = description.places().get(index);
      if (description.carried().contains(index)) {
        own.add(place);
      } else if (!LibvirtFiles.text(place).equals(shared)) {
        throw GuestRefusedException.because(
            vm, "its libvirt would look for %s at %s".formatted(shared, place));
      }
    }
    if (description.savedBytes() > 0) {
      own.add(state.savedImage(vm));
      requireRoom(state.savedImage(vm));
    }
    for (StatePlaces.File file : StatePlaces.filesAt(places, description.carried())) {
      if (description.files().contains(file)) {
        throw sharedPlace(file.in(places));
      }
    }
    for (Path place : own) {
      if (!ShutOffDomain.isThisHostsOwn(host, place)) {
        throw sharedPlace(place);
      }
    }
  }

  private GuestRefusedException sharedPlace(Path place) {
    return GuestRefusedException.because(
        vm,
        "%s is on shared storage there, though its source takes it for local. Give both hosts the same shared_filesystems in qemu.conf"
            .formatted(place));
  }

  private void requireRoom(Path image) throws IOException {
    Path folder = RealPath.of(LibvirtFiles.text(image)).visible();
    if (Files.getFileStore(folder).getUsableSpace() < description.savedBytes() + SPARE_BYTES) {
      throw GuestRefusedException.because(
          vm, "it has no space in %s for the guest's saved memory".formatted(folder));
    }
  }

  /** Stores the definition, with its autostart, which the bar keeps from having any effect. */
  void prepare() throws IOException {
    List<String> files = new ArrayList<>();
    for (StatePlaces.File file : description.files()) {
      files.add(LibvirtFiles.text(file.in(places)));
    }
    var label = new ShutOffLabel(attempt, Stage.RECEIVING, "", files);
    Element xml = reception.admit(definition.xml());
    bar.addTo(xml);
    Domain domain;
    try {
      domain = libvirt.define(Mark.SHUT_OFF.printWith(xml, label.text()));
    } catch (Refused e) {
      throw GuestRefusedException.because(vm, String.valueOf(e.getMessage()));
    } finally {
      stateFiles.release(vm); // Its stored definition holds them now.
    }
    state.syncDefinitions(); // No file may outlast the label that names it.
    requireSamePlaces(xml, Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE)));
    definition.autostart().requireKnownTo(libvirt, domain);
    definition.autostart().turn(libvirt, domain, true);
    reception.storeRecords();
    if (description.savedBytes() > 0) {
      try {
        custody().image().saveStandIn(reception.admit(""), bar);
      } catch (Refused e) {
        throw GuestRefusedException.because(
            vm, "its libvirt cannot save an empty guest in its place: " + e.getMessage());
      }
    }
  }

  /**
   * libvirt drops what it does not know of a definition, and a newer one may choose another NVRAM.
   * The guest would then boot without the files that come with it, or misread them.
   */
  private void requireSamePlaces(Element sent, Element stored) throws IOException {
    List<Path> meant = state.of(List.of(sent));
    List<Path> used = state.of(List.of(stored));
    for (int index = 0; index < description.places().size(); index++) {
      int place = index;
      boolean hasFiles =
          !description.carried().contains(place)
              || description.files().stream().anyMatch(file -> file.place() == place);
      if (hasFiles && meant.contains(places.get(place)) && !used.contains(places.get(place))) {
        throw GuestRefusedException.because(
            vm,
            "its libvirt would not use the guest's %s. Start the guest, which may then be paused"
                .formatted(places.get(place)));
      }
    }
    String format = DomainDisks.nvram(sent).format();
    if (description.streamBytes() > 0 && !DomainDisks.nvram(stored).format().equals(format)) {
      throw GuestRefusedException.because(
          vm, "its libvirt would not read the guest's NVRAM in the format " + format);
    }
  }

  /** The definition for its saved image, with the sizes of ROMs that this host would not give. */
  private Element savedDefinition() throws IOException {
    Element saved = reception.admit("");
    for (OptionRom rom : roms) {
      rom.fit(saved, host.abilities());
    }
    return saved;
  }

  WritableByteChannel channel() {
    return pipe.sink();
  }

  /**
   * Writes the files as they arrive, and returns once all of the guest would outlast a power cut.
   */
  void receive() throws IOException {
    writing.lock();
    try {
      if (!pipe.source().isOpen()) {
        throw new IOException("the stream is closed");
      }
      writeFiles();
      noteWhole();
    } finally {
      writing.unlock();
    }
  }

  private void writeFiles() throws IOException {
    InputStream stream = Channels.newInputStream(pipe.source());
    var content = new HashingInputStream(Hashing.sha256(), stream);
    var files = new LibvirtFiles(libvirt);
    for (StatePlaces.File stale : StatePlaces.filesAt(places, description.carried())) {
      files.delete(stale.in(places)); // An earlier stay of the guest has left it.
    }
    for (StatePlaces.File file : description.files()) {
      files.write(file.in(places), content, file.bytes());
    }
    SavedImage image = custody().image();
    if (description.savedBytes() > 0) {
      byte[] header =
          SavedImage.replaceHeader(new DataInputStream(content), savedDefinition(), bar);
      InputStream rest = ByteStreams.limit(content, description.savedBytes() - header.length);
      files.write(
          image.file(),
          new SequenceInputStream(new ByteArrayInputStream(header), rest),
          description.savedBytes());
      image.raiseFence(
          bar); // libvirt thus shows that it can read the image, and change its definition.
    }
    byte[] hash = content.hash().asBytes();
    if (!Arrays.equals(hash, stream.readNBytes(hash.length))) {
      throw new IOException("the files of %s did not arrive as they were sent".formatted(vm));
    }
  }

  private void noteWhole() throws IOException {
    ShutOffCustody custody = custody();
    Domain domain = custody.domain();
    if (domain.isActive()
        || libvirt.hasSavedImage(domain) != (description.savedBytes() > 0)
        || !custody.isFullyBarred(bar)
        || !(custody.label(attempt).orElse(null) instanceof ShutOffLabel label)) {
      throw disturbed();
    }
    label.at(Stage.WHOLE).of(new DefinitionMover(libvirt).read(domain)).write(libvirt, domain);
    state.syncDefinitions();
  }

  private ShutOffCustody custody() throws IOException {
    return ShutOffCustody.find(libvirt, state, vm).orElseThrow(this::disturbed);
  }

  private IOException disturbed() {
    return new IOException("somebody changed the domain %s here while it arrived".formatted(vm));
  }

  /** It waits for a write that is under way, so that no file is made after the clearing up. */
  @Override
  public void close() {
    List.of(pipe.source(), pipe.sink()).forEach(SecureSocket::closeQuietly);
    if (Uninterruptibles.tryLockUninterruptibly(writing, Libvirt.PATIENCE)) {
      writing.unlock();
    }
    libvirt.close();
  }
}
