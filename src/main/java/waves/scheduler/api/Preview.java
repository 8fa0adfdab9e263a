package waves.scheduler.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.EvacuationClock;
import waves.control.ledger.WayBack;
import waves.control.proto.Evacuate;
import waves.control.proto.PublishedMove;
import waves.planner.Assessment;
import waves.planner.Backlog;
import waves.planner.Compression;
import waves.planner.Controls;
import waves.planner.Fit;
import waves.planner.Goal;
import waves.planner.Impediments;
import waves.planner.Impediments.Impediment;
import waves.planner.LinkState;
import waves.planner.Obstacle;
import waves.planner.PastMoves;
import waves.planner.Writes;
import waves.site.BadInput;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Site;
import waves.site.Vm;

/**
 * A site's files, corrected by what a cluster knows: where VMs are now, what has been measured and
 * what the operator has set.
 */
public final class Preview {
  private final Site site;
  private final Status status;
  private final Set<String> listed;
  private final Set<String> cordoned;
  private final Set<String> resized;
  private final Set<String> unknown = new HashSet<>();
  private final Set<String> emptying;
  private final Set<String> addedToEmptying;

  /** By VM, the host that was declared off and that these files list it on. */
  private final Map<String, String> onOffHosts = new HashMap<>();

  private final Map<String, VmStatus> known = new LinkedHashMap<>();
  private final Map<String, Writes> measured = new HashMap<>();
  private final Map<String, Compression> compressions = new HashMap<>();
  private final Map<String, LinkState> links = new HashMap<>();
  private final Map<String, LinkState> linksBack = new HashMap<>();
  private final Map<String, Impediments.Refusal> refusals = new HashMap<>();
  private final PastMoves pastMoves;
  private final double roundTripS;

  public Preview(Site files, Status status, List<VmStatus> vms, Measurements measurements) {
    this(files, status, vms, measurements, null, 0);
  }

  /**
   * With sampled flows, which count if status {@link #hasSamples}, and with the halls at least this
   * far apart, whatever streams have measured.
   */
  public Preview(
      Site files,
      Status status,
      List<VmStatus> vms,
      Measurements measurements,
      @Nullable SampledFlows traffic,
      double leastRoundTripS) {
    this.status = status;
    listed = files.vms().stream().map(Vm::name).collect(toSet());
    roundTripS =
        status.links().stream()
            .mapToDouble(link -> requireNonNullElse(link.roundTripS(), 0.0))
            .reduce(leastRoundTripS, Math::max);
    vms.forEach(vm -> known.put(vm.vm(), vm));
    measurements.refused().forEach(some -> some.vms().forEach(vm -> refusals.put(vm, some.by())));
    // Files that put an unknown VM on another host have it looked for afresh.
    files.vms().stream()
        .filter(vm -> isIn(VmStatus.State.UNKNOWN, vm))
        .filter(vm -> requireNonNull(known.get(vm.name())).host().equals(vm.host()))
        .forEach(vm -> unknown.add(vm.name()));
    Groundwork groundwork = measurements.groundwork();
    cordoned = groundwork.cordonedUnder(files, status.hosts().cordoned());
    emptying = Set.copyOf(groundwork.emptyingHosts());
    addedToEmptying = groundwork.addedToEmptying(files);
    resized = groundwork.correctedBy(files);
    if (groundwork.isOutdatedBy(files)) {
      files.vms().stream()
          .filter(this::isOnOffHost)
          .forEach(vm -> onOffHosts.put(vm.name(), vm.host()));
    }
    pastMoves =
        PastMoves.of(
            measurements.emptyShare(),
            measurements.startS(),
            measurements.sweepS(),
            switchovers(vms));
    Map<String, Measurements.Guest> guests =
        Maps.uniqueIndex(measurements.guests(), Measurements.Guest::vm);
    Site corrected = corrected(status.assumesMtu() ? files.withAssumedMtu() : files);
    for (Vm vm : corrected.vms()) {
      Measurements.Guest guest = guests.get(vm.name());
      if (guest != null) {
        double tailBytes = (double) vm.memoryBytes() - guest.hotBytes();
        measured.put(
            vm.name(),
            new Writes(guest.dirtyBytesPerS(), guest.hotBytes(), guest.tailBytesPerS(), tailBytes));
        if (guest.compression() instanceof Compression compression) {
          compressions.put(vm.name(), compression);
        }
      }
    }
    files.links().forEach(link -> links.put(link.name(), LinkState.uncounted(link)));
    linksBack.putAll(links);
    for (Measurements.CountedLink counted : measurements.countedLinks()) {
      links.put(counted.link(), counted.state());
      linksBack.put(counted.link(), requireNonNullElse(counted.back(), counted.state()));
    }
    site =
        lessExcess(
            traffic == null ? corrected : traffic.appliedTo(corrected), measurements.excess());
  }

  private boolean isOnOffHost(Vm row) {
    return status.hosts().off().contains(row.host())
        && !(known.get(row.name()) instanceof VmStatus now && !now.host().equals(row.host()));
  }

  /**
   * Takes off each host what its guests hold beyond their rows, unless these files now count it.
   */
  private Site lessExcess(Site files, List<Measurements.Excess> excess) {
    if (excess.isEmpty()) {
      return files;
    }
    Map<String, Long> uncounted = new HashMap<>();
    excess.forEach(each -> uncounted.put(each.host(), each.bytes()));
    known.values().stream()
        .filter(vm -> vm.state() != VmStatus.State.GONE)
        .forEach(
            vm -> uncounted.computeIfPresent(vm.host(), (_, bytes) -> bytes + vm.memoryBytes()));
    files
        .vms()
        .forEach(
            vm -> uncounted.computeIfPresent(vm.host(), (_, bytes) -> bytes - vm.memoryBytes()));
    return files.withHosts(
        files.hosts().stream()
            .map(host ->
                host.withMemory(
                    host.memoryBytes()
                        - Math.clamp(
                            uncounted.getOrDefault(host.name(), 0L), 0L, host.memoryBytes())))
            .toList());
  }

  public static boolean hasSamples(Status status) {
    return status.chatter().measuredBytesPerS() != null;
  }

  /** The site as the cluster will have it once it is given the files. */
  public Site site() {
    return site;
  }

  /** The plan for emptying the whole hall from here. */
  public Assessment ofHall() {
    return ofHall(Evacuate.getDefaultInstance());
  }

  /** The same with the options of a request that names no rack or host. */
  public Assessment ofHall(Evacuate everything) {
    return Assessment.of(backlog(site, goals(everything), everything), measured, links, pastMoves);
  }

  /** The plan for all that would be due after this request, or null if it adds no VM. */
  public @Nullable Assessment ofNewWork(Evacuate request) {
    Backlog backlog = newWork(request);
    return backlog == null ? null : Assessment.of(backlog, measured, links, pastMoves);
  }

  /** The verdict alone of {@link #ofNewWork}, which is quicker. */
  public @Nullable Fit fitOfNewWork(Evacuate request) {
    Backlog backlog = newWork(request);
    return backlog == null ? null : Fit.of(backlog, measured, links, pastMoves);
  }

  /** The verdict on a way back. The files must be its inventory. */
  public Fit fitOfWayBack(WayBack way, Evacuate request) {
    Map<String, Goal> goals = new LinkedHashMap<>();
    way.hosts()
        .forEach((vm, host) -> {
          if (way.moving().contains(vm)) {
            goals.put(vm, new Goal(site.evacuation().to(), host, 0));
          }
        });
    Backlog backlog = backlog(turnsHalls() ? reopened(site) : site, goals, request);
    return Fit.of(backlog.goingHome(), measured, turnsHalls() ? linksBack : links, pastMoves);
  }

  /** Windows that have closed were for the way out, also those of VMs that the files lack. */
  private Site reopened(Site back) {
    return back.withVms(
        back.vms().stream()
            .map(vm ->
                vm.rules().closedBefore(status.epochMs())
                    ? vm.withRules(vm.rules().withWindow(null, null))
                    : vm)
            .toList());
  }

  private @Nullable Backlog newWork(Evacuate request) {
    Map<String, Goal> goals = goals(request);
    return goals.keySet().stream().allMatch(this::isDue) ? null : backlog(site, goals, request);
  }

  private static List<PastMoves.Switchover> switchovers(List<VmStatus> vms) {
    List<PastMoves.Switchover> past = new ArrayList<>();
    for (VmStatus vm : vms) {
      if (vm.switchedEpochMs() != null
          && vm.finalCopyS() != null
          && vm.pauseS() != null
          && vm.pauseS() > 0) {
        past.add(new PastMoves.Switchover(vm.switchedEpochMs(), vm.pauseS(), vm.finalCopyS()));
      }
    }
    return past;
  }

  private Site corrected(Site files) {
    Set<String> hosts = new HashSet<>();
    files.hosts().forEach(host -> hosts.add(host.name()));
    List<Vm> vms = new ArrayList<>();
    Set<String> gone = new HashSet<>();
    for (Vm vm : files.vms()) {
      VmStatus now = known.get(vm.name());
      if (now == null || !hosts.contains(now.host())) {
        vms.add(vm);
      } else if (now.state() == VmStatus.State.GONE && !onOffHosts.containsKey(vm.name())) {
        gone.add(vm.name());
      } else {
        vms.add(terms(now).withRow(now, vm));
      }
    }
    for (VmStatus vm : known.values()) {
      if (!listed.contains(vm.vm())
          && vm.state() != VmStatus.State.GONE
          && vm.state() != VmStatus.State.UNKNOWN
          && hosts.contains(vm.host())) {
        vms.add(terms(vm).withoutRow(vm, files.limits()));
      }
    }
    var traffic =
        files.traffic().stream()
            .filter(flow -> !gone.contains(flow.from()) && !gone.contains(flow.to()))
            .toList();
    return files.withVms(vms).withTraffic(traffic);
  }

  private static Terms terms(VmStatus vm) {
    return requireNonNullElse(vm.terms(), Terms.USUAL);
  }

  /** The VMs that the request itself asks for, with their declared groups. */
  private Predicate<Vm> askedBy(Evacuate request) {
    Set<String> emptied = emptied(request);
    return withMates(vm -> emptied.contains(vm.host()));
  }

  private Predicate<Vm> withMates(Predicate<Vm> some) {
    Set<String> groups = new HashSet<>();
    site.vms().stream().filter(some).forEach(vm -> groups.add(vm.affinityGroup()));
    groups.remove("");
    return some.or(vm -> groups.contains(vm.affinityGroup()));
  }

  /** A declared group is due, or excluded, as one, also where only these files declare it. */
  private Map<String, Goal> goals(Evacuate request) {
    Predicate<Vm> asked = askedBy(request);
    boolean wholeHall = status.acknowledgedEpochMs() != null && emptying.isEmpty();
    Predicate<Vm> ofEvacuation =
        asked.or(withMates(vm -> wholeHall || emptying.contains(vm.host())));
    Predicate<Vm> due = withMates(vm -> isDue(vm.name()));
    Predicate<Vm> excluded = withMates(vm -> isIn(VmStatus.State.EXCLUDED, vm));
    Map<String, Goal> goals = new LinkedHashMap<>();
    for (Vm vm : site.moving()) {
      boolean wanted = asked.test(vm) || (due.test(vm) && !isIn(VmStatus.State.CANCELLED, vm));
      if (wanted && !excluded.test(vm)) {
        var goal = new Goal(site.evacuation().to(), vm.host(), 0);
        goals.put(vm.name(), ofEvacuation.test(vm) ? goal : goal.forRequest(Goal.MOVES));
      }
    }
    return goals;
  }

  private boolean isIn(VmStatus.State state, Vm vm) {
    return known.get(vm.name()) instanceof VmStatus now && now.state() == state;
  }

  private Set<String> emptied(Evacuate request) {
    String hall = site.evacuation().from();
    Set<String> racks = new HashSet<>(request.getRacksList());
    Set<String> hosts = new HashSet<>(request.getHostsList());
    boolean whole = racks.isEmpty() && hosts.isEmpty();
    Set<String> emptied = new HashSet<>(turnsHalls() ? Set.of() : addedToEmptying);
    Set<String> seenRacks = new HashSet<>();
    for (Host host : site.hosts()) {
      if (host.hall().equals(hall)
          && (whole || racks.contains(host.rack()) || hosts.contains(host.name()))) {
        emptied.add(host.name());
        seenRacks.add(host.rack());
      }
    }
    List<String> problems = new ArrayList<>();
    racks.stream()
        .filter(rack -> !seenRacks.contains(rack))
        .forEach(rack -> problems.add(hall + " has no rack " + rack));
    hosts.stream()
        .filter(host -> !emptied.contains(host))
        .forEach(host -> problems.add(hall + " has no host " + host));
    if (!problems.isEmpty()) {
      throw new BadInput(problems);
    }
    return emptied;
  }

  private boolean isDue(String vm) {
    VmStatus now = known.get(vm);
    return now != null && site.evacuation().to().equals(now.dueIn());
  }

  /** The times that the ledger will go by, once these VMs are due. */
  private EvacuationClock clockAfter(Set<String> due, Evacuate request) {
    Evacuation halls = site.evacuation();
    var clock =
        new EvacuationClock(
            requireNonNullElse(status.acknowledgedEpochMs(), 0L),
            requireNonNullElse(status.startEpochMs(), 0L),
            requireNonNullElse(status.deadlineEpochMs(), 0L),
            status.deadlineGiven());
    boolean adds = !due.stream().allMatch(this::isDue);
    if (turnsHalls()) {
      clock = clock.forOtherHalls(status.epochMs());
    } else if (!adds && request.hasStartEpochMs()) {
      // Only `schedule` can give the night this start.
      clock = clock.rescheduled(halls, request.getStartEpochMs(), isIdle(), status.epochMs());
    }
    return clock.afterEvacuate(
        halls,
        request.hasStartEpochMs() ? request.getStartEpochMs() : null,
        adds,
        isIdle(),
        status.epochMs());
  }

  private boolean turnsHalls() {
    return !site.evacuation().from().equals(status.fromHall())
        || !site.evacuation().to().equals(status.toHall());
  }

  private boolean isIdle() {
    return status.vms().moved() == status.vms().due();
  }

  private Backlog backlog(Site planned, Map<String, Goal> goals, Evacuate request) {
    EvacuationClock clock = clockAfter(goals.keySet(), request);
    long start = clock.beginsEpochMs(status.epochMs());
    long deadline = clock.deadlineEpochMs();
    Map<String, Double> budgets = new HashMap<>();
    for (Status.LinkStatus link : status.links()) {
      if (link.givenBudgetBytesPerS() instanceof Double given) {
        budgets.put(link.link(), given);
      }
    }
    boolean goesOn = !isIdle() || (request.getBack() && !turnsHalls());
    var controls =
        new Controls(
            false,
            0,
            deadline,
            budgets,
            cordoned,
            Set.copyOf(status.stagingGroups()),
            Set.copyOf(status.hosts().off()),
            request.getAllowStaging() || status.stagingAhead() || (status.stagingAll() && goesOn),
            clock.acknowledgedEpochMs());
    return like(
        new Backlog(
            turnsHalls()
                ? planned
                : Impediments.labelled(onTheirClocks(planned, clock, request), refusals),
            goals,
            Map.of(),
            controls,
            start,
            impediments(),
            compressions,
            roundTripS),
        request);
  }

  /** A new start restarts the windows in seconds only of the VMs that come with it. */
  private Site onTheirClocks(Site planned, EvacuationClock after, Evacuate request) {
    Long before = status.acknowledgedEpochMs();
    boolean restarts = before != null && before != after.acknowledgedEpochMs();
    Predicate<Vm> asked = askedBy(request);
    List<Vm> vms = new ArrayList<>(planned.vms());
    vms.replaceAll(vm -> {
      if (!vm.rules().hasWindow()
          || !(known.get(vm.name()) instanceof VmStatus now)
          || (restarts && asked.test(vm))) {
        return vm;
      }
      Long pinned = terms(now).windowsFromEpochMs();
      Long from = pinned == null && restarts && now.dueIn() != null ? before : pinned;
      return from == null ? vm : vm.withRules(vm.rules().onTheClock(from));
    });
    return planned.withVms(vms);
  }

  /** The same work, after the plan that the request names, if it names one. */
  public static Backlog like(Backlog backlog, Evacuate request) {
    Map<String, Goal> goals = new LinkedHashMap<>(backlog.goals());
    for (PublishedMove move : request.getLikeList()) {
      goals.computeIfPresent(
          move.getVm(), (_, goal) -> goal.like(move.getHost(), move.getSwitchS()));
    }
    return backlog.withGoals(goals);
  }

  /** A forecast does not count on a retry's success. */
  private Impediments impediments() {
    Map<String, Impediment> guests = new HashMap<>();
    for (VmStatus vm : known.values()) {
      // A row in these files replaces what the last ones declared.
      if (vm.coldMove() instanceof VmStatus.ColdMove cold
          && !resized.contains(vm.vm())
          && !(cold.declared() && listed.contains(vm.vm()))) {
        guests.put(vm.vm(), new Impediment(new Obstacle(cold.reason(), cold.fix()), false));
      }
    }
    for (Vm vm : site.vms()) {
      if (!vm.affinityGroup().isEmpty() && unknown.contains(vm.name())) {
        String reason =
            "no agent has seen it, and it may be running; let its agent reach it, or say that it is"
                + " gone";
        var obstacle = new Obstacle(reason, Shell.option("waves resolve --gone", vm.name()));
        guests.put(vm.name(), new Impediment(obstacle, false));
      }
    }
    onOffHosts.forEach((vm, host) -> {
      String reason =
          "these new files list it on %s, which was declared off; take it out of vms.csv, or start that host's agent"
              .formatted(host);
      guests.put(vm, new Impediment(new Obstacle(reason, null), false));
    });
    Map<String, Impediment> hosts = new HashMap<>();
    for (Status.FailingHost host : status.hosts().failing()) {
      hosts.put(host.host(), new Impediment(new Obstacle(host.reason(), host.fix()), false));
    }
    return new Impediments(guests, hosts);
  }
}
