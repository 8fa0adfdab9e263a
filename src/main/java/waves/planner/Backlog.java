package waves.planner;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/**
 * The work that is left at one moment. It never changes, so any thread may plan from it.
 *
 * @param site each VM on the host that owns it now, with the operator's changes to its limits
 * @param goals by VM, for those that still have to move, in the inventory's order
 * @param inFlight by VM, the destination on which an undecided attempt holds room
 * @param compressions by VM, those that have been measured
 * @param roundTripS between the halls
 */
public record Backlog(
    Site site,
    Map<String, Goal> goals,
    Map<String, String> inFlight,
    Controls controls,
    long epochMs,
    Impediments impediments,
    Map<String, Compression> compressions,
    double roundTripS) {
  /** With nothing known against any guest or host. */
  public Backlog(
      Site site,
      Map<String, Goal> goals,
      Map<String, String> inFlight,
      Controls controls,
      long epochMs) {
    this(site, goals, inFlight, controls, epochMs, Impediments.NONE, Map.of(), 0);
  }

  public Backlog with(Impediments known) {
    Site labelled = Impediments.labelled(site, known.refusals());
    return new Backlog(
        labelled, goals, inFlight, controls, epochMs, known, compressions, roundTripS);
  }

  public Backlog withCompressions(Map<String, Compression> measured) {
    return new Backlog(site, goals, inFlight, controls, epochMs, impediments, measured, roundTripS);
  }

  public Backlog apart(double otherRoundTripS) {
    return new Backlog(
        site, goals, inFlight, controls, epochMs, impediments, compressions, otherRoundTripS);
  }

  boolean knowsCompression(Vm vm) {
    return compressions.containsKey(vm.name()) || vm.compression().packed() != null;
  }

  public Compression compression(Vm vm) {
    return Compression.of(vm, compressions.get(vm.name()));
  }

  public Backlog withGoals(Map<String, Goal> others) {
    return new Backlog(
        site, others, inFlight, controls, epochMs, impediments, compressions, roundTripS);
  }

  /** What a plan's times count from. */
  public long beginsEpochMs() {
    return Math.max(epochMs, controls.startEpochMs());
  }

  /** With these hosts at the rates that they have been found to carry. */
  public Backlog slowedTo(Map<String, Double> bytesPerSByHost) {
    if (bytesPerSByHost.isEmpty()) {
      return this;
    }
    List<Host> hosts = site.hosts().stream().map(host -> host.slowedTo(bytesPerSByHost)).toList();
    return withSite(site.withHosts(hosts));
  }

  boolean takesVms(String host) {
    return controls.takesVms(host) && impediments.closing(host) == null;
  }

  public Backlog withTraffic(List<Flow> flows) {
    return withSite(site.withTraffic(flows));
  }

  private Backlog withSite(Site other) {
    return new Backlog(
        other, goals, inFlight, controls, epochMs, impediments, compressions, roundTripS);
  }

  /** The hosts that would take VMs but for their failures. */
  List<Host> failing() {
    return site.hosts().stream()
        .filter(host -> controls.takesVms(host.name()) && !takesVms(host.name()))
        .toList();
  }

  /** The hosts that would take VMs but for their cordons. */
  List<Host> cordoned() {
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
  public static Backlog of(Site site, long acknowledgedEpochMs, long epochMs) {
    Set<String> leaving =
        site.hosts().stream()
            .filter(host -> host.hall().equals(site.evacuation().from()))
            .map(Host::name)
            .collect(Collectors.toSet());
    Map<String, Goal> goals = new LinkedHashMap<>();
    site.vms().stream()
        .filter(vm -> leaving.contains(vm.host()))
        .forEach(vm -> goals.put(vm.name(), new Goal(site.evacuation().to(), vm.host(), 0)));
    long deadline = site.evacuation().deadlineEpochMs(epochMs);
    Controls controls =
        new Controls(
            false, 0, deadline, Map.of(), Set.of(), Set.of(), Set.of(), false, acknowledgedEpochMs);
    return new Backlog(site, goals, Map.of(), controls, epochMs);
  }
}
