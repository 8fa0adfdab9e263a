package waves.agent.libvirt;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import waves.agent.disk.QemuDiskMoves;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Handshake;
import waves.agent.hypervisor.HostParts;
import waves.agent.hypervisor.Leftovers;
import waves.agent.hypervisor.MovingHost;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.hypervisor.RememberedDefinitions;
import waves.agent.libvirt.ShutOffLabel.Stage;
import waves.agent.qemu.Postscript;
import waves.agent.storage.Tokens;
import waves.site.Dedicated;
import waves.site.Json;

/**
 * The domains of one libvirt daemon that are shut off or saved. See {@link
 * waves.agent.hypervisor.ShutOffGuests#mover}.
 */
final class ShutOffMover extends MovingHost
    implements Handshake, DomainMover, Leftovers, HostParts, RememberedDefinitions {
  private final Attachment attachment;
  private final QemuDiskMoves diskMoves;
  private final HostParts parts;
  final ShutOffListing listing;
  private final Map<String, ShutOffGuest> guests = new ConcurrentHashMap<>();

  ShutOffMover(Attachment attachment, QemuDiskMoves diskMoves, HostParts parts) {
    listing = new ShutOffListing(attachment);
    this.attachment = attachment;
    this.diskMoves = diskMoves;
    this.parts = parts;
  }

  @Override
  public ShutOffGuest of(String vm) {
    return guests.computeIfAbsent(vm, _ -> new ShutOffGuest(vm, attachment, diskMoves));
  }

  boolean isAtRest(String vm) throws IOException {
    return of(vm).isAtRest();
  }

  void heardQemuOf(String vm) {
    if (guests.get(vm) instanceof ShutOffGuest guest) {
      guest.heardItsQemu();
    }
  }

  @Override
  public List<Guest> guests() throws IOException {
    return listing.guests();
  }

  @Override
  public Optional<Examination> examinationOf(String vm) {
    return listing.examinationOf(vm);
  }

  @Override
  public boolean haveChanged() throws IOException {
    return listing.haveChanged();
  }

  @Override
  public Optional<Guest> guest(String vm) throws IOException {
    return of(vm).inspect();
  }

  @Override
  public waves.control.proto.Guest usedBy(String vm) throws IOException {
    return listing.partsOf(vm).orElse(null) instanceof waves.control.proto.Guest remembered
        ? remembered
        : parts.usedBy(vm).toBuilder().mergeFrom(of(vm).atRest()).build();
  }

  @Override
  public Dedicated offered() throws IOException {
    return parts.offered();
  }

  @Override
  public byte[] describe(String vm) throws IOException {
    ShutOffDescription description = of(vm).describe();
    List<String> postscript = new ArrayList<>(List.of(Tokens.OFFER));
    postscript.addAll(RbdIdentities.inHandshake(description.guest(), attachment.daemon));
    for (OptionRom rom : of(vm).savedRoms()) {
      postscript.add(rom.inHandshake());
    }
    return Postscript.after(description, postscript);
  }

  @Override
  public byte[] prepare(String vm, long attempt, byte[] description) throws IOException {
    List<String> told = Postscript.of(description);
    var tokens = new Tokens(attachment.volumes, told);
    var read = Json.MAPPER.readValue(description, ShutOffDescription.class);
    of(vm).prepare(attempt, read, tokens, OptionRom.from(told));
    RbdIdentities.requireSame(vm, read.guest(), told, attachment.daemon);
    return Postscript.after(Map.of(), tokens.inHandshake());
  }

  @Override
  public void accept(String vm, byte[] answer) throws IOException {
    Tokens.requireFound(vm, Postscript.of(answer), attachment.volumes);
  }

  /** The {@link Handshake} notes the guest as its destination gets it. */
  @Override
  public void expectSending(String vm, long attempt) {}

  /** A guest that does not run writes no memory. */
  @Override
  public void expectThrottle(String vm) {}

  @Override
  public void throttle(String vm, double percent) {}

  @Override
  public PreCopyProgress progress(String vm) throws IOException {
    return of(vm).progress();
  }

  @Override
  public WritableByteChannel startReceiving(String vm, long attempt, long memoryBytes)
      throws IOException {
    return of(vm).arrival().channel();
  }

  @Override
  public void awaitFullState(String vm) throws IOException {
    of(vm).arrival().receive();
  }

  @Override
  public boolean neverResumed(String vm, long attempt) throws IOException {
    return of(vm).neverResumed(attempt);
  }

  @Override
  public Map<String, Long> unsettledArrivals() throws IOException {
    return attemptsAt(Set.of(Stage.ORDERED));
  }

  @Override
  public Set<String> unusedDefinitions() throws IOException {
    return attemptsAt(Set.of(Stage.RECEIVING, Stage.WHOLE)).keySet();
  }

  private Map<String, Long> attemptsAt(Set<Stage> stages) throws IOException {
    Map<String, Long> attempts = new TreeMap<>();
    for (Domain domain : attachment.daemon.stored()) {
      ShutOffLabel.read(attachment.daemon, domain)
          .filter(label -> stages.contains(label.stage()))
          .ifPresent(label -> attempts.put(domain.name(), label.attempt()));
    }
    return attempts;
  }

  @Override
  public boolean dropUnused(String vm, String runsElsewhereAs) throws IOException {
    return of(vm).dropUnused(runsElsewhereAs);
  }

  @Override
  public Set<String> blockedGuests() throws IOException {
    return Sets.union(attachment.launchBlocks.vms(), new SwitchoverBar(attachment.daemon).vms());
  }

  @Override
  public void unblock(String vm) throws IOException {
    of(vm).unblock();
  }

  /** The connections are the attachment's, and end with the host's own hypervisor. */
  @Override
  public void close() {}
}
