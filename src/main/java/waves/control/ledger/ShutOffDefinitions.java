package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.CloudVm;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.Reconcile;
import waves.site.Host;
import waves.site.SiteCheck;

/**
 * Decides what each shut-off definition on a host is. It is one of three things:
 *
 * <ul>
 *   <li>the VM itself, which is a row of the ledger and moves like any other;
 *   <li>a leftover of a VM that is on another host, which counts for nothing;
 *   <li>one that stays, because it was left on purpose, cannot be moved, or may be a leftover. It
 *       is known by its name alone, and occupies its host unless it was left.
 * </ul>
 */
public record ShutOffDefinitions(Ledger ledger) {
  /** So many of a host's shut-off VMs are logged, to be named once it is off. */
  private static final int MOST_LOGGED = 1000;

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
    Listing.Builder read = listing.toBuilder();
    for (Guest guest : listing.getShutOffGuestsList()) {
      if (!left.test(guest.getVm())
          && !isOfLiveMoveTo(host, guest.getVm())
          && doubt(host, guest.getVm(), definers) == null) {
        read.addGuests(guest.toBuilder().setState(GuestState.RUNNING));
      }
    }
    return read.build();
  }

  /**
   * A live migration stores the definition at its destination, where it may outlast the process.
   */
  private boolean isOfLiveMoveTo(String host, String vm) {
    return ledger.attempts().ofVm(vm).stream()
        .anyMatch(attempt ->
            !attempt.getShutOff()
                && attempt.getDestination().equals(host)
                && Attempts.awaits(attempt, host));
  }

  /** Why a VM that {@link #staying stays} does, with what the operator can do about it. */
  public String whyItStays(String host, String vm, Function<String, Set<String>> definers) {
    return doubt(host, vm, definers) instanceof String doubt
        ? doubt
        : "the agent of %s cannot move shut-off VMs; upgrade it, or start %s so that it moves"
            .formatted(host, vm);
  }

  /** Why the definition is not taken for a VM to move, or null if it is. */
  private @Nullable String doubt(String host, String vm, Function<String, Set<String>> definers) {
    Fleet fleet = ledger.fleet();
    VmState known = fleet.find(vm);
    CloudVm server = fleet.cloud().vm(vm);
    if (server == null
        && ((fleet.findHost(host) instanceof Host listed && listed.managed())
            || fleet.cloud().host(host) != null)) {
      return "a control plane manages %s, and does not list %s; undefine it, or start it there so that it moves"
          .formatted(host, vm);
    } else if (server != null && server.getStopped() && !server.getShutOff()) {
      return "its control plane does not migrate %s while it is suspended, shelved or soft-deleted; resume, offload or delete it there"
          .formatted(vm);
    } else if (known != null && known.host().name().equals(host) && !isUnproved(known)) {
      return null;
    } else if (server != null
        && server.getHost().equals(host)
        && (known == null || !known.present() || known.host().name().equals(host))) {
      // The control plane starts a server only on the host that its record names.
      return null;
    }
    String other =
        known != null && !known.host().name().equals(host) && !known.missing()
            ? known.host().name()
            : definers.apply(vm).stream()
                .filter(one -> !one.equals(host))
                .sorted()
                .findFirst()
                .orElse(null);
    if (other != null) {
      return "%s may be an old definition, since a VM of that name is or was on %s; undefine the wrong one, or start the right one so that it moves"
          .formatted(vm, other);
    }
    return ledger.agent(host).getLeftoversList().contains(vm)
        ? "%s may be an old definition, since a VM of that name was on another host; undefine it, or start it so that it moves"
            .formatted(vm)
        : null;
  }

  private static boolean isUnproved(VmState vm) {
    return vm.observed().getShutOff().getUnproved();
  }

  /** The host's shut-off VMs, without leftovers, by its listing or else by the log. */
  private Stream<String> defined(String host, @Nullable Listing listing) {
    if (listing == null || !listing.getAnswered()) {
      return ledger.agent(host).getShutOffList().stream().filter(vm -> !isElsewhere(host, vm));
    }
    Set<String> namesakes =
        listing.getShutOffGuestsList().stream()
            .filter(guest ->
                ledger.fleet().find(guest.getVm()) instanceof VmState known
                    && Namesakes.isOther(known, guest))
            .map(Guest::getVm)
            .collect(toSet());
    return listing.getShutOffList().stream()
        .filter(vm -> namesakes.contains(vm) || !isElsewhere(host, vm));
  }

  private boolean isElsewhere(String host, String vm) {
    return ledger.fleet().find(vm) instanceof VmState known
        && known.present()
        && !known.host().name().equals(host)
        && !isUnproved(known);
  }

  /** The host's shut-off VMs that no move will take away, by its listing or else by the log. */
  public List<String> staying(String host, @Nullable Listing listing) {
    Set<String> rows = ledger.fleet().residents(host);
    return defined(host, listing).filter(vm -> !rows.contains(vm)).toList();
  }

  /** Adds the host's names of definitions to the record, if they differ from the ledger's. */
  void compare(String host, Listing listing, Reconcile.Builder record) {
    AgentState agent = ledger.agent(host);
    List<String> vms = toLog(defined(host, listing));
    List<String> leftovers =
        toLog(listing.getShutOffList().stream().filter(vm -> isLeftover(agent, vm)));
    if (!vms.equals(agent.getShutOffList()) || !leftovers.equals(agent.getLeftoversList())) {
      record.getShutOffBuilder().addAllVms(vms).addAllLeftovers(leftovers);
    }
  }

  private boolean isLeftover(AgentState agent, String vm) {
    if (ledger.fleet().find(vm) instanceof VmState known
        && known.confirmed()
        && !isUnproved(known)) {
      return !known.host().name().equals(agent.getHost())
          && ListingCheck.isAtRest(ledger, vm, agent.getHost());
    }
    return agent.getLeftoversList().contains(vm);
  }

  private static List<String> toLog(Stream<String> vms) {
    return vms.filter(vm -> vm.length() <= SiteCheck.MOST_NAME_CHARS).limit(MOST_LOGGED).toList();
  }
}
