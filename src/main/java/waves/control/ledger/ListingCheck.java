package waves.control.ledger;

import static com.google.common.math.LongMath.saturatedAdd;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Abort;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.ObservedVm;
import waves.control.proto.ProgramResult;
import waves.control.proto.Reconcile;
import waves.site.SiteCheck;
import waves.site.Vm;

/** Compares a hypervisor's listing with the ledger, where no move can explain a difference. */
public final class ListingCheck {
  private static final int MOST_FAILURE_CHARS = 600;
  private static final double MOST_SIZE_RATIO = 1.01;

  private ListingCheck() {}

  /** The record that would bring the ledger into line, or null if none is needed or safe. */
  public static @Nullable Reconcile compare(Ledger ledger, String host, Listing listing) {
    if (!isCurrent(ledger, host, listing)) {
      return null;
    }
    Reconcile.Builder record =
        Reconcile.newBuilder()
            .setHost(host)
            .setIncarnation(listing.getIncarnation())
            .setFinished(listing.getFinished());
    Reconcile noNews = record.build();
    boolean outsider = ledger.fleet().findHost(host) == null;
    boolean occupied = outsider && holdsGuest(listing);
    if (occupied != ledger.agent(host).getOccupiedOutsider()) {
      record.setOccupiedOutsider(occupied);
    }
    new DefinitionCensus(ledger).compare(host, listing, record);
    new ForgottenAttempts(ledger).compare(host, listing, record);
    StorageCensus.compareForwards(ledger, host, listing, record);
    StorageCensus.compareAddresses(ledger, host, listing, record);
    if (outsider) {
      StorageCensus.compareStrays(ledger, host, listing, record);
      return record.build().equals(noNews) ? null : record.build();
    }
    Set<String> held = new HashSet<>();
    for (Guest guest : listing.getGuestsList()) {
      if (guest.getState() != GuestState.ABSENT) {
        held.add(guest.getVm());
      }
    }
    for (String vm : ledger.fleet().residents(host)) {
      boolean listed = held.contains(vm);
      VmState known = ledger.fleet().get(vm);
      if (listed && (!known.confirmed() || known.unwatched() || runsAgain(known, listing))) {
        record.addSeen(vm);
      } else if (!listed && isAtRest(ledger, vm, host)) {
        record.addGone(vm);
      }
    }
    for (Guest guest : newcomers(ledger, host, listing.getGuestsList())) {
      record.addFound(
          guest.toBuilder()
              .clearObstacle()
              .clearAddresses()
              .clearDiskServers()
              .clearStorage()
              .mergeFrom(StorageCensus.merged(ledger, guest, listing)));
    }
    StorageCensus.compareGuests(ledger, host, listing, record);
    StorageCensus.compareStrays(ledger, host, listing, record);
    DiskCensus.compare(ledger, host, listing, record);
    Powers.compare(ledger, host, listing, record);
    Namesakes.compare(ledger.fleet(), host, listing, record);
    new Proofs(ledger).compare(host, listing, record);
    long excessBytes = excessBytes(ledger, host, listing, record.getFoundList());
    if (excessBytes != ledger.excessBytes().getOrDefault(host, 0L)) {
      record.setExcessBytes(excessBytes);
    }
    for (ProgramResult result : listing.getProgramsList()) {
      if (isNews(ledger.fleet(), host, result)) {
        record.addPrograms(result.toBuilder().setFailure(failure(result)));
      }
    }
    return record.build().equals(noNews) ? null : record.build();
  }

  /** Those of a current listing's guests that the ledger is to take in as VMs of this host. */
  public static List<Guest> newcomers(Ledger ledger, String host, List<Guest> guests) {
    Set<String> residents = ledger.fleet().residents(host);
    List<Guest> found = new ArrayList<>(0);
    for (Guest guest : guests) {
      if (!residents.contains(guest.getVm())
          && isStray(ledger, guest, host)
          && hasRoom(ledger.fleet(), guest, found.size())) {
        found.add(guest);
      }
    }
    return found;
  }

  /**
   * The record of the guests whose disks or power have changed, by a listing that moves have
   * overtaken, or null. A busy host has no other, and their moves would fail until it is logged.
   */
  public static @Nullable Reconcile changedDisks(Ledger ledger, String host, Listing listing) {
    if (isCurrent(ledger, host, listing)
        || ledger.fleet().findHost(host) == null
        || listing.getIncarnation() != ledger.agent(host).getIncarnation()) {
      return null;
    }
    Reconcile.Builder record = partial(host, listing);
    DiskCensus.compareGuests(ledger, host, listing, record);
    StorageCensus.compareGuests(ledger, host, listing, record);
    Powers.compare(ledger, host, listing, record);
    return record.getImagesCount() + record.getDisksCount() + record.getPowersCount() > 0
        ? record.build()
        : null;
  }

  /** No count of attempts is negative, so this record never passes for a whole listing's. */
  static Reconcile.Builder partial(String host, Listing listing) {
    return Reconcile.newBuilder()
        .setHost(host)
        .setIncarnation(listing.getIncarnation())
        .setFinished(-1);
  }

  private static boolean runsAgain(VmState vm, Listing listing) {
    return vm.observed().getFoundStopped()
        && listing.getGuestsList().stream()
            .anyMatch(one -> one.getVm().equals(vm.name()) && one.getState() == GuestState.RUNNING);
  }

  public static boolean holdsGuest(Listing listing) {
    return listing.getGuestsList().stream().anyMatch(one -> one.getState() != GuestState.ABSENT);
  }

  /** The memory of the host's guests that the ledger will not count there, once it has these. */
  private static long excessBytes(Ledger ledger, String host, Listing listing, List<Guest> found) {
    Set<String> coming = found.stream().map(Guest::getVm).collect(toSet());
    long bytes = 0;
    for (Guest guest : listing.getGuestsList()) {
      VmState known = ledger.fleet().find(guest.getVm());
      if (guest.getState() == GuestState.ABSENT || guest.getShutOff()) {
        continue;
      } else if (coming.contains(guest.getVm())
          || ledger.fleet().residents(host).contains(guest.getVm())) {
        if (known != null && isLarger(guest, known.listed())) {
          bytes = saturatedAdd(bytes, guest.getMemoryBytes() - known.listed().memoryBytes());
        }
      } else if (ledger.attempts().ofVm(guest.getVm()).stream()
          .noneMatch(one -> Attempts.awaits(one, host))) {
        bytes = saturatedAdd(bytes, Math.max(0, guest.getMemoryBytes()));
      }
    }
    return bytes;
  }

  /** Whether the guest has more memory than its row, which may be rounded. */
  public static boolean isLarger(Guest guest, Vm listed) {
    return isLarger(guest.getMemoryBytes(), listed);
  }

  /** The same for a guest of this size. */
  public static boolean isLarger(long memoryBytes, Vm listed) {
    return (double) memoryBytes > MOST_SIZE_RATIO * (double) listed.memoryBytes();
  }

  /**
   * Found guests keep the ledger within the bound that an inventory was measured against the heap
   * for. One that is left out is still listed, as a stray.
   */
  static boolean hasRoom(Fleet fleet, Guest guest, int foundAlready) {
    return fleet.find(guest.getVm()) != null
        || (guest.getVm().length() <= SiteCheck.MOST_NAME_CHARS
            && fleet.all().size() + foundAlready
                < Math.min(
                    SiteCheck.MOST_VMS,
                    2 * Math.max(fleet.site().vms().size(), fleet.cloud().vms().size())
                        + LeftOut.SPARE_VMS));
  }

  /**
   * The abort of the moves whose guests their source no longer has, and of those of a definition
   * whose guest runs on this host, or null. Such a move would hide its VM from every listing.
   */
  public static @Nullable Abort orphans(Ledger ledger, String host, Listing listing) {
    Abort.Builder abort = Abort.newBuilder().setReason(host + " no longer has the guest");
    for (Attempt attempt : ledger.attempts().awaiting(host)) {
      if (AttemptEntries.undecided(attempt)
          && attempt.getSource().equals(host)
          && listing.getGuestsList().stream()
              .noneMatch(guest -> guest.getVm().equals(attempt.getVm()))) {
        abort.addAttemptsBuilder().setAttempt(attempt.getId()).setThrottleSoFar(true);
      }
    }
    for (Guest guest : listing.getGuestsList()) {
      if (guest.getState() == GuestState.RUNNING && !guest.getShutOff()) {
        for (Attempt attempt : ledger.attempts().ofVm(guest.getVm())) {
          if (attempt.getShutOff()
              && AttemptEntries.undecided(attempt)
              && !attempt.getSource().equals(host)) {
            abort.setReason("a guest of its name runs on " + host);
            abort.addAttemptsBuilder().setAttempt(attempt.getId()).setThrottleSoFar(true);
          }
        }
      }
    }
    return abort.getAttemptsCount() > 0 && isCurrent(ledger, host, listing) ? abort.build() : null;
  }

  /** Whether the result is of a run that the host owes, and differs from the last. */
  static boolean isNews(Fleet fleet, String host, ProgramResult result) {
    if (!fleet.residents(host).contains(result.getVm())) {
      return false;
    }
    ObservedVm state = fleet.get(result.getVm()).observed();
    return state.getProgramOwed()
        && (result.getFailure().isEmpty() || !failure(result).equals(state.getProgramFailure()));
  }

  static String failure(ProgramResult result) {
    return Ascii.truncate(result.getFailure(), MOST_FAILURE_CHARS, "...");
  }

  /** Whether the listing was made after every move that the ledger has the host through with. */
  public static boolean isCurrent(Ledger ledger, String host, Listing listing) {
    return listing.getAnswered()
        && isCurrent(ledger, host, listing.getIncarnation(), listing.getFinished());
  }

  static boolean isCurrent(Ledger ledger, String host, long incarnation, long finished) {
    AgentState agent = ledger.agent(host);
    return agent.getIncarnation() == incarnation && agent.getSettled() == finished;
  }

  /** Whether no attempt could still change what this host holds of the VM. */
  static boolean isAtRest(Ledger ledger, String vm, String host) {
    List<Attempt> open = ledger.attempts().ofVm(vm);
    return open.isEmpty()
        || open.stream().noneMatch(one -> Attempts.isLive(one) || Attempts.awaits(one, host));
  }

  /** The listed guests that the ledger neither has on the host nor has a move of there. */
  public static List<Guest> unexplained(Ledger ledger, String host, Listing listing) {
    return unexplained(ledger, host, listing.getGuestsList());
  }

  /** The same, among these of the host's guests. */
  public static List<Guest> unexplained(Ledger ledger, String host, List<Guest> guests) {
    Set<String> residents = ledger.fleet().residents(host);
    return guests.stream()
        .filter(guest -> guest.getState() != GuestState.ABSENT)
        .filter(guest -> !residents.contains(guest.getVm()))
        .filter(guest -> isAtRest(ledger, guest.getVm(), host))
        .toList();
  }

  /**
   * Whether the guest should be taken for a VM that the ledger has nowhere. One that is not seen to
   * run could be a leftover copy, so it is taken only for a VM that was last on the same host, or
   * that a lost part of the log may have moved. A running guest of its name then takes its place.
   */
  static boolean isStray(Ledger ledger, Guest guest, String host) {
    VmState known = ledger.fleet().find(guest.getVm());
    boolean back =
        known != null
            && known.host().name().equals(host)
            && (guest.getState() == GuestState.PAUSED || guest.getState() == GuestState.UNKNOWN);
    boolean runs = guest.getState() == GuestState.RUNNING;
    boolean movedUnlogged =
        known != null
            && !known.present()
            && guest.getState() == GuestState.PAUSED
            && ledger.era().getNumber() != 0
            && known.observed().getPresence() != ObservedVm.Presence.GONE;
    return (runs || back || movedUnlogged)
        && (known == null || !known.present() || (runs && yieldsTo(known, guest)))
        && isAtRest(ledger, guest.getVm(), host);
  }

  /** What the ledger has of a VM that does not run may be only what a running one left behind. */
  private static boolean yieldsTo(VmState known, Guest guest) {
    return !guest.getShutOff() && (known.observed().getFoundStopped() || known.shutOff());
  }
}
