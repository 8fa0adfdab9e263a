package waves.control.ledger;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.CloudVm;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.OpenFile;
import waves.site.Host;

/**
 * Decides what each shut-off definition on a host is. It is one of three things:
 *
 * <ul>
 *   <li>the VM itself, which is a row of the ledger and moves like any other;
 *   <li>a {@linkplain #isLeftover proved leftover} of a VM that is on another host, which counts
 *       for nothing;
 *   <li>one that stays, as every other does. It occupies its host and its storage unless it was
 *       {@linkplain ShutOffVms left on purpose}.
 * </ul>
 */
public record ShutOffDefinitions(Ledger ledger) {
  /**
   * The listing as the leader reads it, with each definition that is its VM among the guests, as
   * {@code RUNNING}.
   *
   * @param definers the hosts that have a shut-off definition of a name
   */
  public Listing asInService(String host, Listing listing, Function<String, Set<String>> definers) {
    if (listing.getShutOffGuestsCount() == 0 || !ledger.hasInventory()) {
      return listing;
    }
    Predicate<String> left = new ShutOffVms(ledger).leftOn(host);
    Set<String> leftovers = leftovers(host, listing);
    Listing.Builder read = listing.toBuilder();
    for (Guest guest : listing.getShutOffGuestsList()) {
      String vm = guest.getVm();
      if (leftovers.contains(vm) || left.test(vm) || isOfLiveMoveTo(ledger, host, vm)) {
        continue;
      }
      String doubt = doubt(host, vm, definers);
      if (doubt == null) {
        read.addGuests(guest.toBuilder().setState(GuestState.RUNNING));
      } else if (holdsAGroup(host, vm)) {
        read.addGuests(guest.toBuilder().setState(GuestState.RUNNING).setObstacle(doubt));
      }
    }
    return read.build();
  }

  /**
   * A member of a declared group keeps its row while its definition is in doubt, and is blocked.
   * Without the row its group would cross, and it could later be started in the other hall.
   */
  private boolean holdsAGroup(String host, String vm) {
    Fleet fleet = ledger.fleet();
    return fleet.residents(host).contains(vm)
        && !fleet.get(vm).group().isEmpty()
        && !fleet.host(host).managed()
        && fleet.cloud().host(host) == null;
  }

  /**
   * The host's shut-off VMs that no move will take away, by its listing or else by the log. They
   * include the {@linkplain IdleServers servers} of which only a control plane knows.
   */
  public List<String> staying(String host, @Nullable Listing listing) {
    Listing known =
        listing != null && listing.getAnswered()
            ? listing
            : Listing.newBuilder().addAllShutOff(ledger.agent(host).getShutOffList()).build();
    Set<String> rows = ledger.fleet().residents(host);
    Set<String> leftovers = leftovers(host, known);
    return Stream.concat(known.getShutOffList().stream(), new IdleServers(ledger).on(host).stream())
        .distinct()
        .filter(vm -> !rows.contains(vm) && !leftovers.contains(vm))
        .toList();
  }

  /**
   * The names of the listed definitions that are proved to be leftovers. One that is only named, by
   * an agent that describes the others, may have changed since it was logged.
   */
  public Set<String> leftovers(String host, Listing listing) {
    if (listing.getShutOffCount() == 0 || !ledger.hasInventory()) {
      return Set.of();
    }
    LoggedDefinitions logged = LoggedDefinitions.of(ledger.agent(host));
    Map<String, Guest> described = described(listing.getShutOffGuestsList());
    return listing.getShutOffList().stream()
        .filter(
            vm -> described.containsKey(vm) || !listing.getTakesShutOff() || isSentAway(host, vm))
        .filter(vm -> isLeftover(host, vm, described.get(vm), logged))
        .collect(toSet());
  }

  /** These definitions by their names. */
  public static Map<String, Guest> described(List<Guest> guests) {
    return guests.stream().collect(toMap(Guest::getVm, guest -> guest, (first, _) -> first));
  }

  /**
   * Whether the definition is proved to hold nothing that is newer than its VM on another host.
   * Nothing else may call a definition a leftover.
   *
   * @param guest null if only the name is known, from the log or from an older agent
   */
  private boolean isLeftover(
      String host, String name, @Nullable Guest guest, LoggedDefinitions logged) {
    if (!(ledger.fleet().find(name) instanceof VmState vm) || vm.host().name().equals(host)) {
      return false;
    } else if (isSentAway(host, name)) {
      return true;
    } else if (!isProved(vm)
        || !isOnItsHost(vm)
        || logged.ranAsStrays().contains(name)
        || cloudPutsOn(host, name)) {
      return false;
    } else if (guest == null) {
      return logged.explains(name);
    }
    // Data of its own is older only if the VM has run, or left, while this definition lay idle.
    return Namesakes.isSame(vm, guest)
        && !guest.getSaved()
        && !ranUnseenBesideItsRow(host, guest, logged)
        && (isSeenToRun(vm)
            || (logged.explains(name)
                && UseSinceLogged.of(ledger.agent(host), guest) == UseSinceLogged.IDLE)
            || !hasDataOfItsOwn(guest, vm));
  }

  /**
   * Whether the definition has data of its own, and may have been started after its VM last was,
   * though the ledger has that VM on another host.
   */
  boolean ranUnseenBesideItsRow(String host, @Nullable Guest guest, LoggedDefinitions logged) {
    return guest != null
        && guest.getUseMark().getLastStart() != 0
        && ledger.fleet().find(guest.getVm()) instanceof VmState vm
        && !vm.host().name().equals(host)
        && switch (UseSinceLogged.of(ledger.agent(host), guest)) {
          case STARTED -> true;
          // It is new to the log, so nothing says when its start was.
          case UNTOLD ->
              !logged.explains(vm.name()) && isProved(vm) && isOnItsHost(vm) && !isSeenToRun(vm);
          case IDLE, PERHAPS_USED -> false;
        }
        && !Namesakes.isOther(vm, guest)
        && hasDataOfItsOwn(guest, vm)
        && ledger.attempts().ofVm(vm.name()).stream()
            .noneMatch(attempt -> Attempts.awaits(attempt, host));
  }

  /** The row of a host that is silent, or has just restarted, says only that the VM used to run. */
  private boolean isSeenToRun(VmState vm) {
    return !vm.shutOff() && !vm.unwatched() && !ledger.agent(vm.host().name()).getUnwatched();
  }

  /** Whether the VM is known to be on the host that its row names. */
  boolean isProved(VmState vm) {
    return new Proofs(ledger).hasProof(vm)
        || (vm.confirmed() && cloudPutsOn(vm.host().name(), vm.name()));
  }

  /** A control plane starts a server only on the host that its record names. */
  private boolean cloudPutsOn(String host, String vm) {
    return ledger.fleet().cloud().vm(vm) instanceof CloudVm server && server.getHost().equals(host);
  }

  private boolean isOnItsHost(VmState vm) {
    return vm.present() || new ShutOffVms(ledger).isLeft(vm);
  }

  /** Whether a move has committed the VM to another host, and this one has yet to drop its copy. */
  private boolean isSentAway(String host, String vm) {
    return ledger.attempts().ofVm(vm).stream()
        .anyMatch(attempt ->
            attempt.getSource().equals(host)
                && attempt.getDestination().equals(ledger.fleet().get(vm).host().name())
                && !attempt.getDoubted()
                && Attempts.awaits(attempt, host));
  }

  /** The log has no key of a file that is local to a host, so such a file is never the VM's. */
  private static boolean hasDataOfItsOwn(Guest guest, VmState vm) {
    Set<Long> shared =
        vm.observed().getStorage().getFilesList().stream()
            .filter(file -> !file.getStore().isEmpty() || file.getTrace() == OpenFile.Trace.TRACED)
            .map(OpenFile::getKey)
            .collect(toSet());
    return guest.getStateBytes() > 0
        || guest.getDisksUnknown()
        || guest.getDiskServersUnknown()
        || guest.getDisksList().stream().anyMatch(disk -> disk.getStore().isEmpty())
        || guest.getStorage().getFilesList().stream()
            .anyMatch(file -> file.getKey() == 0 || !shared.contains(file.getKey()));
  }

  /**
   * A live migration stores the definition at its destination, where it may outlast the process.
   */
  static boolean isOfLiveMoveTo(Ledger ledger, String host, String vm) {
    return ledger.attempts().ofVm(vm).stream()
        .anyMatch(attempt ->
            !attempt.getShutOff()
                && attempt.getDestination().equals(host)
                && Attempts.awaits(attempt, host));
  }

  /** Why a VM that {@link #staying stays} does, with what the operator can do about it. */
  public String whyItStays(
      String host, String vm, @Nullable Listing listing, Function<String, Set<String>> definers) {
    Guest guest = listing == null ? null : described(listing.getShutOffGuestsList()).get(vm);
    if (guest != null
        && ledger.fleet().find(vm) instanceof VmState known
        && !known.host().name().equals(host)
        && Namesakes.isOther(known, guest)) {
      return "another VM named %s, with a different UUID, is or was on %s; rename one of them"
          .formatted(vm, known.host().name());
    } else if (new IdleServers(ledger).has(host, vm)
        && !(listing == null ? ledger.agent(host).getShutOffList() : listing.getShutOffList())
            .contains(vm)) {
      return "its control plane has %s on %s, where it has no definition, as after a failed start; start, hard-reboot or delete it there"
          .formatted(vm, host);
    } else if (ledger.fleet().find(vm) instanceof VmState known
        && known.present()
        && !known.host().name().equals(host)
        && (ledger.agent(host).getRanAsStraysList().contains(vm)
            || ranUnseenBesideItsRow(host, guest, LoggedDefinitions.of(ledger.agent(host))))) {
      return "%s has run both here and on %s, so either may have its newest data; undefine the wrong one"
          .formatted(vm, known.host().name());
    } else if (doubt(host, vm, definers) instanceof String doubt) {
      return doubt;
    }
    return listing == null
        ? "%s last listed %s as shut off, and does not answer now".formatted(host, vm)
        : "the agent of %s cannot move shut-off VMs; upgrade it, or start %s so that it moves"
            .formatted(host, vm);
  }

  /** Why the definition is not taken for a VM to move, or null if it is. */
  private @Nullable String doubt(String host, String vm, Function<String, Set<String>> definers) {
    Fleet fleet = ledger.fleet();
    VmState known = fleet.find(vm);
    CloudVm server = fleet.cloud().vm(vm);
    boolean here = known != null && known.host().name().equals(host);
    if (server == null
        && ((fleet.findHost(host) instanceof Host listed && listed.managed())
            || fleet.cloud().host(host) != null)) {
      return "a control plane manages %s, and does not list %s; undefine it, or start it there so that it moves"
          .formatted(host, vm);
    } else if (server != null && server.getStopped() && !server.getShutOff()) {
      return "its control plane does not migrate %s while it is suspended, shelved or soft-deleted; resume, offload or delete it there"
          .formatted(vm);
    } else if (cloudPutsOn(host, vm) && (known == null || !known.present() || here)) {
      return null;
    }
    boolean provedHere = known != null && here && isProved(known);
    // One that has run beside the VM yields only to a definition that still exists.
    boolean outlived =
        known != null && !known.present() && ledger.agent(host).getRanAsStraysList().contains(vm);
    String other =
        known != null && !here && !outlived && claimsItsHost(known)
            ? known.host().name()
            : definers.apply(vm).stream()
                .filter(one -> !one.equals(host))
                .filter(one -> !provedHere || ledger.agent(one).getRanAsStraysList().contains(vm))
                .sorted()
                .findFirst()
                .orElse(null);
    if (other != null) {
      return "%s may be an old definition, since a VM of that name is or was on %s; undefine the wrong one, or start the right one so that it moves"
          .formatted(vm, other);
    }
    return !provedHere && ledger.agent(host).getLeftoversList().contains(vm)
        ? "%s may be an old definition, since a VM of that name was on another host; undefine it, or start it so that it moves"
            .formatted(vm)
        : null;
  }

  /**
   * Whether the row speaks against a definition on any other host. It does not once its own host
   * has been found to lack a VM that only files, a definition or a backup put there.
   */
  private boolean claimsItsHost(VmState vm) {
    boolean wasWrong =
        !vm.present() && !vm.stranded() && (vm.shutOff() || !vm.seen()) && !isProved(vm);
    return !vm.missing() && !wasWrong;
  }
}
