package waves.scheduler.view;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import waves.control.leader.LeaderView;
import waves.control.ledger.Ledger;
import waves.control.ledger.ListingCheck;
import waves.control.ledger.ShutOffDefinitions;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.scheduler.api.Status;
import waves.site.Host;

/** The facts of one layout of hosts in one term. Only those that change are read again. */
final class HostCache {
  private List<Host> hosts;
  private final Map<String, Integer> places = new HashMap<>();
  private List<HostFacts> facts = new ArrayList<>();
  private Set<String> silent = new HashSet<>();
  private final Set<String> unlisted = new TreeSet<>();

  /** The hall being emptied, on which it depends whether a silent host counts as unlisted. */
  private String hall = "";

  /**
   * Hosts that a change in the log alone could give a stray, rid of one, or cease to call off. Each
   * has the listed guests that this could be said of, and a read looks only at those again.
   */
  private final Map<String, List<Guest>> watched = new HashMap<>();

  private final Map<Integer, HostFacts> withholding = new TreeMap<>();

  /** {@code earlier} are this term's facts for the inventory before, and serve where they fit. */
  HostCache(LeaderView view, List<HostFacts> earlier) {
    hosts = view.ledger().fleet().site().hosts();
    Map<String, HostFacts> byName = Maps.uniqueIndex(earlier, known -> known.host().name());
    for (Host host : hosts) {
      places.put(host.name(), facts.size());
      facts.add(
          byName.get(host.name()) instanceof HostFacts known
                  && known.host().equals(host)
                  && !known.agent().getOff()
              ? known
              : read(view, host));
      watchIfNeeded(view, facts.getLast());
      if (!facts.getLast().connected()) {
        silent.add(host.name());
      }
    }
    noteAllUnlisted(view);
  }

  /** In the inventory's order. The list never changes. */
  List<HostFacts> facts() {
    return facts;
  }

  /** The hosts whose agent the leader does not hear. The set never changes. */
  Set<String> silent() {
    return silent;
  }

  /** The hosts on which some VM's autostart is left off, in the inventory's order. */
  List<HostFacts> withholding() {
    return List.copyOf(withholding.values());
  }

  /** The first of the hosts that the inventory lacks, and that answer or may hold a guest. */
  List<String> unlisted() {
    return unlisted.stream().limit(Status.MOST_LISTED).toList();
  }

  /** Whether it can {@link #follow} the leader to this inventory's hosts. */
  boolean fits(List<Host> listed) {
    return HostLayout.isSame(hosts, listed);
  }

  @SuppressWarnings("ReferenceEquality")
  void follow(LeaderView view) {
    Set<String> changed = view.takeChangedHosts();
    List<Host> listed = view.ledger().fleet().site().hosts();
    if (listed != hosts) {
      for (int place = 0; place < listed.size(); place++) {
        if (!listed.get(place).equals(hosts.get(place))) {
          changed.add(listed.get(place).name());
        }
      }
      hosts = listed;
    }
    if (!view.ledger().fleet().site().evacuation().from().equals(hall)) {
      noteAllUnlisted(view);
    }
    changed.forEach(host -> noteIfUnlisted(view, host));
    changed.retainAll(places.keySet());
    watched.forEach((name, suspects) -> {
      HostFacts known = facts.get(requireNonNull(places.get(name)));
      if (!changed.contains(name) && !read(view, known.host(), _ -> suspects).equals(known)) {
        changed.add(name);
      }
    });
    if (changed.isEmpty()) {
      return;
    }
    facts = new ArrayList<>(facts);
    boolean shared = true;
    for (String name : changed) {
      int place = requireNonNull(places.get(name));
      HostFacts host = read(view, hosts.get(place));
      watchIfNeeded(view, host);
      if (facts.set(place, host).connected() != host.connected()) {
        silent = shared ? new HashSet<>(silent) : silent;
        shared = false;
        if (host.connected()) {
          silent.remove(name);
        } else {
          silent.add(name);
        }
      }
    }
  }

  private void noteAllUnlisted(LeaderView view) {
    hall = view.ledger().fleet().site().evacuation().from();
    view.ledger().agents().forEach(agent -> noteIfUnlisted(view, agent.getHost()));
  }

  private void noteIfUnlisted(LeaderView view, String host) {
    AgentState agent = view.ledger().agent(host);
    boolean mayHoldGuestInHall =
        agent.getOccupiedOutsider()
            || (agent.getIncarnation() > 0 && view.ledger().fleet().mayStandInHall(agent));
    if (!places.containsKey(host)
        && (view.reachable(host) || (!agent.getOff() && mayHoldGuestInHall))) {
      unlisted.add(host);
    } else {
      unlisted.remove(host);
    }
  }

  private static HostFacts read(LeaderView view, Host host) {
    return read(view, host, Listing::getGuestsList);
  }

  /** {@code suspects} gives the guests among which strays are looked for. */
  private static HostFacts read(
      LeaderView view, Host host, Function<Listing, List<Guest>> suspects) {
    String name = host.name();
    Ledger ledger = view.ledger();
    Listing listing = view.listing(name);
    List<Status.Stray> strays = List.of();
    Set<String> found = Set.of();
    if (listing != null && view.reachable(name)) {
      List<Guest> unexplained = ListingCheck.unexplained(ledger, name, suspects.apply(listing));
      found =
          ListingCheck.newcomers(ledger, name, unexplained).stream()
              .map(Guest::getVm)
              .collect(toSet());
      strays = strays(ledger, name, unexplained, found);
    }
    return new HostFacts(
        host,
        ledger.agent(name),
        view.reachable(name),
        view.awaits(name),
        listing,
        strays,
        found.size(),
        new ShutOffDefinitions(ledger).staying(name, listing));
  }

  private void watchIfNeeded(LeaderView view, HostFacts host) {
    Listing listing = host.listing();
    withholding.compute(
        requireNonNull(places.get(host.host().name())),
        (_, _) -> listing != null && listing.getWithheldCount() > 0 ? host : null);
    Set<String> residents = view.ledger().fleet().residents(host.host().name());
    List<Guest> suspects =
        (listing == null ? List.<Guest>of() : listing.getGuestsList())
            .stream()
                .filter(guest -> mayBeLeftOver(guest) || !residents.contains(guest.getVm()))
                .toList();
    if (host.agent().getOff() || !suspects.isEmpty()) {
      watched.put(host.host().name(), suspects);
    } else {
      watched.remove(host.host().name());
    }
  }

  private static boolean mayBeLeftOver(Guest guest) {
    return guest.getState() == GuestState.PAUSED || guest.getState() == GuestState.UNKNOWN;
  }

  private static List<Status.Stray> strays(
      Ledger ledger, String host, List<Guest> unexplained, Set<String> found) {
    return unexplained.stream()
        .filter(guest -> !found.contains(guest.getVm()))
        .map(guest -> new Status.Stray(guest.getVm(), host, whyStray(ledger, guest)))
        .toList();
  }

  private static String whyStray(Ledger ledger, Guest guest) {
    VmState known = ledger.fleet().find(guest.getVm());
    String record =
        known == null
            ? "it is in no inventory"
            : known.present() ? "the log has it on " + known.host().name() : "the log has it gone";
    return record
        + ", and "
        + switch (guest.getState()) {
          case RUNNING -> "it runs here";
          case PAUSED -> "it is stopped here";
          case INCOMING -> "part of it has arrived here";
          default -> guest.getObstacle();
        }
        + (guest.getState() == GuestState.PAUSED && known != null && !known.present()
            ? ". This may be its only copy, so ask its owner before you end it. It is taken in once"
                + " it runs"
            : "");
  }
}
