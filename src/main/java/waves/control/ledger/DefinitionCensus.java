package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.Guest;
import waves.control.proto.LeftVm;
import waves.control.proto.Listing;
import waves.control.proto.ObservedVm;
import waves.control.proto.Reconcile;
import waves.control.proto.UseMark;
import waves.site.SiteCheck;

/**
 * The part of a {@link ListingCheck} that logs what {@link ShutOffDefinitions} makes of a host's
 * definitions. The log's word then stands while the host is silent or off, under any leader.
 */
public record DefinitionCensus(Ledger ledger) {
  /** So many of a host's definitions are logged in each list. */
  static final int MOST_LOGGED = 1000;

  /** Adds the host's definitions to the record, if they differ from the ledger's. */
  void compare(String host, Listing listing, Reconcile.Builder record) {
    AgentState agent = ledger.agent(host);
    LoggedDefinitions logged = LoggedDefinitions.of(agent);
    Map<String, Guest> described = ShutOffDefinitions.described(listing.getShutOffGuestsList());
    Set<String> leftovers = new ShutOffDefinitions(ledger).leftovers(host, listing);
    List<String> names = listing.getShutOffList();
    Reconcile.ShutOff.Builder lists =
        Reconcile.ShutOff.newBuilder()
            .addAllVms(toLog(names.stream().filter(vm -> !leftovers.contains(vm))))
            .addAllLeftovers(
                toLog(names.stream().filter(vm -> isOutdated(host, described.get(vm), vm, logged))))
            .addAllStaying(Iterables.limit(staying(host, listing, leftovers), MOST_LOGGED))
            .addAllRanAsStrays(toLog(ranAsStrays(host, listing, logged, described)));
    for (String vm : Iterables.concat(lists.getVmsList(), lists.getLeftoversList())) {
      if (described.get(vm) instanceof Guest guest && guest.hasUseMark()) {
        lists.putUseMarks(vm, guest.getUseMark());
      }
    }
    Reconcile.ShutOff next = lists.build();
    if (agent.getUnwatched()
        || !lists.putAllUseMarks(marksAfter(agent, next)).build().equals(asLogged(agent))) {
      record.setShutOff(next);
    }
  }

  /** A logged mark stands while the agent gives none, so that a later one can still show a run. */
  private static Map<String, UseMark> marksAfter(AgentState agent, Reconcile.ShutOff listed) {
    Map<String, UseMark> marks = new TreeMap<>(listed.getUseMarksMap());
    for (String vm : Iterables.concat(listed.getVmsList(), listed.getLeftoversList())) {
      if (agent.getUseMarksMap().get(vm) instanceof UseMark logged) {
        marks.putIfAbsent(vm, logged);
      }
    }
    return marks;
  }

  /**
   * The record of the definitions in the last listing of a host that has fallen silent, or null if
   * the log has them. They outlast the host's power, and no later listing may come. One that has
   * yet to get its row now stays.
   */
  public @Nullable Reconcile lastWord(String host, Listing listing) {
    if (listing.getShutOffCount() == 0
        || !ledger.hasInventory()
        || !ListingCheck.isCurrent(ledger, host, listing)) {
      return null;
    }
    Set<String> rows = ledger.fleet().residents(host);
    Listing.Builder known = listing.toBuilder().clearGuests();
    listing.getGuestsList().stream()
        .filter(guest -> !guest.getShutOff() || rows.contains(guest.getVm()))
        .forEach(known::addGuests);
    Reconcile.Builder record = ListingCheck.partial(host, listing);
    compare(host, known.build(), record);
    return record.hasShutOff() ? record.build() : null;
  }

  private static Reconcile.ShutOff asLogged(AgentState agent) {
    return Reconcile.ShutOff.newBuilder()
        .addAllVms(agent.getShutOffList())
        .addAllLeftovers(agent.getLeftoversList())
        .addAllStaying(agent.getStayingList())
        .addAllRanAsStrays(agent.getRanAsStraysList())
        .putAllUseMarks(agent.getUseMarksMap())
        .build();
  }

  /**
   * The listed definitions that are neither VMs to move nor leftovers, each with its name, servers
   * and storage. One that no agent has described has only its name.
   */
  public List<Guest> staying(String host, Listing listing) {
    return staying(host, listing, new ShutOffDefinitions(ledger).leftovers(host, listing));
  }

  private List<Guest> staying(String host, Listing listing, Set<String> leftovers) {
    return Stream.concat(
            defined(host, listing, leftovers).stream(),
            new IdleServers(ledger).undefined(host, listing).stream())
        .toList();
  }

  private List<Guest> defined(String host, Listing listing, Set<String> leftovers) {
    if (listing.getShutOffCount() == 0) {
      return List.of();
    }
    Set<String> inService = listing.getGuestsList().stream().map(Guest::getVm).collect(toSet());
    Map<String, Guest> described = ShutOffDefinitions.described(listing.getShutOffGuestsList());
    Map<String, Guest> before = ShutOffDefinitions.described(ledger.agent(host).getStayingList());
    return listing.getShutOffList().stream()
        .filter(vm -> isLoggable(vm) && !leftovers.contains(vm) && !inService.contains(vm))
        .filter(vm -> !ShutOffDefinitions.isOfLiveMoveTo(ledger, host, vm))
        .map(vm ->
            described.get(vm) instanceof Guest guest
                ? StorageCensus.ofDefinition(ledger, guest, listing)
                : before.getOrDefault(vm, Guest.newBuilder().setVm(vm).build()))
        .toList();
  }

  /** Once its VM has been proved to be elsewhere, a definition is outdated until it is started. */
  private boolean isOutdated(
      String host, @Nullable Guest guest, String vm, LoggedDefinitions logged) {
    if (logged.ranAsStrays().contains(vm)) {
      return false;
    }
    if (!(ledger.fleet().find(vm) instanceof VmState known)
        || !new ShutOffDefinitions(ledger).isProved(known)) {
      return logged.outdated().contains(vm);
    } else if (known.host().name().equals(host)) {
      return false;
    }
    return logged.outdated().contains(vm)
        || (ListingCheck.isAtRest(ledger, vm, host)
            && (guest == null || Namesakes.isSame(known, guest)));
  }

  /** A name stays among them while the host runs or defines it, and the ledger has it elsewhere. */
  private Stream<String> ranAsStrays(
      String host, Listing listing, LoggedDefinitions logged, Map<String, Guest> described) {
    Set<String> residents = ledger.fleet().residents(host);
    Stream<String> running =
        listing.getGuestsList().stream()
            .filter(guest -> !residents.contains(guest.getVm()))
            .filter(guest ->
                logged.ranAsStrays().contains(guest.getVm()) || runsBesideItsRow(host, guest))
            .map(Guest::getVm);
    var definitions = new ShutOffDefinitions(ledger);
    Stream<String> defined =
        listing.getShutOffList().stream()
            .filter(vm ->
                logged.ranAsStrays().contains(vm)
                    || definitions.ranUnseenBesideItsRow(host, described.get(vm), logged));
    return Stream.concat(running, defined)
        .filter(vm -> !residents.contains(vm))
        .distinct()
        .sorted();
  }

  private boolean runsBesideItsRow(String host, Guest guest) {
    return Proofs.runs(guest)
        && ledger.fleet().find(guest.getVm()) instanceof VmState known
        && known.present()
        && !Namesakes.isOther(known, guest)
        && !ListingCheck.isStray(ledger, guest, host)
        && ledger.attempts().ofVm(guest.getVm()).stream()
            .noneMatch(attempt -> Attempts.awaits(attempt, host));
  }

  private static boolean isLoggable(String vm) {
    return vm.length() <= SiteCheck.MOST_NAME_CHARS;
  }

  private static List<String> toLog(Stream<String> vms) {
    return vms.filter(DefinitionCensus::isLoggable).limit(MOST_LOGGED).toList();
  }

  /** Applies what {@link #compare} has added. */
  void apply(String host, Reconcile.ShutOff listed, EventEntries events) {
    AgentState agent = ledger.agent(host);
    Set<String> still = Set.copyOf(listed.getVmsList());
    for (String name : agent.getShutOffList()) {
      if (!still.contains(name)) {
        clearLeft(host, name);
      }
    }
    List<LeftVm> left = new ArrayList<>();
    Set<String> started = new TreeSet<>();
    for (LeftVm one : agent.getLeftList()) {
      String vm = one.getVm();
      var use = UseSinceLogged.of(agent, vm, listed.getUseMarksMap().get(vm));
      if (!still.contains(vm)) {
        // A decision ends with its definition, unless a control plane still has the server here.
        if (new IdleServers(ledger).has(host, vm)) {
          left.add(one);
        }
      } else if (use == UseSinceLogged.STARTED) {
        started.add(vm);
      } else {
        left.add(use.upholdsLeaving(agent) ? one : one.toBuilder().setDoubted(true).build());
      }
    }
    ledger.putAgent(
        agent.toBuilder()
            .clearShutOff()
            .addAllShutOff(listed.getVmsList())
            .clearLeftovers()
            .addAllLeftovers(listed.getLeftoversList())
            .clearStaying()
            .addAllStaying(listed.getStayingList())
            .clearRanAsStrays()
            .addAllRanAsStrays(listed.getRanAsStraysList())
            .clearUseMarks()
            .putAllUseMarks(marksAfter(agent, listed))
            .clearUnwatched()
            .clearLeft()
            .addAllLeft(left)
            .build());
    for (String vm : started) {
      if (!new ShutOffVms(ledger).leftOn(host).test(vm)) {
        clearLeft(host, vm);
        events.ofLeaving(vm, host, true);
      }
    }
  }

  private void clearLeft(String host, String name) {
    if (ledger.fleet().find(name) instanceof VmState vm
        && vm.isLeft()
        && vm.host().name().equals(host)) {
      ledger.fleet().observe(name, ObservedVm.Builder::clearLeft);
    }
  }

  /** Gives the next incarnation of a host what the log knows of its definitions. */
  static void carryOver(AgentState before, AgentState.Builder next) {
    next.addAllShutOff(before.getShutOffList())
        .addAllLeftovers(before.getLeftoversList())
        .addAllStaying(before.getStayingList())
        .addAllRanAsStrays(before.getRanAsStraysList())
        .putAllUseMarks(before.getUseMarksMap())
        .addAllLeft(before.getLeftList());
  }

  /** The operator says that the VM is gone. A host that is off cannot say so of its definition. */
  void giveUp(VmState vm) {
    AgentState agent = ledger.agent(vm.host().name());
    if (agent.getOff() && agent.getShutOffList().contains(vm.name())) {
      ledger.putAgent(
          agent.toBuilder()
              .clearShutOff()
              .addAllShutOff(
                  Iterables.filter(agent.getShutOffList(), one -> !one.equals(vm.name())))
              .clearStaying()
              .addAllStaying(
                  Iterables.filter(agent.getStayingList(), one -> !one.getVm().equals(vm.name())))
              .build());
    }
  }

  /**
   * The row no longer stands for the definition on its host, which may be silent. That definition
   * goes on counting on the row's storage.
   */
  void keep(VmState vm) {
    AgentState agent = ledger.agent(vm.host().name());
    if (agent.getShutOffList().contains(vm.name())
        && agent.getStayingList().stream().noneMatch(one -> one.getVm().equals(vm.name()))) {
      List<Guest> staying =
          Stream.concat(agent.getStayingList().stream(), Stream.of(StorageCensus.ofRow(vm)))
              .sorted(Comparator.comparing(Guest::getVm))
              .toList();
      ledger.putAgent(agent.toBuilder().clearStaying().addAllStaying(staying).build());
    }
  }
}
