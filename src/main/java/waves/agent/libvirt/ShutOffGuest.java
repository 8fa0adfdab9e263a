package waves.agent.libvirt;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.w3c.dom.Element;
import waves.agent.disk.QemuDiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.LateEdits;
import waves.agent.hypervisor.OwnerActedException;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.libvirt.ShutOffLabel.Stage;
import waves.agent.storage.Tokens;
import waves.site.Json;

/**
 * One VM's part in the attempts that move it while it is shut off. It remembers only the streams,
 * and each call has a connection of its own, since most such guests never move.
 */
final class ShutOffGuest implements DomainMover.Moving {
  private static final Logger LOG = LoggerFactory.getLogger(ShutOffGuest.class);

  private interface Question<T> {
    T ask(ShutOffCustody custody) throws IOException;
  }

  private interface Step {
    void run(ShutOffCustody custody) throws IOException;
  }

  private final String vm;
  private final Attachment attachment;
  private final QemuDiskMoves diskMoves;
  private volatile @Nullable ShutOffDescription described;
  private volatile @Nullable ShutOffDeparture departure;
  private volatile @Nullable ShutOffArrival arrival;
  private volatile @Nullable Reception reception;
  private volatile @Nullable Landing landing;

  /** Whether a QEMU of the guest has been heard here since it was described. */
  private volatile boolean ran;

  ShutOffGuest(String vm, Attachment attachment, QemuDiskMoves diskMoves) {
    this.vm = vm;
    this.attachment = attachment;
    this.diskMoves = diskMoves;
  }

  /** It is called on the daemon's connection, and makes no call. */
  void heardItsQemu() {
    ran = true;
  }

  /** Empty if this host has no domain of that name. */
  private <T> Optional<T> ask(Question<T> question) throws IOException {
    try (Libvirt libvirt = attachment.connect()) {
      return ShutOffCustody.find(libvirt, attachment.statePlaces, vm).orElse(null)
              instanceof ShutOffCustody custody
          ? Optional.of(question.ask(custody))
          : Optional.empty();
    }
  }

  private boolean ifDefined(Step step) throws IOException {
    return ask(
            custody -> {
              step.run(custody);
              return true;
            })
        .isPresent();
  }

  private ShutOffDomain read(ShutOffCustody custody) throws IOException {
    return ShutOffDomain.read(attachment.host(custody.libvirt()), custody);
  }

  private OwnerActedException undefined() {
    return new OwnerActedException(vm + " is no longer defined at its source");
  }

  Optional<Guest> inspect() throws IOException {
    return ask(ShutOffGuest::inspect);
  }

  static Guest inspect(ShutOffCustody custody) throws IOException {
    Domain domain = custody.domain();
    Libvirt.Size size = custody.libvirt().size(domain);
    return new Guest(domain.name(), custody.classify(), size.memoryBytes(), size.vcpus())
        .withUuid(domain.uuid().toString());
  }

  waves.control.proto.Guest atRest() throws IOException {
    return ask(custody -> read(custody).asListed())
        .orElse(waves.control.proto.Guest.getDefaultInstance());
  }

  ShutOffDescription describe() throws IOException {
    ran = false;
    ShutOffDescription description = ask(this::describe).orElseThrow(this::undefined);
    described = description;
    return description;
  }

  private ShutOffDescription describe(ShutOffCustody custody) throws IOException {
    if (custody.isStarted()) {
      throw new OwnerActedException(vm + " was started before its move");
    }
    ShutOffDomain guest = read(custody);
    var programs = new ForeignWriters(custody.libvirt());
    requireNone(ShutOffDomain.obstacle(guest.host(), custody, programs));
    if (guest.isNovas()) {
      attachment.offers.of(vm).requireTaken(vm, /* cold= */ true);
    }
    return guest.describe(diskMoves.leavingFiles(vm), path -> diskMoves.isBeingFlattened(vm, path));
  }

  private void requireNone(Optional<String> obstacle) throws IOException {
    if (obstacle.isPresent()) {
      throw new IOException(vm + " cannot move: " + obstacle.get());
    }
  }

  List<OptionRom> savedRoms() throws IOException {
    return ask(custody -> read(custody).savedRoms()).orElseThrow(this::undefined);
  }

  @Override
  public ReadableByteChannel send(long attempt) throws IOException {
    if (!(described instanceof ShutOffDescription description)) {
      throw new IOException("no destination waits for " + vm);
    }
    described = null;
    cancel();
    ShutOffDeparture begun =
        ask(custody -> new ShutOffDeparture(attempt, description, read(custody)))
            .orElseThrow(this::undefined);
    departure = begun;
    return begun;
  }

  /** It throws once the guest has run, so that no more is sent in vain. */
  private ShutOffDeparture departure() throws IOException {
    if (!(departure instanceof ShutOffDeparture under)) {
      throw new IOException(vm + " is not being sent");
    } else if (ran) {
      throw new OwnerActedException(vm + " was started during its move");
    }
    return under;
  }

  PreCopyProgress progress() throws IOException {
    ShutOffDeparture under = departure();
    if (!under.isFinished()) {
      attachment.offers.of(vm).requireWanted();
    }
    return under.progress();
  }

  /** Whether the guest is shut off here, with no attempt that sends it or has barred it. */
  boolean isAtRest() throws IOException {
    return !(departure instanceof ShutOffDeparture under && under.isOpen())
        && ask(custody -> custody.classify() == Guest.State.SHUT_OFF && custody.label().isEmpty())
            .orElse(false);
  }

  /** The bar comes before the look that counts, so that no start can go unseen. */
  @Override
  public void stopAndFinish() throws IOException {
    ShutOffDeparture under = departure();
    under.awaitRead();
    if (!ifDefined(custody -> bar(custody, under))) {
      throw undefined();
    }
    under.finish();
  }

  private void bar(ShutOffCustody custody, ShutOffDeparture under) throws IOException {
    Libvirt libvirt = custody.libvirt();
    under.requireAsDescribed(read(custody), false);
    try {
      custody.raise(new Bar(under.attempt, false));
    } catch (Refused e) {
      under.requireAsDescribed(read(custody), true); // A start takes the saved image away.
      throw e;
    }
    under.requireAsDescribed(read(custody), true); // No guest that runs may get a block.
    blockLaunches(custody, under.attempt);
    expectNvramToLeave(custody, under);
    new ShutOffLabel(under.attempt, Stage.SENT, "", List.of())
        .of(under.description.definition())
        .write(libvirt, custody.domain());
    attachment.statePlaces.syncDefinitions();
    requireUnchanged(custody, under); // A guest that has just been started has its images open.
    holdImages(under.attempt);
    // A writer that has closed a file by now has changed its stamp, which is read again later.
    List<String> leaving = new ArrayList<>(diskMoves.leaving(vm, under.attempt));
    diskMoves.leavingFiles(vm).forEach(file -> leaving.add(file.path()));
    leaving.addAll(read(custody).localFiles());
    requireNone(new ForeignWriters(libvirt).obstacle(leaving));
  }

  private void expectNvramToLeave(ShutOffCustody custody, ShutOffDeparture under)
      throws IOException {
    Need.Host host = attachment.host(custody.libvirt());
    Element stored = Xml.parse(under.description.definition().xml());
    if (attachment.statePlaces.unnamedNvram(stored).orElse(null) instanceof Path unnamed) {
      attachment.nvramFiles.expectDeparture(custody.domain(), under.attempt, host, unnamed);
    } else {
      attachment.nvramFiles.expectDeparture(custody.domain(), under.attempt, host);
    }
  }

  /**
   * A saved image's fence is outside the definition already, and a block would fail a restore
   * before the fence could tell the owner why.
   */
  private void blockLaunches(ShutOffCustody custody, long attempt) throws IOException {
    if (!custody.image().exists()) {
      attachment.launchBlocks.raise(custody.libvirt(), custody.domain(), attempt);
    }
  }

  /** A definition that has replaced the barred one behind the block has never been started. */
  private void barAgainIfBlocked(ShutOffCustody custody, long attempt) throws IOException {
    if (!custody.isStarted()
        && attachment.launchBlocks.stands(custody.domain(), attempt)
        && !custody.isBarredBy(attempt)) {
      custody.raise(new Bar(attempt, false));
    }
  }

  private void holdImages(long attempt) throws IOException {
    List<String> leaving = diskMoves.leaving(vm, attempt);
    if (!leaving.isEmpty()) {
      diskMoves.holds.take(vm, leaving);
    }
  }

  /**
   * An earlier agent's locks have ended with it, and a reboot has ended its block. The bar still
   * stands if these cannot be had.
   */
  private void fenceAgain(ShutOffCustody custody, long attempt) {
    try {
      if (!custody.isStarted() && custody.bar().equals(Optional.of(new Bar(attempt, false)))) {
        blockLaunches(custody, attempt);
        if (!diskMoves.holds.has(vm)) {
          holdImages(attempt);
        }
      }
    } catch (IOException e) {
      LOG.warn("only its bar keeps vm={} from starting cause=\"{}\"", vm, e.getMessage());
    }
  }

  /** For an attempt that the log has forgotten. A shut-off guest's bar stays, for the operator. */
  void unblock() throws IOException {
    diskMoves.holds.release(vm);
    try (Libvirt libvirt = attachment.connect()) {
      attachment.launchBlocks.lift(libvirt, vm);
      new SwitchoverBar(libvirt).lift(vm);
    }
  }

  @Override
  public void requireUnchanged(long attempt) throws IOException {
    ShutOffDeparture under = departure();
    if (!ifDefined(custody -> requireUnchanged(custody, under))) {
      throw undefined();
    }
  }

  private void requireUnchanged(ShutOffCustody custody, ShutOffDeparture under) throws IOException {
    under.requireAsDescribed(read(custody), true);
    if (!custody.isFullyBarred(new Bar(under.attempt, false))) {
      throw new OwnerActedException(vm + " was defined anew during its move");
    }
  }

  @Override
  public void cancel() {
    if (departure instanceof ShutOffDeparture under) {
      under.close();
    }
  }

  /** Its move has no downtime to measure. */
  @Override
  public Optional<Instant> turnedAt() {
    return Optional.empty();
  }

  void prepare(long attempt, ShutOffDescription description, Tokens tokens, List<OptionRom> roms)
      throws IOException {
    endArrival();
    Libvirt libvirt = attachment.connect();
    ShutOffArrival begun;
    try {
      ShutOffArrival.requireVacancy(vm, libvirt, attachment.statePlaces);
      var checked =
          new Reception(
              vm,
              attempt,
              description.guest(),
              tokens,
              diskMoves.arriving(attempt),
              libvirt,
              attachment);
      begun = new ShutOffArrival(checked, description, roms, attachment);
    } catch (IOException e) {
      attachment.stateFiles.release(vm);
      libvirt.close();
      throw e;
    }
    arrival = begun;
    reception = begun.reception;
    begun.prepare();
  }

  ShutOffArrival arrival() throws IOException {
    if (!(arrival instanceof ShutOffArrival under)) {
      throw new IOException(vm + " is not being received");
    }
    return under;
  }

  private void endArrival() {
    if (arrival instanceof ShutOffArrival under) {
      arrival = null;
      under.close();
    }
  }

  private void endStreams(long attempt) {
    if (arrival instanceof ShutOffArrival under && under.attempt == attempt) {
      endArrival();
    }
    if (departure instanceof ShutOffDeparture under && under.attempt == attempt) {
      under.close();
    }
  }

  /** A new agent first learns from this question that the log still has the attempt. */
  @Override
  public boolean owns(long attempt) throws IOException {
    return ask(
            custody -> {
              fenceAgain(custody, attempt);
              return owns(custody, attempt);
            })
        .orElse(false);
  }

  /**
   * A source stays the attempt's if its owner defines it anew, and so takes the bar away, as long
   * as its block or this agent's watch shows that it has not run.
   */
  private boolean owns(ShutOffCustody custody, long attempt) throws IOException {
    return !custody.isStarted()
        && (custody.isBarredBy(attempt)
            || custody.stage(attempt) == Stage.ORDERED
            || attachment.launchBlocks.stands(custody.domain(), attempt)
            || (departure instanceof ShutOffDeparture under
                && under.attempt == attempt
                && under.domain.uuid().equals(custody.domain().uuid())
                && !ran));
  }

  boolean neverResumed(long attempt) throws IOException {
    return ask(custody -> custody.classify() == Guest.State.RECEIVED && custody.isBarredBy(attempt))
        .orElse(false);
  }

  @Override
  public void resume(long attempt) throws IOException {
    endStreams(attempt);
    diskMoves.holds.release(vm);
    boolean defined =
        ifDefined(custody -> {
          if (custody.stage(attempt) == Stage.WHOLE) {
            landing = Landing.of(attempt, custody.domain(), custody.libvirt());
          }
          attachment.launchBlocks.lift(custody.libvirt(), vm, attempt);
          custody.lift(attempt);
        });
    if (!defined) {
      throw new IOException("this host has no definition of " + vm);
    }
  }

  @Override
  public void pause(long attempt) throws IOException {
    var _ =
        ifDefined(custody -> {
          if (!owns(custody, attempt)) {
            throw foreign();
          }
          custody.raise(new Bar(attempt, custody.stage(attempt) == Stage.ORDERED));
          fenceAgain(custody, attempt);
        });
  }

  /** A source's definition stays barred until it is settled, so that a late edit can follow. */
  @Override
  public void destroy(long attempt) throws IOException {
    endStreams(attempt);
    var _ =
        ifDefined(custody -> {
          barAgainIfBlocked(custody, attempt);
          if (custody.isStarted() || !custody.isBarredBy(attempt)) {
            throw foreign();
          } else if (custody.bar().filter(Bar::arriving).isPresent()) {
            custody.drop(attempt, attachment.keptDefinitions::keep);
          }
        });
  }

  private ForeignCopyException foreign() {
    return new ForeignCopyException("the domain %s here is not this move's copy".formatted(vm));
  }

  @Override
  public void forwardEdit(long attempt, LateEdits.Courier courier) throws IOException {
    var _ =
        ifDefined(custody -> {
          barAgainIfBlocked(custody, attempt);
          if (custody.isStarted() || !custody.isBarredBy(attempt)) {
            return;
          }
          Definition now = read(custody).definition();
          var sent = new ShutOffLabel(attempt, Stage.SENT, "", List.of()).of(now);
          if (!custody.label().equals(Optional.of(sent))) {
            courier.deliver(Json.MAPPER.writeValueAsBytes(now));
            sent.write(custody.libvirt(), custody.domain());
          }
        });
  }

  @Override
  public void takeEdit(long attempt, Definition edit) throws IOException {
    if (!(landing instanceof Landing last && last.attempt() == attempt)
        || !(reception instanceof Reception taken)) {
      throw new IOException(vm + " has not just arrived here");
    }
    try (Libvirt libvirt = attachment.connect()) {
      var check = new DefinitionCheck(vm, attachment.host(libvirt).places(), libvirt::pool);
      landing = last.edited(edit, libvirt, check, taken.fitting, taken.relocation);
      new Autostart(!edit.autostart().always(), false).turn(libvirt, last.domain(), false);
      attachment.statePlaces.syncDefinitions();
    }
  }

  @Override
  public void settle(long attempt, Ending ending) throws IOException {
    endStreams(attempt);
    if (ending != Ending.LEFT) {
      diskMoves.holds.release(vm);
    }
    try (Libvirt libvirt = attachment.connect()) {
      attachment.nvramFiles.recallDeparture(vm, attempt, attachment, libvirt);
      if (ShutOffCustody.find(libvirt, attachment.statePlaces, vm).orElse(null)
              instanceof ShutOffCustody custody
          && libvirt.isStored(custody.domain())) {
        if (ending == Ending.STAYED || ending == Ending.ARRIVED) {
          attachment.launchBlocks.lift(libvirt, vm, attempt);
          custody.keep(attempt);
        } else {
          barAgainIfBlocked(custody, attempt);
          custody.drop(attempt, attachment.keptDefinitions::keep);
        }
      }
      if (ending == Ending.STAYED
          && attachment.launchBlocks.renamed(libvirt, vm, attempt).orElse(null)
              instanceof Domain renamed) {
        new ShutOffCustody(libvirt, attachment.statePlaces, renamed).keep(attempt);
      }
      attachment.launchBlocks.lift(libvirt, vm, attempt);
      attachment.statePlaces.syncDefinitions();
      attachment.nvramFiles.settleDeparture(vm, attempt, ending == Ending.LEFT, libvirt);
    }
    if (departure instanceof ShutOffDeparture under && under.attempt == attempt) {
      departure = null;
    }
  }

  /**
   * Drops the arrival of an attempt that the log has forgotten. One that is whole may have been
   * committed, and be the guest's last copy, so it goes only if the guest runs elsewhere.
   *
   * @return false if the definition stays
   */
  boolean dropUnused(String runsElsewhereAs) throws IOException {
    return ask(
            custody -> {
              if (custody.bar().filter(Bar::arriving).orElse(null) instanceof Bar bar
                  && arrival == null) {
                if (custody.label(bar.attempt()).filter(ShutOffLabel::isIncomplete).isEmpty()
                    && !custody.domain().uuid().toString().equals(runsElsewhereAs)) {
                  return false;
                }
                custody.drop(bar.attempt(), attachment.keptDefinitions::keep);
              }
              return true;
            })
        .orElse(true);
  }
}
