package waves.planner.cost;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import waves.planner.model.Compression;
import waves.planner.work.Controls;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * The work that is left at one moment. It never changes, so any thread may plan from it.
 *
 * @param site each VM on the host that owns it now, with the operator's changes to its limits
 * @param goals by VM, for those that still have to move, in the inventory's order
 * @param inFlight by VM, the destination on which an undecided attempt or a booking holds room
 * @param compressions by VM, those that have been measured
 * @param roundTripsS between the halls for which one is known
 * @param disks by VM, those that must go with it
 */
public record Backlog(
    Site site,
    Map<String, Goal> goals,
    Map<String, String> inFlight,
    Controls controls,
    long epochMs,
    Impediments impediments,
    Map<String, Compression> compressions,
    Map<HallPair, Double> roundTripsS,
    Map<String, DiskMove> disks) {
  /** With nothing known against any guest or host. */
  public Backlog(
      Site site,
      Map<String, Goal> goals,
      Map<String, String> inFlight,
      Controls controls,
      long epochMs) {
    this(site, goals, inFlight, controls, epochMs, Impediments.NONE, Map.of(), Map.of(), Map.of());
  }

  public Backlog with(Impediments known) {
    Site labelled = Impediments.labelled(known.exclusives().appliedTo(site), known.refusals());
    return new Backlog(
        labelled, goals, inFlight, controls, epochMs, known, compressions, roundTripsS, disks);
  }

  /** With these hosts taking no VMs, as if they were cordoned. */
  public Backlog withoutDestinations(Set<String> hosts) {
    var closed = new Impediments.Impediment(new Obstacle("its agent does not answer", null), false);
    Map<String, Impediments.Impediment> all = new HashMap<>(impediments.hosts());
    hosts.forEach(host -> all.putIfAbsent(host, closed));
    var known =
        new Impediments(
            impediments.guests(), all, impediments.refusals(), impediments.exclusives());
    return new Backlog(
        site, goals, inFlight, controls, epochMs, known, compressions, roundTripsS, disks);
  }

  /** With these VMs kept off more hosts. */
  public Backlog refusing(Map<String, Impediments.Refusal> refusals) {
    return withSite(Impediments.labelled(site, refusals));
  }

  public Backlog withCompressions(Map<String, Compression> measured) {
    return new Backlog(
        site, goals, inFlight, controls, epochMs, impediments, measured, roundTripsS, disks);
  }

  /** With these measured rates of disk writes, by VM, in place of what the files state. */
  public Backlog withDiskWrites(Map<String, Double> bytesPerS) {
    if (bytesPerS.isEmpty()) {
      return this;
    }
    List<Vm> vms = new ArrayList<>(site.vms());
    vms.replaceAll(vm ->
        !vm.isShutOff() && bytesPerS.get(vm.name()) instanceof Double rate
            ? vm.withDisks(vm.disks().withWrites(rate))
            : vm);
    return withSite(site.withVms(vms));
  }

  /** With this round trip between any two halls. */
  public Backlog apart(double roundTripS) {
    return apart(site.longestBetweenHalls(_ -> roundTripS));
  }

  public Backlog apart(Map<HallPair, Double> othersS) {
    return new Backlog(
        site, goals, inFlight, controls, epochMs, impediments, compressions, othersS, disks);
  }

  public double roundTripS(HallPair halls) {
    return roundTripsS.getOrDefault(halls, 0.0);
  }

  public boolean knowsCompression(Vm vm) {
    return compressions.containsKey(vm.name()) || vm.compression().packed() != null;
  }

  public Compression compression(Vm vm) {
    return Compression.of(vm, compressions.get(vm.name()));
  }

  public Backlog withGoals(Map<String, Goal> others) {
    return new Backlog(
        site, others, inFlight, controls, epochMs, impediments, compressions, roundTripsS, disks);
  }

  /**
   * The same work in a site of only the halls that it concerns, and of the VMs that those talk to.
   */
  public Backlog narrowed() {
    Map<String, Host> hosts = Maps.uniqueIndex(site.hosts(), Host::name);
    Set<String> halls = new HashSet<>();

    for (Vm vm : site.vms()) {
      if (goals.get(vm.name()) instanceof Goal goal && hosts.get(vm.host()) instanceof Host from) {
        halls.add(from.hall());
        halls.addAll(goal.halls());
      }
    }
    return withSite(site.around(halls));
  }

  /** Whether a drain of hosts has set the goal, and not the evacuation or a {@code move}. */
  public boolean isOfHostDrain(Goal goal) {
    return controls.drains().containsKey(goal.drain());
  }

  /** Whether the VM is to move, and not only for such a drain. */
  public boolean isOfNight(Vm vm) {
    return goals.get(vm.name()) instanceof Goal goal && !isOfHostDrain(goal);
  }

  /** Without the moves of these VMs. */
  public Backlog without(Set<String> vms) {
    return withGoals(new LinkedHashMap<>(Maps.filterKeys(goals, vm -> !vms.contains(vm))));
  }

  /** What a plan's times count from: the first moment at which some drain may move. */
  public long beginsEpochMs() {
    return Math.max(epochMs, controls.firstStartEpochMs());
  }

  /** The same work at the evacuation's start, which is what its assessment counts from. */
  public Backlog atStart() {
    return new Backlog(
        site,
        goals,
        inFlight,
        controls,
        Math.max(epochMs, controls.startEpochMs()),
        impediments,
        compressions,
        roundTripsS,
        disks);
  }

  /** With these hosts at the rates that they have been found to carry. */
  public Backlog slowedTo(Map<String, Double> bytesPerSByHost) {
    if (bytesPerSByHost.isEmpty()) {
      return this;
    }
    List<Host> hosts = site.hosts().stream().map(host -> host.slowedTo(bytesPerSByHost)).toList();
    return withSite(site.withHosts(hosts));
  }

  public boolean takesVms(String host) {
    return controls.takesVms(host) && impediments.closing(host) == null;
  }

  public Backlog withDisks(Map<String, DiskMove> others) {
    return new Backlog(
        site, goals, inFlight, controls, epochMs, impediments, compressions, roundTripsS, others);
  }

  /** The same work, were nothing of these VMs' disks copied yet. */
  public Backlog withoutSeeds(Set<String> vms) {
    Map<String, DiskMove> afresh = new LinkedHashMap<>(disks);
    afresh.replaceAll((vm, move) ->
        vms.contains(vm) ? move.seedingOn("", false, (double) move.bytes(), 1) : move);
    return withDisks(afresh);
  }

  /** The same work, once this share of what the disks' copies lack has been seeded. */
  public Backlog prepared(double share) {
    Map<String, DiskMove> later = new LinkedHashMap<>(disks);
    later.replaceAll((_, move) ->
        move.seedingOn(
            move.host(),
            move.seeded() || share == 1,
            (1 - share) * move.leftBytes(),
            move.packed()));
    return withDisks(later);
  }

  /** The host on which an attempt or a seed holds the VM's place, or empty. */
  public String reservedHost(String vm) {
    return inFlight.getOrDefault(vm, seedHost(vm));
  }

  public String seedHost(String vm) {
    return disks.get(vm) instanceof DiskMove move ? move.host() : "";
  }

  /** The impediments, with the disks that cannot move. */
  public Impediments allImpediments() {
    Map<String, Impediments.Impediment> guests = new HashMap<>(impediments.guests());
    disks.forEach((vm, move) -> {
      if (move.obstacle() instanceof Obstacle obstacle) {
        guests.put(vm, new Impediments.Impediment(obstacle, false));
      }
    });
    return new Impediments(
        guests, impediments.hosts(), impediments.refusals(), impediments.exclusives());
  }

  public Backlog withControls(Controls others) {
    return new Backlog(
        site, goals, inFlight, others, epochMs, impediments, compressions, roundTripsS, disks);
  }

  public Backlog withHosts(List<Host> hosts) {
    return withSite(site.withHosts(hosts));
  }

  public Backlog withTraffic(List<Flow> flows) {
    return withSite(site.withTraffic(flows));
  }

  public Backlog withSite(Site other) {
    return new Backlog(
        other, goals, inFlight, controls, epochMs, impediments, compressions, roundTripsS, disks);
  }

  /** The hosts that would take VMs but for their failures. */
  public List<Host> failing() {
    return site.hosts().stream()
        .filter(host -> controls.takesVms(host.name()) && !takesVms(host.name()))
        .toList();
  }

  /** The hosts that would take VMs but for their cordons. */
  public List<Host> cordoned() {
    return site.hosts().stream()
        .filter(host -> controls.cordoned().contains(host.name()))
        .filter(host -> !controls.off().contains(host.name()))
        .toList();
  }

  /** A site's whole evacuation, as if acknowledged at the given time. */
  public static Backlog of(Site site, long epochMs) {
    return of(site, epochMs, epochMs);
  }

  /** The same where it begins later. */
  public static Backlog of(Site listed, long acknowledgedEpochMs, long epochMs) {
    Site site = listed.withVms(listed.vms().stream().map(Vm::asItMoves).toList());
    Map<String, Goal> goals = new LinkedHashMap<>();
    site.vms().stream()
        .filter(leaving(site))
        .forEach(vm ->
            goals.put(
                vm.name(),
                new Goal(site.evacuation().targets(), vm.host(), 0, null, Goal.EVACUATION)));
    long deadline = site.evacuation().deadlineEpochMs(epochMs);
    Controls controls =
        new Controls(
            false, 0, deadline, Map.of(), Set.of(), Set.of(), Set.of(), false, acknowledgedEpochMs);
    return new Backlog(site, goals, Map.of(), controls, epochMs).withDisks(DiskMove.of(site));
  }

  /** The VMs of the hall that is emptied, and their mates that follow from further halls. */
  private static Predicate<Vm> leaving(Site site) {
    Evacuation night = site.evacuation();
    Map<String, String> halls =
        site.hosts().stream().collect(Collectors.toMap(Host::name, Host::hall));
    Set<String> groups =
        site.vms().stream()
            .filter(
                vm -> !vm.affinityGroup().isEmpty() && night.from().equals(halls.get(vm.host())))
            .map(Vm::affinityGroup)
            .collect(Collectors.toSet());
    return vm ->
        halls.get(vm.host()) instanceof String hall
            && (hall.equals(night.from())
                || (groups.contains(vm.affinityGroup())
                    && !night.targets().contains(hall)
                    && site.canFollow(vm, hall, night.targets())));
  }
}
