package waves.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.site.BadInput;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;
import waves.world.World;

/** A run's evidence, sorted by what it is about. */
public final class RunEvidence {
  /** How soon migration must follow a change of room or of a setting. */
  static final double REACTION_S = 3;

  /** The same for a change of room, across a change of leader. */
  static final double FAILOVER_S = 10;

  final World world;
  final Site site;
  final EvidenceGaps gaps;
  final Faults faults;
  final OperatorSettings steering;
  final List<LinkHistory> links;
  final Groups groups;

  /** The VMs that the run began with. */
  final Set<String> listed;

  final List<Event> interventions = new ArrayList<>();
  final List<Event.RacksRead> racksReads;
  final List<Event.Image> images;

  /** By VM, and over the whole run. */
  final ListMultimap<String, DiskHistory> disks;

  final List<Event.DiskSent> diskStreams;
  final List<Event.DiskRead> diskReads;
  final List<Event.Indexed> indexes;
  final List<Event.DrainsRead> drainsReads;
  final List<Event.PortPeak> portPeaks;

  /** The drains of hosts, which outlast a change of halls. */
  final List<DrainHistory> drains;

  /** When an evacuation or a move may first have been asked for. */
  final double firstEvacuatedS;

  /** By the host that was dialled. */
  final ListMultimap<String, Event.Relayed> connections = ArrayListMultimap.create();

  final List<Event.Request> requests;
  final boolean acknowledged;

  /** Whether another evacuation followed it. */
  final boolean closed;

  /** What the world's times count from: the start of the run's first evacuation. */
  final double worldZeroS;

  /** The run's evacuations. Most runs are just one. */
  final List<RunEvidence> evacuations;

  /** Null unless it is one of several. */
  final @Nullable RunEvidence run;

  final double startS;
  final double endS;
  final double bytesPerRealByte;
  final double roundTripS;
  final double spareShare;
  int peakMoves;

  /** When the halls became its own. What began before was judged in the last evacuation. */
  double changedS = Double.NEGATIVE_INFINITY;

  private final Map<String, GuestHistory> guests = new LinkedHashMap<>();
  private final Map<String, Host> hosts = new HashMap<>();
  private final ListMultimap<String, Event> linkEvents = ArrayListMultimap.create();
  private final Set<String> sending = new HashSet<>();

  /** Takes each witness's record, in the order in which it was written. */
  public RunEvidence(World world, List<List<Event>> records) {
    this(world, records, null, false);
  }

  /** With a {@code run}, it is one evacuation of that. */
  RunEvidence(World world, List<List<Event>> records, @Nullable RunEvidence run, boolean closed) {
    this.world = world;
    this.closed = closed;
    this.run = run;
    site = world.site();
    listed = run == null ? world.guests().keySet() : run.listed;
    site.hosts().forEach(host -> hosts.put(host.name(), host));
    site.vms().forEach(vm -> guests.put(vm.name(), new GuestHistory(vm)));
    List<Event> events = new ArrayList<>();
    records.forEach(events::addAll);
    events.sort(Comparator.comparingDouble(Event::atS));
    events.forEach(this::file);

    List<Event.Run> runs = only(Event.Run.class, events);
    List<Event.FaultBegan> began = only(Event.FaultBegan.class, events);
    List<Event.Request> given = only(Event.Request.class, events);
    requests =
        given.stream().flatMap(asked -> EvacuationPeriods.spelledOut(this, asked, given)).toList();
    racksReads = only(Event.RacksRead.class, events);
    images =
        run == null
            ? only(Event.Image.class, events)
            : run.images.stream().filter(image -> image.atS() <= events.getLast().atS()).toList();
    diskStreams = only(Event.DiskSent.class, events);
    diskReads = only(Event.DiskRead.class, events);
    indexes = only(Event.Indexed.class, events);
    drainsReads = only(Event.DrainsRead.class, events);
    portPeaks = only(Event.PortPeak.class, events);
    drains = run == null ? DrainHistory.of(requests, drainsReads) : run.drains;
    firstEvacuatedS =
        requests.stream()
            .filter(request -> request.outcome() != Event.Outcome.REFUSED)
            .filter(request ->
                Set.of(Action.EVACUATE, Action.EVACUATE_HOSTS, Action.MOVE)
                    .contains(request.action()))
            .mapToDouble(Event.Request::sentS)
            .min()
            .orElse(Double.POSITIVE_INFINITY);
    List<Event.Unwitnessed> unwitnessed = only(Event.Unwitnessed.class, events);
    gaps = run == null ? new EvidenceGaps(records, runs, began, unwitnessed) : run.gaps;
    faults = new Faults(began, only(Event.FaultEnded.class, events), hosts.keySet());
    groups = run == null ? new Groups(site, requests, gaps) : run.groups;
    steering =
        new OperatorSettings(
            site,
            guests,
            run == null ? guests : run.guests,
            groups,
            faults,
            Lists.transform(requests, this::doubtedIfItMayUndo),
            unwitnessed);
    bytesPerRealByte = runs.isEmpty() ? 0 : runs.getFirst().bytesPerRealByte();
    roundTripS = runs.isEmpty() ? 0 : runs.getFirst().roundTripS();
    spareShare = runs.isEmpty() ? 0 : runs.getFirst().spareShare();
    endS = events.isEmpty() ? 0 : events.getLast().atS();
    OptionalDouble asked =
        Stream.of(
                Set.of(Action.EVACUATE, Action.EVACUATE_HOSTS),
                site.hasEvacuation()
                    ? Set.of(Action.MOVE, Action.MOVE_TO, Action.DRAIN)
                    : Set.of(Action.HALLS, Action.DRAIN))
            .flatMapToDouble(actions -> firstS(only(Event.Request.class, events), actions).stream())
            .findFirst();
    acknowledged = asked.isPresent() || (run != null && run.acknowledged);
    DoubleStream unseen =
        unwitnessed.stream()
            .filter(one -> one.mayBe().contains(Action.EVACUATE))
            .mapToDouble(Event::atS);
    startS =
        DoubleStream.concat(asked.stream(), unseen)
            .min()
            .orElse(events.isEmpty() ? 0 : events.getFirst().atS());
    worldZeroS = run == null ? startS : run.startS;
    double share = site.limits().migrationShare();
    links =
        world.linksInUse().stream()
            .map(link ->
                LinkHistory.of(
                    link, share, steering.budgetBytesPerS(link), linkEvents.removeAll(link.name())))
            .toList();
    guests.values().forEach(guest -> guest.close(endS));
    disks = run == null ? DiskHistory.of(this, only(Event.Attached.class, events)) : run.disks;
    List<Event.Request> changes =
        run == null ? EvacuationPeriods.changes(site, requests, gaps) : List.of();
    evacuations = changes.isEmpty() ? List.of(this) : EvacuationPeriods.of(this, events, changes);
  }

  public RunEvidence lastEvacuation() {
    return evacuations.getLast();
  }

  /** One of the run's evacuations, from 1. */
  public RunEvidence evacuation(int number) {
    if (number < 1 || number > evacuations.size()) {
      throw new BadInput(
          "The run's evacuations are numbered from 1 to " + evacuations.size() + ".");
    }
    return evacuations.get(number - 1);
  }

  public Collection<GuestHistory> guests() {
    return List.copyOf(guests.values());
  }

  /** A time of the evidence, as seconds since the acknowledgement. */
  public double since(double atS) {
    return atS - startS;
  }

  /** The guests that started in the hall to be emptied, but for those that were deleted in it. */
  List<GuestHistory> due() {
    return guests.values().stream()
        .filter(guest -> behind(guest.vm().host()))
        .filter(guest -> !guest.deleted() || !behind(guest.host()))
        .toList();
  }

  /** Whether the host is in the hall to be emptied. */
  boolean behind(String host) {
    Host known = hosts.get(host);
    return known != null && known.hall().equals(site.evacuation().from());
  }

  String hall(String host) {
    return host(host).hall();
  }

  LinkHistory link(Link link) {
    return links.stream().filter(one -> one.link().equals(link)).findAny().orElseThrow();
  }

  Host host(String name) {
    return Objects.requireNonNull(hosts.get(name), name);
  }

  /** The guest with those that were surely in its declared group throughout this time. */
  List<GuestHistory> unitOf(GuestHistory guest, double fromS, double toS) {
    return named(groups.sureUnit(guest.vm().name(), fromS, toS));
  }

  /** Every guest that was ever in the group. */
  List<GuestHistory> members(String group) {
    return named(
        groups.groupings.stream()
            .flatMap(grouping -> grouping.members().get(group).stream())
            .distinct()
            .toList());
  }

  List<GuestHistory> named(Collection<String> vms) {
    return vms.stream().map(guests::get).filter(Objects::nonNull).toList();
  }

  /**
   * For how long faults held up the switchover in which the guest stopped there and then. It is 0
   * if the guest was still stopped after they and their recovery were over.
   */
  double heldUpS(GuestHistory guest, String source, double stopS, double untilS) {
    var held = faults.heldUp(List.of(source, guest.destinationAt(stopS)), stopS, untilS);
    return held.contains(untilS) ? Faults.lengthS(held) : 0;
  }

  /**
   * Whether the guest was shut off on a host that the operator had declared off, and whose agent
   * the cluster need not have heard since. A running guest would have died with that host.
   */
  boolean mayBeGivenUp(GuestHistory guest, String host, double fromS, double toS) {
    return guest.wasShutOff(fromS, toS)
        && requests.stream()
            .filter(
                request -> request.action() == Action.HOST_OFF && request.names().contains(host))
            .filter(request -> request.outcome() != Event.Outcome.REFUSED && request.sentS() <= toS)
            .anyMatch(request -> fromS <= faults.heardByS(host, request.atS(), REACTION_S));
  }

  private void file(Event event) {
    switch (event) {
      case Event.Running e -> about(e.vm(), e);
      case Event.Resumed e -> about(e.vm(), e);
      case Event.ShutOff e -> about(e.vm(), e);
      case Event.Stopped e -> about(e.vm(), e);
      case Event.Destroyed e -> about(e.vm(), e);
      case Event.Crashed e -> about(e.vm(), e);
      case Event.Deleted e -> about(e.vm(), e);
      case Event.Created e -> {
        guests.computeIfAbsent(e.vm(), _ -> new GuestHistory(newcomer(e)));
        about(e.vm(), e);
      }
      case Event.Throttled e -> about(e.vm(), e);
      case Event.Receiving e -> about(e.vm(), e);
      case Event.Compared e -> about(e.vm(), e);
      case Event.StatusRead e -> about(e.vm(), e);
      case Event.Sending e -> {
        about(e.vm(), e);
        sending.add(e.vm());
        peakMoves = Math.max(peakMoves, sending.size());
      }
      case Event.Sent e -> {
        about(e.vm(), e);
        sending.remove(e.vm());
      }
      case Event.Arrived e -> linkEvents.put(e.link(), e);
      case Event.Flowing e -> linkEvents.put(e.link(), e);
      case Event.LinkLoad e -> linkEvents.put(e.link(), e);
      case Event.Relayed e -> connections.put(e.to(), e);
      case Event.Request request when request.action() == Action.HALLS -> {}
      case Event.Run _, Event.Request _ -> interventions.add(event);
      case Event.FaultBegan fault -> {
        interventions.add(fault);
        crashGuestsOf(fault);
      }
      default -> {}
    }
  }

  /** A move back of a VM that a drain moved last undoes that, and leaves its other requests. */
  private Event.Request doubtedIfItMayUndo(Event.Request back) {
    boolean mayUndo =
        back.action() == Action.MOVE_BACK
            && back.outcome() == Event.Outcome.ACKNOWLEDGED
            && named(back.names()).stream()
                .allMatch(guest ->
                    requests.stream()
                            .anyMatch(asked ->
                                asked.action() == Action.MOVE_TO
                                    && !guest.stopsDuring(asked.sentS(), back.atS()).isEmpty()
                                    && groups
                                        .possibleUnit(guest.vm().name(), asked.sentS(), back.atS())
                                        .contains(asked.names().getFirst()))
                        || drains.stream()
                            .anyMatch(drain ->
                                !guest.stopsDuring(drain.asked.sentS(), back.atS()).isEmpty()
                                    && named(
                                            groups.possibleUnit(
                                                guest.vm().name(), drain.asked.sentS(), back.atS()))
                                        .stream()
                                        .anyMatch(mate -> mate.wasOn(drain.hosts, back.atS()))));
    return mayUndo ? OperatorSettings.inDoubt(back) : back;
  }

  /** A hypervisor that is killed whole cannot record that its guests died. */
  private void crashGuestsOf(Event.FaultBegan fault) {
    if (fault.scope() == Event.Scope.HYPERVISORS && !fault.killedWitnesses().isEmpty()) {
      for (String host : fault.names()) {
        guests.forEach((vm, guest) -> guest.add(new Event.Crashed(fault.atS(), vm, host)));
      }
    }
  }

  private Vm newcomer(Event.Created e) {
    Limits limits = site.limits();
    return new Vm(
        e.vm(),
        e.host(),
        e.memoryBytes(),
        e.vcpus(),
        "",
        "",
        "",
        limits.maxDowntimeS(),
        limits.maxThrottle(),
        e.dirtyBytesPerS(),
        null,
        List.of());
  }

  private static OptionalDouble firstS(List<Event.Request> requests, Set<Action> actions) {
    return requests.stream()
        .filter(request -> request.outcome() == Event.Outcome.ACKNOWLEDGED)
        .filter(request -> actions.contains(request.action()))
        .mapToDouble(Event::atS)
        .findFirst();
  }

  private void about(String vm, Event event) {
    GuestHistory guest = guests.get(vm);
    if (guest != null) {
      guest.add(event);
    }
  }

  private static <T> List<T> only(Class<T> type, List<Event> events) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
