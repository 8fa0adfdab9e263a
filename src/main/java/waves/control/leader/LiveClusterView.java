package waves.control.leader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.agents.BookingTracker;
import waves.control.leader.grants.UsageRecorder;
import waves.control.leader.impediments.StreamFormats;
import waves.control.leader.leases.Leases;
import waves.control.leader.moves.LeaderAttempts;
import waves.control.leader.moves.Supervisor;
import waves.control.leader.seeds.Seeder;
import waves.control.ledger.Admissions;
import waves.control.ledger.Backlogs;
import waves.control.ledger.Fleet;
import waves.control.ledger.Inbound;
import waves.control.ledger.Ledger;
import waves.control.ledger.SeedRoom;
import waves.control.ledger.WayBack;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.CountedLoad;
import waves.control.proto.LinkUsage;
import waves.planner.api.ClusterView;
import waves.planner.api.ClusterView.Split;
import waves.planner.api.Offers;
import waves.planner.cost.Backlog;
import waves.planner.cost.CostModel;
import waves.planner.links.LinkState;
import waves.planner.links.SampledTraffic;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.planner.work.SeedWait;
import waves.planner.work.Storage;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;

/** The ledger and the agents' connections, as the dispatcher sees them. */
final class LiveClusterView implements ClusterView {
  private final Ledger ledger;
  private final AgentRegistry registry;
  private final LeaderAttempts flights;
  private final Leases leases;
  private final Seeder seeder;
  private final BookingTracker bookings;
  private final SchedulerEffects effects;
  private final Supervisor planner;
  private final Runnable onBackgroundDone;

  private VmTable watched = new VmTable();
  private VmTable handedOut = new VmTable();

  LiveClusterView(
      Ledger ledger,
      AgentRegistry registry,
      LeaderAttempts flights,
      Leases leases,
      Seeder seeder,
      BookingTracker bookings,
      SchedulerEffects effects,
      Supervisor planner,
      Runnable onBackgroundDone) {
    this.ledger = ledger;
    this.registry = registry;
    this.flights = flights;
    this.leases = leases;
    this.seeder = seeder;
    this.bookings = bookings;
    this.effects = effects;
    this.planner = planner;
    this.onBackgroundDone = onBackgroundDone;
  }

  @Override
  public long revision() {
    return ledger.revision() + registry.impediments.revision();
  }

  @Override
  public long workRevision() {
    return ledger.workRevision() + registry.impediments.revision();
  }

  @Override
  public Supplier<Backlog> backlog() {
    return asMeasured(ledger.backlog(epochMs()));
  }

  @Override
  public Supplier<Backlog> backlogOf(List<String> vms) {
    return asMeasured(Backlogs.near(ledger, vms, registry::isConnected, epochMs()));
  }

  private Supplier<Backlog> asMeasured(Supplier<Backlog> work) {
    return seeder.backlogs().of(work, epochMs());
  }

  @Override
  public Iterator<String> takeWatched() {
    String hall = inventory().evacuation().from();
    List<String> names = new ArrayList<>();
    VmTable now = ledger.fleet().copyOfAll();
    now.changesFrom(
        watched,
        (_, vm) -> {
          if (vm != null && (vm.goal() != null || vm.host().hall().equals(hall))) {
            names.add(vm.name());
          }
        });
    watched = now;
    return names.iterator();
  }

  @Override
  public void takeNewWork(BiConsumer<String, Goal> work) {
    VmTable now = ledger.fleet().copyOfAll();
    now.changesFrom(
        handedOut,
        (old, vm) -> {
          if (vm != null
              && vm.goal() instanceof Goal goal
              && (old == null || !goal.equals(old.goal()) || !vm.vm().equals(old.vm()))) {
            work.accept(vm.name(), goal);
          }
        });
    handedOut = now;
  }

  @Override
  public List<Vm> vmsIn(String hall) {
    Fleet fleet = ledger.fleet();
    return fleet.files().hostsOf(hall).stream()
        .flatMap(host -> fleet.residents(host.name()).stream())
        .map(vm -> fleet.get(vm).vm())
        .toList();
  }

  @Override
  public Site inventory() {
    return ledger.fleet().site();
  }

  @Override
  public CostModel costs(HallPair halls) {
    return CostModel.of(ledger.assumesMtu() ? inventory().withAssumedMtu() : inventory())
        .apart(leases.accounts().roundTripS(halls));
  }

  @Override
  public Controls controls() {
    return ledger.controls();
  }

  @Override
  public long epochMs() {
    return effects.epochMs();
  }

  @Override
  public @Nullable Vm vm(String name) {
    VmState tracked = ledger.fleet().find(name);
    return tracked != null && tracked.present() ? tracked.vm() : null;
  }

  @Override
  public Host host(String name) {
    return ledger.fleet().host(name);
  }

  @Override
  public Map<String, Double> slowHosts() {
    return leases.slowHosts().rates();
  }

  @Override
  public double streamCeilingBytesPerS() {
    return leases.slowHosts().streamBytesPerS();
  }

  @Override
  public @Nullable Goal goal(String vm) {
    VmState tracked = ledger.fleet().find(vm);
    return tracked == null ? null : tracked.goal();
  }

  @Override
  public String cameFrom(String vm) {
    return ledger.fleet().get(vm).cameFrom();
  }

  @Override
  public List<String> members(String group) {
    return ledger.fleet().members(group);
  }

  @Override
  public Collection<Split> splits() {
    return ledger.fleet().splits().stream()
        .filter(split ->
            members(split.getGroup()).stream()
                .anyMatch(vm -> !flights.holds(ledger.fleet().get(vm), epochMs())))
        .map(split -> new Split(split.getGroup(), split.getSinceEpochMs(), split.getRetreating()))
        .toList();
  }

  @Override
  public boolean isLogSlow(double nowS) {
    return flights.gate().isLogSlow(inventory().limits().maxDowntimeS(), nowS);
  }

  @Override
  public @Nullable String stall(double nowS) {
    return flights.gate().stall(nowS);
  }

  @Override
  public boolean reachable(String host) {
    return registry.reachable(host);
  }

  @Override
  public boolean mayStart(String vm) {
    VmState tracked = ledger.fleet().find(vm);
    return tracked != null
        && reachable(tracked.host().name())
        && Admissions.mayStart(ledger, tracked)
        && registry.impediments.holder(tracked) == null;
  }

  @Override
  public @Nullable SeedWait seedWait(String vm, double nowS) {
    return ledger.fleet().find(vm) instanceof VmState known && known.goal() != null
        ? seeder.placer().waitOf(known, nowS)
        : null;
  }

  @Override
  public List<Storage> storageAt(Host destination, String vm) {
    return seeder.reads().storageAt(destination, vm);
  }

  @Override
  public double seedingS(String drain, double nowS) {
    return seeder.scheduler().forecastsS(nowS).getOrDefault(drain, 0.0);
  }

  @Override
  public List<PressingSeed> pressingSeeds() {
    return isSeeding() ? seeder.scheduler().pressing() : List.of();
  }

  @Override
  public boolean seedsFillLinks(HallPair halls, int priority) {
    return seeder.scheduler().fillsLinks(halls, priority);
  }

  @Override
  public Offers offers() {
    return bookings;
  }

  @Override
  public boolean hasStuckSeeds(double nowS) {
    return seeder.scheduler().isStuck(nowS);
  }

  @Override
  public boolean isSeeding() {
    return seeder.scheduler().isCopyingForMoves();
  }

  @Override
  public boolean isImpeded(String vm) {
    return registry.impediments.current().guests().containsKey(vm);
  }

  @Override
  public boolean mayEnter(String vm, String host) {
    return Inbound.mayEnter(ledger, ledger.fleet().get(vm), host(host));
  }

  @Override
  public boolean fits(String vm, String host) {
    VmState tracked = ledger.fleet().find(vm);
    Host destination = ledger.fleet().findHost(host);
    return tracked != null
        && destination != null
        && reachable(host)
        && streamMismatch(tracked.host().name(), host) == null
        && registry.impediments.mayGoTo(vm, host)
        && (tracked.goal() == null || SeedRoom.hasDisksOn(ledger, tracked, host))
        && Admissions.fits(ledger, tracked, destination)
        && !registry.sightings.bars(vm, host);
  }

  @Override
  public @Nullable String streamMismatch(String source, String destination) {
    return StreamFormats.mismatch(registry.find(source), registry.find(destination));
  }

  @Override
  public boolean hasMixedAgents() {
    return registry.streamFormats.size() > 1
        && StreamFormats.areMixed(
            ledger.fleet().site().hosts().stream().map(host -> registry.find(host.name())));
  }

  @Override
  public double loggedChatterBytesPerS(String link) {
    var points = ledger.history().usage();
    return points.isEmpty() || points.getLast().getVmsLeft() == 0
        ? 0
        : points.getLast().getLinksList().stream()
            .filter(usage -> usage.getLink().equals(link))
            .mapToDouble(LinkUsage::getChatterBytesPerS)
            .sum();
  }

  @Override
  public @Nullable LinkState loggedState(String link, boolean inward) {
    CountedLoad last = UsageRecorder.lastCounted(ledger, link, inward);
    return last == null
        ? null
        : new LinkState(last.getCapacityBytesPerS(), last.getOthersBytesPerS(), true);
  }

  @Override
  public @Nullable SampledTraffic sampledTraffic() {

    return registry.flows.estimate(inventory(), registry.crossed.halls());
  }

  @Override
  public Site outbound() {
    return WayBack.outbound(ledger.fleet());
  }

  @Override
  public double carriedBytes(Hop hop) {
    return leases.accounts().of(hop).carriedBytes;
  }

  @Override
  public double outageS(String link, double fromS, double toS) {
    return leases.accounts().outages(link).secondsBetween(fromS, toS);
  }

  @Override
  public List<String> hostsThatClog(String link) {
    return leases.hostsThatClog(link);
  }

  @Override
  public <T> void background(Supplier<T> work, Consumer<T> then) {
    planner.background(work, then, onBackgroundDone);
  }
}
