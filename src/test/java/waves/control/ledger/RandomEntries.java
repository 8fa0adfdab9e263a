package waves.control.ledger;

import static waves.control.ledger.LedgerFixture.GIB;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Cost;
import waves.control.proto.Entry;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Inventory;
import waves.planner.work.Goal;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

/**
 * Draws entries of every kind in any order, as no sane leader would. Most fit the ledger's state,
 * so that moves get far, and the rest are stale or wrong.
 */
public final class RandomEntries {
  static final List<String> HOSTS = List.of("a1", "a2", "a3", "b1", "b2", "b3", "c1");
  static final List<String> VMS = IntStream.range(0, 6).mapToObj(i -> "vm" + i).toList();
  private static final List<String> GROUPS = List.of("", "", "", "db", "db", "web");

  private final SplittableRandom random;
  private final Ledger ledger;

  private long epochMs = 1_000_000;
  private int commands;
  private boolean drains;
  private boolean shutOff;
  private boolean landings;
  private boolean targets;
  private @Nullable RandomDisksAndClouds more;

  /** It settles nothing, so its attempts stay while all else goes on. */
  private String silent = "";

  public RandomEntries(long seed, Ledger ledger) {
    random = new SplittableRandom(seed);
    this.ledger = ledger;
  }

  /** From now on it draws drains of hosts too, and evacuations into two halls. */
  RandomEntries withDrains() {
    drains = true;
    return this;
  }

  /** The same, and stores, windows, seeds, cloud rows, bookings, eras and failed checks. */
  public RandomEntries withEverything() {
    more = new RandomDisksAndClouds(this, ledger);
    return withDrains();
  }

  /** The same, and half of the entries take a move a step further, as a sane leader's would. */
  RandomEntries withLandings() {
    landings = true;
    return withEverything();
  }

  /** The same, and VMs that are shut off, started and left on their hosts. */
  RandomEntries withShutOffVms() {
    shutOff = true;
    return withLandings();
  }

  /**
   * As {@link #withLandings}, and moves to targets, rebalances and drains that put their VMs back.
   */
  RandomEntries withTargets() {
    targets = true;
    return withLandings();
  }

  private void target(Command.Builder command) {
    String host = any(HOSTS);
    if (oneIn(5)) {
      for (String vm : VMS) {
        if (ledger.fleet().find(vm) instanceof VmState known && oneIn(2)) {
          command
              .getRebalanceBuilder()
              .addMovesBuilder()
              .setVm(vm)
              .setFromHost(known.host().name())
              .setToHost(any(HOSTS))
              .setStage(random.nextInt(3));
        }
      }
      command.getRebalanceBuilder();
    } else if (oneIn(2)) {
      drain(command);
    } else {
      String hall = host.substring(0, 1);
      command
          .getMoveBuilder()
          .addVms(any(VMS))
          .addVms(any(VMS))
          .setFirst(oneIn(4))
          .setTo(any(List.of(host, host, hall, hall + "/rack0")));
    }
  }

  private void advance(Entry.Builder entry) {
    List<Attempt> open = List.copyOf(ledger.attempts().all());
    if (open.isEmpty() || oneIn(4)) {
      if (oneIn(3)
          && ledger.agents().stream().filter(agent -> !agent.getOff()).count() < HOSTS.size()) {
        join(entry);
      } else {
        admit(entry);
      }
      return;
    }
    Attempt attempt = any(open);
    if (AttemptEntries.undecided(attempt)) {
      String group = ledger.fleet().get(attempt.getVm()).group();
      ledger.attempts().undecided().stream()
          .filter(one ->
              one.equals(attempt)
                  || (!attempt.getStaged() && ledger.fleet().members(group).contains(one.getVm())))
          .forEach(one -> entry.getCommitBuilder().addAttempts(cost(one)));
    } else {
      String host =
          attempt.getDestinationSettled() ? attempt.getSource() : attempt.getDestination();
      entry
          .getSettleBuilder()
          .setHost(host)
          .setIncarnation(incarnation(host))
          .addAttempts(cost(attempt));
    }
  }

  public Entry next() {
    epochMs += oneIn(40) ? 1_000_000 : 1_000;
    silent = oneIn(ledger.attempts().awaiting(silent).isEmpty() ? 10 : 100) ? any(HOSTS) : silent;
    Entry.Builder entry = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setEpochMs(epochMs);
    if (more != null && landings && ledger.hasInventory() && oneIn(2)) {
      advance(entry);
      more.widen(entry);
      return entry.build();
    } else if (more != null && ledger.hasInventory() && oneIn(3)) {
      more.draw(entry);
      return entry.build();
    }
    List<Attempt> open = List.copyOf(ledger.attempts().all());
    int kind = ledger.hasInventory() ? random.nextInt(open.isEmpty() ? 12 : 24) : 0;
    switch (kind) {
      case 0, 1, 2, 3, 4 -> command(entry);
      case 5, 6 -> join(entry);
      case 7 -> reconcile(entry);
      case 8, 9, 10 -> admit(entry);
      case 11 -> {
        if (oneIn(2)) {
          findings(entry);
        } else if (oneIn(2)) {
          String group = any(GROUPS);
          if (ledger.fleet().groups().of(group).retreatsTo() != null) {
            entry.setAdvance(group);
          } else {
            entry.setRetreat(group);
          }
        } else {
          entry.getUsageBuilder().setEpochMs(epochMs).setVmsLeft(ledger.fleet().vmsLeft());
        }
      }
      default -> decide(entry, any(open), open);
    }
    if (more != null) {
      more.widen(entry);
    }
    return entry.build();
  }

  private void findings(Entry.Builder entry) {
    var findings = entry.getFindingsBuilder();
    findings.addEventsBuilder().setKind(oneIn(3) ? Kind.UNBLOCKED : Kind.BLOCKED).setVm(any(VMS));
    findings
        .addEventsBuilder()
        .setKind(oneIn(4) ? Kind.RACK_UNSAFE : Kind.RACK_SAFE)
        .setHall(any(HOSTS).substring(0, 1))
        .setRack("rack" + random.nextInt(2));
  }

  private void join(Entry.Builder entry) {
    List<String> absent =
        HOSTS.stream().filter(host -> ledger.agent(host).getIncarnation() == 0).toList();
    String host = any(absent.isEmpty() ? HOSTS : absent);
    entry.getJoinedBuilder().setHost(host).getJoinBuilder().setFollows(incarnation(host));
  }

  private void admit(Entry.Builder entry) {
    for (int i = random.nextInt(4); i >= 0; i--) {
      String vm = any(VMS);
      VmState known = ledger.fleet().find(vm);
      Goal goal = known == null ? null : known.goal();
      String host =
          goal == null
              ? any(HOSTS)
              : (drains ? any(goal.halls()) : goal.halls().getFirst()) + random.nextInt(1, 4);
      var move =
          entry
              .getAdmitBuilder()
              .addMovesBuilder()
              .setVm(vm)
              .setDestination(host)
              .setStaged(oneIn(2));
      move.setAttempt(
          ledger.attempts().lastId() + entry.getAdmit().getMovesCount() - (oneIn(20) ? 1 : 0));
    }
  }

  private void decide(Entry.Builder entry, Attempt attempt, List<Attempt> open) {
    switch (random.nextInt(12)) {
      case 0, 1 -> entry.getCommitBuilder().setFinalCopyS(0.1).addAttempts(cost(attempt));
      case 2 ->
          open.stream()
              .filter(AttemptEntries::undecided)
              .forEach(each -> entry.getCommitBuilder().addAttempts(cost(each)));
      case 3 -> entry.getAbortBuilder().setReason("drawn").addAttempts(cost(attempt));
      case 4 ->
          entry
              .getRevertBuilder()
              .setReason(oneIn(2) ? "drawn" : "")
              .setGone(oneIn(3))
              .setAttempt(attempt.getId())
              .setIncarnation(incarnation(attempt.getDestination()));
      case 5 ->
          entry
              .getProofBuilder()
              .addCosts(cost(attempt))
              .addAllowancesBuilder()
              .setAttempt(attempt.getId())
              .setLink("ab")
              .setBytes(random.nextInt(3));
      default -> {
        String host = oneIn(2) ? attempt.getSource() : attempt.getDestination();
        entry
            .getSettleBuilder()
            .setHost(host.equals(silent) ? "" : host)
            .setIncarnation(incarnation(host))
            .addAttempts(cost(attempt));
      }
    }
    if (entry.getBodyCase() == Entry.BodyCase.BODY_NOT_SET) {
      entry.getCommitBuilder();
    }
  }

  private Cost.Builder cost(Attempt attempt) {
    return Cost.newBuilder()
        .setStopped(attempt.getId() % 2 == 0)
        .setPauseUnknown(attempt.getId() % 3 == 0)
        .setCopyUndercounted(attempt.getId() % 5 == 0)
        .setAttempt(attempt.getId())
        .setSentBytes(random.nextInt(3))
        .setThrottleS(random.nextInt(3))
        .setThrottleSoFar(oneIn(2))
        .setPauseS(random.nextInt(3));
  }

  private void reconcile(Entry.Builder entry) {
    String host = any(HOSTS);
    var record = entry.getReconcileBuilder().setHost(host).setIncarnation(incarnation(host));
    record.setFinished(ledger.agent(host).getSettled());
    record.addSeen(any(VMS));
    if (oneIn(4)) {
      record.setExcessBytes(random.nextInt(3) * GIB);
      record.setOccupiedOutsider(record.getExcessBytes() == GIB);
    }
    if (oneIn(3)) {
      record.addGone(any(VMS));
    } else {
      Guest.Builder guest = record.addFoundBuilder().setVm(any(VMS));
      guest
          .setState(GuestState.RUNNING)
          .setMemoryBytes(GIB)
          .setVcpus(1)
          .setShutOff(shutOff && oneIn(5));
    }
    if (shutOff && oneIn(2)) {
      String vm = any(VMS);
      record
          .addPowersBuilder()
          .setVm(vm)
          .setShutOff(!oneIn(3))
          .setSaved(oneIn(4))
          .setStateBytes(random.nextInt(2) * GIB);
      record.getShutOffBuilder().addVms(vm);
    }
  }

  private void command(Entry.Builder entry) {
    int id = oneIn(30) ? random.nextInt(commands + 1) : ++commands;
    Command.Builder command = entry.getCommandBuilder().setId("c" + id).setUser("ops");
    // Only a certificate of the first epoch is ever revoked, so most commands go on being taken.
    command.setUserIssuedEpochMs(oneIn(30) ? 0 : Long.MAX_VALUE);
    if (targets && ledger.hasInventory() && oneIn(2)) {
      target(command);
      return;
    }
    switch (random.nextInt(shutOff ? 33 : drains ? 32 : 22)) {
      case 0, 1, 2 -> command.setSurvey(inventory());
      case 3, 4, 5, 6, 7 -> evacuate(command);
      case 8, 9 -> command.getMoveBuilder().addVms(any(VMS)).setBack(oneIn(2)).setFirst(oneIn(2));
      case 10 -> command.getCancelBuilder().addVms(any(VMS));
      case 11 -> command.getCancelBuilder().addGroups(any(GROUPS));
      case 12 -> command.getCancelBuilder().setEverything(true);
      case 32 -> command.getLeaveBuilder().addHosts(any(HOSTS)).setUndo(oneIn(3));
      case 13 -> command.getExcludeBuilder().addVms(any(VMS)).setExcluded(oneIn(3));
      case 14 -> command.getCordonBuilder().setHost(any(HOSTS)).setCordoned(oneIn(4));
      case 15 -> command.getAllowStagingBuilder().setGroup(any(GROUPS)).setAllowed(!oneIn(3));
      case 16 -> command.setResolveHostOff(oneIn(2) ? any(HOSTS) : ownerOfAnUnsettledVm());
      case 17 -> resolve(entry, any(VMS));
      case 18, 19 -> schedule(command);
      case 20, 21 -> setting(command);
      default -> drain(command);
    }
    entry.setVeto(oneIn(40) ? "no" : "");
  }

  private void drain(Command.Builder command) {
    String name = any(List.of("d0", "d1", "d2", "d0", "d1", Goal.EVACUATION));
    switch (random.nextInt(10)) {
      case 0, 1 -> command.getSteerDrainBuilder().setName(name).setEnd(true);
      case 2 -> command.getSteerDrainBuilder().setDone(any(HOSTS));
      case 3 -> command.getSteerDrainBuilder().setName(name).setSkip(any(HOSTS));
      case 4 -> command.getSteerDrainBuilder().setName(name).setPause("drawn");
      case 5 -> command.getSteerDrainBuilder().setName(name).setResume(true);
      default -> {
        var drain =
            command
                .getDrainBuilder()
                .setName(name)
                .setAtOnce(random.nextInt(3))
                .setPriority(random.nextInt(2))
                .setPutBack(targets && !oneIn(4));
        String host = any(HOSTS);
        if (host.endsWith("2") && drain.getPriority() == 1) {
          drain.setStartEpochMs(epochMs + 30_000);
        }
        if (oneIn(3)) {
          drain.setHall(host.substring(0, 1)).addAllRacks(oneIn(2) ? List.of() : List.of("rack0"));
        } else {
          drain.addHosts(host);
        }
        drain.addAllToHalls(
            any(List.of(List.of(), List.of(), List.of("a"), List.of("b"), List.of("a", "c"))));
      }
    }
  }

  private void resolve(Entry.Builder entry, String vm) {
    entry.getCommandBuilder().setResolveVm(vm);
    List<Attempt> attempts = ledger.attempts().ofVm(vm);
    if (!attempts.isEmpty()) {
      Attempt attempt = any(attempts);
      entry
          .getResolvesBuilder()
          .setAttempt(attempt.getId())
          .setIncarnation(incarnation(attempt.getDestination()));
    }
  }

  private void evacuate(Command.Builder command) {
    var evacuate = command.getEvacuateBuilder();
    if (ledger.hasInventory() && oneIn(6)) {
      evacuate.setBack(true);
      return;
    }
    if (oneIn(2)) {
      evacuate.setInventory(inventory());
    }
    if (oneIn(4)) {
      evacuate.addHosts(any(HOSTS));
    } else if (oneIn(6)) {
      evacuate.addRacks("rack" + random.nextInt(2));
    }
    if (oneIn(4)) {
      evacuate.setStartEpochMs(time());
    }
  }

  private void schedule(Command.Builder command) {
    boolean start = oneIn(2);
    if (start) {
      command.getSetScheduleBuilder().setStartEpochMs(time());
    }
    if (!start || oneIn(3)) {
      command.getSetScheduleBuilder().setDeadlineEpochMs(time());
    }
  }

  private void setting(Command.Builder command) {
    switch (random.nextInt(8)) {
      case 0 -> command.setSetPaused(oneIn(2));
      case 6 -> command.getAllowStagingBuilder().setEverything(true).setAllowed(!oneIn(3));
      case 1 -> command.getSetBudgetBuilder().setLink("ab").setBytesPerS(random.nextInt(7) * 1e9);
      case 2 -> command.getSetBudgetBuilder().setLink("ab");
      case 3 -> command.setRevoke(oneIn(4) ? "operator:ops" : "viewer:" + any(VMS));
      case 4 -> command.setResolveGone(any(VMS));
      case 5 -> command.getSetVmLimitsBuilder().setVm(any(VMS)).setMaxThrottle(0.5);
      default ->
          command.getSetVmLimitsBuilder().setVm(any(VMS)).setWithGroup(true).setMaxDowntimeS(1);
    }
  }

  /** The files as they might be rewritten, with hosts and VMs added, dropped and moved. */
  private Inventory inventory() {
    boolean tidying = oneIn(2);
    List<Host> hosts = new ArrayList<>();
    for (String name : HOSTS) {
      if (name.endsWith("1") || !(tidying ? ledger.agent(name).getOff() : oneIn(6))) {
        String hall = (!tidying && oneIn(40) ? any(HOSTS) : name).substring(0, 1);
        hosts.add(new Host(name, hall, "rack" + hosts.size() % 2, 4 * GIB, 8, 3e9));
      }
    }
    List<Vm> vms = new ArrayList<>();
    for (int i = 0; i < VMS.size(); i++) {
      String host = (oneIn(6) ? any(hosts) : hosts.get(i % 3)).name();
      String group = oneIn(8) ? any(GROUPS) : GROUPS.get(i);
      if (!(tidying ? isGone(VMS.get(i)) : oneIn(5))) {
        vms.add(new Vm(VMS.get(i), host, GIB, 1, "", group, "", 0.3, 0.99, null, null, List.of()));
      }
    }
    String from = ledger.hasInventory() ? ledger.fleet().site().evacuation().from() : "a";
    from = oneIn(4) ? any(List.of("a", "a", "b", "b", "c")) : from;
    return Inventories.encode(
        new Site(
            List.of(new Link("ab", "a", "b", 5e9, 0), new Link("cb", "c", "b", 5e9, 0)),
            new Limits(0.7, 1e10, 1e9, 0.3, 0.99, 600, 4, oneIn(2)),
            new Evacuation(
                from,
                from.equals("b") ? (drains ? List.of("a", "c") : List.of("a")) : List.of("b"),
                600.0,
                null),
            hosts,
            vms,
            List.of()));
  }

  private String ownerOfAnUnsettledVm() {
    List<Attempt> open = ledger.attempts().awaiting(silent);
    return open.isEmpty() ? silent : ledger.fleet().get(any(open).getVm()).host().name();
  }

  private boolean isGone(String vm) {
    VmState known = ledger.hasInventory() ? ledger.fleet().find(vm) : null;
    return known != null && !known.present();
  }

  private long incarnation(String host) {
    return ledger.agent(host).getIncarnation() + (oneIn(20) ? 1 : 0);
  }

  private long time() {
    return epochMs + random.nextInt(-1, 9) * 100_000L;
  }

  boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
