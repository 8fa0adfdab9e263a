package waves.control.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import waves.control.ledger.history.Details;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.CancelledDrains;
import waves.control.ledger.rows.DrainPauses;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AskDrain;
import waves.control.proto.DrainPause;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.Findings;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.control.proto.RequestOrBuilder;
import waves.control.proto.Scope;
import waves.control.proto.SteerDrain;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Site;

/** Applies the commands that open and steer the drains of hosts. */
record DrainCommands(Ledger ledger, long epochMs) {
  private static final int MOST_OPEN = 1_000;
  private static final long SAME_START_MS = 60_000;

  Reply.Builder ask(AskDrain given) throws Refusal {
    Request known = drains().find(NamedRequests.nameOf(given));
    // Files may since have dropped or renamed what an open drain names.
    boolean repeats = known != null && isAtWork(known);
    AskDrain asked =
        known != null && repeats && namesTheSame(given, known.getSubject())
            ? given.toBuilder()
                .setName(known.getName())
                .setHall(known.getSubject().getHall())
                .build()
            : completed(given);
    if (known != null && repeats && !known.hasSubject()) {
      throw new Refusal(
          "the name \"%s\" is taken by an open request; give this drain another with --name"
              .formatted(known.getName()));
    } else if (known != null && repeats && !NamedRequests.hasHostsLeft(known)) {
      throw new Refusal(
          "drain \"%s\" has given all its hosts back, and is still putting its VMs back; to drain them again, wait for it or run `%s` first"
              .formatted(known.getName(), Shell.option("waves drain --end", known.getName())));
    } else if (known != null && repeats) {
      requireSameStart(known, asked.getStartEpochMs());
      put(repeated(known, asked.toBuilder().clearStartEpochMs().build()), "");
      Reply.Builder reply = reply(asked.getName(), "was asked for already");
      Commands.addNote(reply, known.getPaused());
      return reply;
    }
    Request.Builder drain =
        draft(asked).addAllRuns(known == null ? List.of() : known.getRunsList());
    List<String> hosts = List.copyOf(drain.getWaitingList());
    Fleet fleet = ledger.fleet();
    long nightMs =
        new MoveCommands(ledger, fleet, epochMs).isNightDue()
            ? ledger.clock().acknowledgedEpochMs()
            : 0;
    drain
        .getClockBuilder()
        .setAskedEpochMs(epochMs)
        .setWindowsFromEpochMs(nightMs != 0 ? nightMs : epochMs);
    boolean waits = asked.getStartEpochMs() > epochMs;
    if (waits) {
      drain.getClockBuilder().setStartEpochMs(asked.getStartEpochMs());
      String start = "it starts at " + Details.time(asked.getStartEpochMs());
      DrainPauses.add(drain, DrainPauses.by(DrainPause.Owner.START, start));
    }
    if (NamedRequests.isEmptyingAHall(drain.build()) && drains().wholeHalls().isEmpty()) {
      ledger.history().drainUsage().clear();
    }
    freeName(drain.getName());
    put(drain, "asked for");
    if (waits) {
      new EventEntries(ledger, epochMs)
          .ofDrain(Kind.DRAIN, asked.getName(), "", "paused: " + drain.getPaused());
    }
    if (drain.getSubject().getWholeHall()) {
      ledger.reopenSwapped(asked.getHall(), asked.getToHallsList());
    }
    List<String> halls = drains().halls(drain, fleet.host(hosts.getFirst()).hall());
    Reply.Builder reply =
        reply(asked.getName(), "sends its guests to hosts of " + String.join(" or ", halls));
    Commands.addNote(reply, drain.getPaused());
    Commands.addNote(reply, waits ? heldUntilStart(drains().get(drain.getId())) : "");
    var further = new FurtherHalls(fleet);
    if (halls.stream().allMatch(further::has)) {
      further.endFetches(fleet.withMatesOn(hosts));
      fleet.withMatesOn(hosts).stream()
          .filter(vm -> vm.due() && vm.askedHall().equals(fleet.files().toHall()))
          .filter(vm -> !vm.evacuation().hasHome() && !vm.evacuation().getFromAnyHall())
          .filter(vm -> !halls.contains(vm.host().hall()))
          .findFirst()
          .ifPresent(vm ->
              Commands.addNote(
                  reply,
                  "that takes the place of moves to %s, such as that of %s"
                      .formatted(vm.askedHall(), vm.name())));
    }
    return reply;
  }

  /** Names an open drain whose guests a scheduled one leaves no host in their hall, if any. */
  private String heldUntilStart(Request scheduled) {
    String hall = scheduled.getSubject().getHall();
    return drains().open().stream()
        .filter(other -> NamedRequests.emptiesAll(scheduled, hall) && other.getToHallsCount() == 0)
        .filter(other -> NamedRequests.mayFill(other, hall, ledger.fleet().files()))
        .findFirst()
        .map(other ->
            "no host of %s takes a guest meanwhile, so drain \"%s\" waits until then too"
                .formatted(hall, other.getName()))
        .orElse("");
  }

  /** The request for a new drain, with all its hosts waiting. It changes nothing. */
  Request.Builder draft(AskDrain asked) throws Refusal {
    requireRoomForOneMore();
    Request.Builder drain = asRequest(asked).setId(ledger.fleet().requests().lastId() + 1);
    List<String> hosts = hostsOf(drain.getSubject());
    DrainOverlap.requireRoomFor(hosts, ledger.fleet());
    fixReach(drain.addAllWaiting(hosts), ledger.fleet().files());
    SplitCheck.requireStores(ledger, drain.build(), epochMs);
    requireWayOut(drain.build(), hosts);
    return drain;
  }

  void requireRoomForOneMore() throws Refusal {
    if (drains().open().size() >= MOST_OPEN) {
      throw new Refusal("%,d drains are open; end some first".formatted(MOST_OPEN));
    }
  }

  /** Whether the request is open, and not only in case a VM that has ended is started again. */
  boolean isAtWork(Request request) {
    return NamedRequests.hasHostsLeft(request)
        || new DrainReturns(ledger, epochMs).members(request).stream().anyMatch(VmState::present);
  }

  /**
   * Lets a new request take this name. One that is still open, as for a member that may be started
   * again, goes on under another.
   */
  void freeName(String name) {
    if (drains().find(name) instanceof Request old && old.getEndedEpochMs() == 0) {
      String other = name;
      while (drains().find(other) != null) {
        other += "-" + old.getId();
      }
      drains().put(old.toBuilder().setName(other).clearRuns().build());
    }
  }

  /**
   * A repeat may name the start again, even as a delay, which has come to a slightly later time.
   */
  private void requireSameStart(Request known, long startEpochMs) throws Refusal {
    if (startEpochMs != 0
        && Math.abs(
                Math.max(startEpochMs, epochMs)
                    - Math.max(NamedRequests.beginsEpochMs(known), epochMs))
            > SAME_START_MS) {
      throw new Refusal(
          "drain %s is open, and a repeat does not change its start; start it now with `%s`, or end it and ask again"
              .formatted(known.getName(), Shell.option("waves drain --resume", known.getName())));
    }
  }

  /** Lets the drains go whose start has come, and says whether there were any. */
  boolean startScheduled() {
    List<Request> due = drains().dueToStart(epochMs);
    for (Request drain : due) {
      Request.Builder next = DrainPauses.lift(drain.toBuilder(), DrainPause.Owner.START, "");
      put(next, next.getPaused().isEmpty() ? "resumed" : "paused: " + next.getPaused());
    }
    return !due.isEmpty();
  }

  /** A restored log may lack the run of a program on a host whose turn, by it, has yet to come. */
  void pauseRollingPrograms() {
    for (Request drain : drains().open()) {
      if (drain.getRunner().isEmpty() || drain.getWaitingCount() == 0) {
        continue;
      }
      drains()
          .put(drain.toBuilder().clearUnvouched().addAllUnvouched(drain.getWaitingList()).build());
      if (drain.getPausesList().stream()
          .noneMatch(pause -> pause.getOwner() == DrainPause.Owner.OPERATOR)) {
        pause(
            drains().get(drain.getId()),
            DrainPauses.by(
                DrainPause.Owner.OPERATOR,
                "most schedulers were rebooted or restored; resume it once its program works on no"
                    + " host that is shown as waiting"));
      }
    }
  }

  private static Request.Builder asRequest(AskDrain asked) {
    return Request.newBuilder()
        .setKind(Request.Kind.DRAIN)
        .setName(asked.getName())
        .setSubject(
            Scope.newBuilder()
                .setHall(asked.getHall())
                .setWholeHall(asked.getHostsCount() + asked.getRacksCount() == 0)
                .addAllRacks(asked.getRacksList())
                .addAllHosts(asked.getHostsList()))
        .addAllToHalls(asked.getToHallsList())
        .setPriority(asked.getPriority())
        .setClock(Request.Clock.newBuilder().setWithinS(asked.getWithinS()))
        .setAtOnce(asked.getAtOnce())
        .setRunner(asked.getRunner())
        .setRedundantStorage(asked.getRedundantStorage())
        .setLeaveShutOff(asked.getLeaveShutOff())
        .setPutBack(asked.getPutBack());
  }

  /** The command that asks for this drain. */
  private static AskDrain asCommand(RequestOrBuilder drain) {
    return AskDrain.newBuilder()
        .setName(drain.getName())
        .setHall(drain.getSubject().getHall())
        .addAllRacks(drain.getSubject().getRacksList())
        .addAllHosts(drain.getSubject().getHostsList())
        .addAllToHalls(drain.getToHallsList())
        .setPriority(drain.getPriority())
        .setWithinS(drain.getClock().getWithinS())
        .setAtOnce(drain.getAtOnce())
        .setRunner(drain.getRunner())
        .setRedundantStorage(drain.getRedundantStorage())
        .setLeaveShutOff(drain.getLeaveShutOff())
        .setPutBack(drain.getPutBack())
        .build();
  }

  private static boolean namesTheSame(AskDrain given, Scope open) {
    return given.getHostsList().equals(open.getHostsList())
        && given.getRacksList().equals(open.getRacksList())
        && (given.getHall().equals(open.getHall())
            || (given.getHall().isEmpty() && given.getRacksCount() > 0));
  }

  /** Notes what loses power with the drain, so that no later files can hide it. */
  static void fixReach(Request.Builder drain, SiteIndex files) {
    drain
        .setAllAtOnce(
            drain.getAtOnce()
                >= drain.getWaitingCount() + drain.getOutCount() + drain.getBackCount())
        .addAllWithRack(NamedRequests.withRack(drain, files));
  }

  private Reply.Builder reply(String name, String what) {
    Fleet fleet = ledger.fleet();
    Request drain = requireNonNull(drains().find(name));
    long vms =
        fleet.withMatesOn(drain.getOutList()).stream()
                .filter(vm -> vm.drains().contains(drain.getId()))
                .count()
            + drain.getWaitingList().stream().mapToLong(host -> fleet.residents(host).size()).sum();
    return Reply.newBuilder().setVms((int) vms).setMessage("drain %s %s".formatted(name, what));
  }

  /** Checks the names, and fills in the drain's own and the hall of its racks. */
  AskDrain completed(AskDrain given) throws Refusal {
    Site site = ledger.fleet().site();
    Set<String> unknown = new TreeSet<>(given.getToHallsList());
    unknown.add(given.getHall());
    unknown.removeAll(Sets.union(site.halls(), Set.of("")));
    Set<String> racks = Set.copyOf(given.getRacksList());
    List<Host> inRacks =
        site.hosts().stream()
            .filter(host -> racks.contains(host.rack()))
            .filter(host -> given.getHall().isEmpty() || given.getHall().equals(host.hall()))
            .toList();
    unknown.addAll(Sets.difference(racks, inRacks.stream().map(Host::rack).collect(toSet())));
    given.getHostsList().stream()
        .filter(host -> ledger.fleet().findHost(host) == null)
        .forEach(unknown::add);
    String name = NamedRequests.nameOf(given);
    if (!unknown.isEmpty()) {
      throw new Refusal(
          "the inventory has no such host, rack or hall: " + String.join(", ", unknown));
    } else if (inRacks.stream().map(Host::hall).distinct().count() > 1) {
      throw new Refusal("those racks are in several halls; name one with --hall");
    } else if (racks.isEmpty()
        && !given.getHall().isEmpty()
        && given.getHostsList().stream()
            .anyMatch(host -> !ledger.fleet().host(host).hall().equals(given.getHall()))) {
      throw new Refusal(
          "not all those hosts are in %s; drain a hall by itself".formatted(given.getHall()));
    } else if (List.of(Goal.EVACUATION, Goal.MOVES, Goal.MOVES_BACK, Goal.REBALANCE)
        .contains(name)) {
      throw new Refusal("the name %s is taken; give another with --name".formatted(name));
    }
    String hall = inRacks.isEmpty() ? given.getHall() : inRacks.getFirst().hall();
    return given.toBuilder().setName(name).setHall(hall).build();
  }

  /** Those that it names, and then those of its racks or hall, in the order of the files. */
  private List<String> hostsOf(Scope asked) {
    Set<String> racks = Set.copyOf(asked.getRacksList());
    Stream<String> rest =
        ledger.fleet().site().hosts().stream()
            .filter(host ->
                host.hall().equals(asked.getHall())
                    && (asked.getWholeHall() || racks.contains(host.rack())))
            .map(Host::name);
    return Stream.concat(asked.getHostsList().stream(), rest)
        .filter(host -> ledger.fleet().findHost(host) != null)
        .distinct()
        .toList();
  }

  private void requireWayOut(Request drain, List<String> hosts) throws Refusal {

    Fleet fleet = ledger.fleet();
    if (hosts.isEmpty()) {
      throw new Refusal("name hosts, racks or a hall that has hosts");
    }
    boolean rolls = NamedRequests.atOnce(drain) != 0 && drain.getAtOnce() < hosts.size();
    Set<String> out = Sets.union(drains().out(), rolls ? Set.of() : Set.copyOf(hosts));
    for (String hall : hosts.stream().map(host -> fleet.host(host).hall()).distinct().toList()) {
      List<String> halls =
          drains().halls(drain, hall).stream()
              .filter(to -> !fleet.site().paths(hall, to).isEmpty())
              .toList();
      if (halls.isEmpty()) {
        throw new Refusal("the site has no path there from " + hall);
      } else if (fleet.site().hosts().stream()
          .filter(host -> halls.contains(host.hall()) && !out.contains(host.name()))
          .allMatch(fleet.scopes()::isEvacuating)) {
        throw new Refusal(
            "every host of %s is to be empty; name another hall with --to, take a few hosts at a time with --at-once, or end another of `waves drains`"
                .formatted(String.join(" and ", halls)));
      }
    }
  }

  private static Request.Builder repeated(Request known, AskDrain asked) throws Refusal {
    AskDrain was = asCommand(known);
    String runner = asked.getRunner().isEmpty() ? was.getRunner() : asked.getRunner();
    Request.Builder next =
        known.toBuilder()
            .setPriority(asked.getPriority())
            .setRedundantStorage(asked.getRedundantStorage())
            .setLeaveShutOff(asked.getLeaveShutOff())
            .setRunner(runner);
    if (!asCommand(next).equals(asked.toBuilder().setRunner(runner).build())) {
      throw new Refusal(
          "`%s` is open; repeat it as it is, end it, or give this one another --name"
              .formatted(Details.drain(was)));
    } else if (!was.getRunner().isEmpty()
        && !runner.equals(was.getRunner())
        && known.getPaused().isEmpty()) {
      throw new Refusal(
          "%s may be running a program on a host of this drain; once you know that it is not, `%s` and repeat this"
              .formatted(was.getRunner(), Shell.option("waves drain --pause", was.getName())));
    }
    return next;
  }

  /** Takes a leader's word that these hosts are empty, where their drains still have them out. */
  void noteEmptied(List<Findings.Emptied> found) {
    for (Findings.Emptied some : found) {
      for (Request drain :
          Iterables.filter(drains().open(), one -> one.getId() == some.getDrain())) {
        Set<String> hosts = new LinkedHashSet<>(some.getHostsList());
        hosts.retainAll(Set.copyOf(drain.getOutList()));
        drain.getEmptiedList().forEach(hosts::remove);
        if (!hosts.isEmpty()) {
          long atMs =
              Set.copyOf(drain.getVacantAtUpgradeList()).containsAll(hosts)
                  ? drain.getEmptiedEpochMs()
                  : epochMs;
          drains()
              .put(
                  RollingTurns.emptied(drain.toBuilder(), hosts, epochMs)
                      .addAllEmptied(hosts)
                      .setEmptiedEpochMs(atMs)
                      .build());
          if (ledger.fleet().site().stores().stream()
              .anyMatch(store -> !store.addresses().isEmpty())) {
            // No disk may now go to a store that one of those hosts serves.
            ledger.revise();
          }
        }
      }
    }
  }

  /**
   * Returns what the operator should be told, or nothing.
   *
   * @param notEmpty the hosts that the leader has not found empty, whatever the log holds
   */
  String steer(SteerDrain change, Set<String> notEmpty) throws Refusal {
    String host = change.getDone() + change.getSkip() + change.getProgramFailed().getHost();
    Request drain = lookUp(change.getName(), host);
    if (drain.getBackList().contains(host) || (drain.getEndedEpochMs() != 0 && change.getEnd())) {
      return "";
    } else if (drain.getEndedEpochMs() != 0) {
      throw new Refusal("drain %s has ended".formatted(change.getName()));
    }
    var putBacks = new PutBacks(ledger, epochMs);
    String note = "";
    if (change.getEnd() && NamedRequests.hasHostsLeft(drain)) {
      note = putBacks.enrol(drain, Iterables.concat(drain.getOutList(), drain.getWaitingList()));
    } else if (change.getEnd()) {
      List<VmState> members = new DrainReturns(ledger, epochMs).members(drain);
      members.forEach(new MovesBack(ledger)::end);
      note =
          members.isEmpty()
              ? ""
              : "this leaves %,d of its VMs where they are, such as \"%s\""
                  .formatted(members.size(), members.getFirst().name());
    } else if (change.hasDone() || change.hasSkip()) {
      requireBack(drain, host, change.hasDone());
      note = putBacks.enrol(drain, List.of(host));
    }
    Request.Builder next = drains().get(drain.getId()).toBuilder();
    if (change.getEnd()) {
      next.setGivenUp(
          drain.getGivenUp() + drain.getWaitingCount() + occupied(drain.getOutList(), notEmpty));
      giveUpVms(
          next,
          Stream.concat(
              residents(Iterables.concat(drain.getOutList(), drain.getWaitingList())),
              ledger.fleet().withMatesOn(drain.getOutList()).stream()
                  .filter(vm -> vm.drains().contains(drain.getId()))));
      put(next.clearWaiting().clearOut().clearLaterMoves().addAllBack(drain.getOutList()), "");
    } else if (change.getResume()) {
      FailedChecks.accept(ledger, drain.getId());
      if (DrainPauses.awaitsStart(drain)) {
        next.getClockBuilder().setStartEpochMs(epochMs);
      }
      put(ProgramRuns.vouchedFor(next).clearPaused().clearPauses(), "resumed");
    } else if (!change.getPause().isEmpty()) {
      pause(drain, DrainPauses.worded(change.getPause(), drain.getOutList()));
    } else if (change.hasProgramFailed()) {
      requireBack(drain, host, false);
      pause(drain, DrainPauses.after(change.getProgramFailed()));
    } else if (!change.hasDone() && !change.hasSkip()) {
      throw new Refusal(
          "the command asks for no change of drain \"%s\"; see `waves drain --help`"
              .formatted(drain.getName()));
    } else {
      DrainPauses.lift(next, DrainPause.Owner.PROGRAM, host);
      next.setGivenUp(drain.getGivenUp() + occupied(List.of(host), notEmpty));
      giveUpVms(next, residents(List.of(host)));
      put(
          next.clearOut()
              .addAllOut(Iterables.filter(drain.getOutList(), other -> !other.equals(host)))
              .addBack(host),
          "");
    }
    return note;
  }

  /** Lifts the cancel of a VM and its group against one drain, or against all if none is named. */
  void retry(VmState named, String name) throws Refusal {
    Fleet fleet = ledger.fleet();
    new DrainReturns(ledger, epochMs).requireNotCancelled(named);
    long only = name.isEmpty() ? 0 : lookUp(name, "").getId();
    for (VmState vm : fleet.withMates(List.of(named))) {
      fleet.request(
          vm.name(),
          row -> {
            if (only == 0) {
              CancelledDrains.setThrough(row, 0);
            } else {
              CancelledDrains.lift(row, only);
            }
          });
    }
    fleet.groups().followRequests(named.group());
  }

  private Stream<VmState> residents(Iterable<String> hosts) {
    Fleet fleet = ledger.fleet();
    return Streams.stream(hosts).flatMap(host -> fleet.residents(host).stream()).map(fleet::get);
  }

  private void giveUpVms(Request.Builder drain, Stream<VmState> vms) {
    for (String vm : vms.map(VmState::name).distinct().toList()) {
      Journeys.giveUp(ledger.fleet(), ledger.fleet().get(vm), drain);
    }
  }

  private int occupied(List<String> hosts, Set<String> notEmpty) {
    return (int)
        hosts.stream()
            .filter(host -> notEmpty.contains(host) || !ledger.fleet().residents(host).isEmpty())
            .count();
  }

  private void requireBack(Request drain, String host, boolean mustBeEmpty) throws Refusal {
    if (!drain.getOutList().contains(host)) {
      throw new Refusal("drain %s does not have %s out".formatted(drain.getName(), host));
    } else if (mustBeEmpty && !ledger.fleet().residents(host).isEmpty()) {
      throw new Refusal(
          "%s is not empty; to give it back all the same, run `%s`"
              .formatted(host, Shell.option("waves drain --skip", host)));
    }
  }

  Request lookUp(String name, String host) throws Refusal {
    List<Request> having = drains().havingOut(host);
    if (drains().find(name) instanceof Request named) {
      return named;
    } else if (!name.isEmpty() || host.isEmpty()) {
      throw new Refusal("there is no drain of hosts named %s; see `waves drains`".formatted(name));
    } else if (having.size() != 1) {
      throw new Refusal(
          having.isEmpty()
              ? "no drain has %s out".formatted(host)
              : "several drains have %s out; say which with --name".formatted(host));
    }
    return having.getFirst();
  }

  void pause(Request drain, DrainPause pause) {
    Request.Builder next = drain.toBuilder();
    put(DrainPauses.add(next, pause), "paused: " + pause.getReason());
    // Goals have changed, which plans and bookings must follow even if no command did it.
    ledger.revise();
  }

  /** Moves back, groups that are split and host drains go on. With no reason, it resumes. */
  void pauseEvacuation(String why) {
    ledger.fleet().pauseEvacuation(Ascii.truncate(why, DrainPauses.MOST_REASON_CHARS, "..."));
    // Goals have changed, which plans and bookings must follow even if no command did it.
    ledger.revise();
    if (why.isEmpty()) {
      FailedChecks.accept(ledger, FailedChecks.EVACUATION);
    }

    new EventEntries(ledger, epochMs)
        .ofDrain(Kind.DRAIN, Goal.EVACUATION, "", why.isEmpty() ? "resumed" : "paused: " + why);
  }

  /**
   * A drain keeps its hosts whatever rack new files put them in, and takes those that they put in
   * its racks. It waits for none that they drop, but does not count that as done. Returns what the
   * operator should be told, or nothing.
   */
  String followFiles() {
    SiteIndex files = ledger.fleet().files();
    String note = "";
    for (Request drain : Iterables.filter(drains().open(), NamedRequests::hasHostsLeft)) {
      Request.Builder next = drain.toBuilder();
      Set<String> waiting = new LinkedHashSet<>(hostsOf(drain.getSubject()));
      List<String> owed =
          Stream.concat(drain.getWaitingList().stream(), drain.getDroppedList().stream()).toList();

      owed.stream().filter(host -> files.findHost(host) != null).forEach(waiting::add);

      next.clearDropped()
          .addAllDropped(owed.stream().filter(host -> files.findHost(host) == null).toList());

      next.clearWithRack()
          .addAllWithRack(
              Stream.concat(
                      drain.getWithRackList().stream(),
                      NamedRequests.withRack(drain, files).stream())
                  .distinct()
                  .toList());
      if (next.getDroppedCount() > drain.getDroppedCount()) {
        note =
            "the files lack %s, which drain %s has yet to empty"
                .formatted(next.getDropped(0), drain.getName());
      }
      Iterables.concat(drain.getOutList(), drain.getBackList()).forEach(waiting::remove);
      put(next.clearWaiting().addAllWaiting(waiting), "");
    }
    return note;
  }

  /** Stores the drain, with as many hosts out as it may have. With none left, it ends. */
  void put(Request.Builder next, String news) {
    String name = next.getName();
    List<String> waiting = List.copyOf(next.getWaitingList());
    int free = next.getAtOnce() == 0 ? waiting.size() : next.getAtOnce() - next.getOutCount();
    // A pause keeps the next host from its turn. Where no host waits for a turn, each is out at
    // once.
    boolean rolls = free - next.getBackCount() < waiting.size() && next.getAtOnce() != 0;
    int most = next.getPaused().isEmpty() || !rolls ? Math.min(free, waiting.size()) : 0;
    Set<String> going =
        new LinkedHashSet<>(
            next.getPutBack() && rolls
                ? new PutBacks(ledger, epochMs).nextHosts(next.build())
                : waiting.subList(0, most));
    next.addAllOut(going)
        .clearWaiting()
        .addAllWaiting(Iterables.filter(waiting, host -> !going.contains(host)));
    RollingTurns.follow(next, ledger.fleet(), epochMs);
    boolean ends =
        next.getOutCount() + next.getWaitingCount() + next.getLaterMovesCount() == 0
            && !ledger.fleet().requests().hasMembers(next.getId());
    if (ends) {
      next.setGivenUp(next.getGivenUp() + next.getDroppedCount());
    }
    Request old = requireNonNullElse(drains().find(name), Request.getDefaultInstance());
    drains().put(next.setEndedEpochMs(ends ? epochMs : 0).build());
    if (old.getId() != next.getId()) {
      drains().forgetOldest();
    }
    Set<String> was = new TreeSet<>(old.getOutList());
    Set<String> now = new TreeSet<>(next.getOutList());
    boolean sameTerms =
        asCommand(old).equals(asCommand(next)) && old.getPaused().equals(next.getPaused());
    ledger.fleet().refreshOn(sameTerms ? Sets.symmetricDifference(was, now) : Sets.union(was, now));
    if ((!NamedRequests.hasHostsLeft(next) || (old.getBackCount() == 0 && next.getBackCount() > 0))
        && NamedRequests.emptiesAll(next, next.getSubject().getHall())) {
      // Its guests may now stay in that hall, or other drains' no longer follow them.
      ledger.fleet().refreshOn(drains().out());
    }
    if (!next.hasSubject() || next.getPutBack()) {
      ledger.fleet().followScopes();
    }
    var told = new EventEntries(ledger, epochMs);
    Sets.difference(was, now).forEach(host -> told.ofDrain(Kind.HOST_BACK, name, host, ""));
    if (ends || !news.isEmpty()) {
      told.ofDrain(Kind.DRAIN, name, "", ends ? "ended" : news);
    }
    Sets.difference(now, was).forEach(host -> told.ofDrain(Kind.HOST_OUT, name, host, ""));
  }

  private NamedRequests drains() {
    return ledger.fleet().hostDrains();
  }
}
