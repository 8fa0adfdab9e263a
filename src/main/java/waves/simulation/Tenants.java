package waves.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import waves.audit.evidence.Event;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Power;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Script;
import waves.world.World;

/** Plays {@code churn.csv}. It knows the hall by the evidence, as a cloud's own records would. */
final class Tenants {
  private final Site site;
  private final Map<String, Host> hosts;
  private final ScriptPlayer.Effects effects;
  private final Deque<Script.Churn> toCome;
  private final Set<String> toDelete = new LinkedHashSet<>();
  private final Map<String, Vm> vms = new HashMap<>();
  private final SetMultimap<String, String> copiesByHost = HashMultimap.create();

  /** By VM, the hosts with a copy that has run. There are two until a move has settled. */
  private final SetMultimap<String, String> homes = HashMultimap.create();

  private final Set<String> stopped = new HashSet<>();
  private final Set<String> shutOff = new HashSet<>();
  private final Map<String, String> lastHosts = new HashMap<>();

  /** By VM, the state that its owner wants and has yet to get. */
  private final Map<String, Power> toTurn = new LinkedHashMap<>();

  private final Set<List<String>> safeRacks = new HashSet<>();
  private final Set<String> emptyHosts = new HashSet<>();

  /** By fault, the hosts that have no power. */
  private final SetMultimap<Integer, String> powerCuts = HashMultimap.create();

  Tenants(World world, ScriptPlayer.Effects effects) {
    site = world.site();
    hosts = Maps.uniqueIndex(site.hosts(), Host::name);
    this.effects = effects;
    toCome = new ArrayDeque<>(world.script().churn());
    site.vms().forEach(vm -> vms.put(vm.name(), vm));
  }

  void saw(Event event) {
    switch (event) {
      case Event.Receiving(_, String vm, String host, _) -> copiesByHost.put(host, vm);
      case Event.ShutOff off -> shutOff.add(off.vm());
      case Event.Resumed start -> shutOff.remove(start.vm());
      case Event.Running(_, String vm, String host, _, _, boolean paused) -> {
        if (!paused) {
          shutOff.remove(vm);
        }
        lastHosts.put(vm, host);
        copiesByHost.put(host, vm);
        homes.put(vm, host);
        stopped.remove(vm);
      }
      case Event.Stopped stop -> stopped.add(stop.vm());
      case Event.Destroyed(_, String vm, String host) -> drop(vm, host);
      case Event.Deleted(_, String vm, String host) -> drop(vm, host);
      case Event.Crashed(_, String vm, String host) -> drop(vm, host);
      case Event.RacksRead read ->
          read.safe().forEach(rack -> safeRacks.add(List.of(read.hall(), rack)));
      case Event.DrainsRead read -> {
        emptyHosts.clear();
        read.drains().forEach(drain -> emptyHosts.addAll(drain.empty()));
      }
      case Event.FaultBegan fault when fault.action().equals(SimulatedFaultInjector.POWER_CUT) ->
          powerCuts.putAll(fault.id(), fault.names());
      case Event.FaultEnded end -> powerCuts.removeAll(end.id());
      default -> {}
    }
  }

  boolean holdsNothing(String host) {
    return !copiesByHost.containsKey(host);
  }

  /** A guest that is switching over is deleted once it has. */
  void play(double nightS) {
    while (!toCome.isEmpty() && toCome.getFirst().atS() <= nightS) {
      Script.Churn next = toCome.removeFirst();
      switch (next.act()) {
        case CREATE -> create(next);
        case DELETE -> toDelete.add(next.vm());
        case START -> toTurn.put(next.vm(), Power.ON);
        case STOP -> toTurn.put(next.vm(), Power.SHUT_OFF);
      }
    }
    toTurn
        .entrySet()
        .removeIf(wish ->
            !homes.containsKey(wish.getKey())
                || shutOff.contains(wish.getKey()) == (wish.getValue() != Power.ON));
    toTurn.forEach(this::turn);
    toDelete.removeIf(vm -> !copiesByHost.containsValue(vm));
    for (String vm : toDelete) {
      if (homes.get(vm).size() == 1 && !stopped.contains(vm)) {
        effects.delete(vm, homes.get(vm).iterator().next());
      }
    }
  }

  /** An owner tries again while a move bars the VM, or its host lacks power or room. */
  private void turn(String name, Power power) {
    Vm vm = requireNonNull(vms.get(name));
    Host host = hosts.get(lastHosts.get(name));
    if (host != null
        && !stopped.contains(name)
        && !powerCuts.containsValue(host.name())
        && (power != Power.ON || hasRoom(host, vm.memoryBytes(), vm.vcpus()))) {
      effects.turn(name, host.name(), power);
    }
  }

  private void create(Script.Churn asked) {
    Host wanted =
        site.hosts().stream()
            .filter(host -> host.name().equals(asked.host()))
            .findAny()
            .orElseThrow();
    Limits limits = site.limits();
    Stream.concat(Stream.of(wanted), site.hosts().stream())
        .filter(host -> host.hall().equals(wanted.hall()) && takes(host, asked))
        .findFirst()
        .map(host ->
            new Vm(
                asked.vm(),
                host.name(),
                asked.memoryBytes(),
                asked.vcpus(),
                "",
                "",
                "",
                limits.maxDowntimeS(),
                limits.maxThrottle(),
                0.0,
                null,
                List.of()))
        .ifPresent(vm -> {
          vms.put(vm.name(), vm);
          copiesByHost.put(vm.host(), vm.name());
          effects.create(vm);
        });
  }

  private boolean takes(Host host, Script.Churn asked) {
    if (safeRacks.contains(List.of(host.hall(), host.rack()))
        || emptyHosts.contains(host.name())
        || powerCuts.containsValue(host.name())) {
      return false;
    }
    return hasRoom(host, asked.memoryBytes(), asked.vcpus());
  }

  private boolean hasRoom(Host host, long memoryBytes, double vcpus) {
    List<Vm> there =
        Sets.union(copiesByHost.get(host.name()), effects.reservedOn(host.name())).stream()
            .filter(vm -> !shutOff.contains(vm))
            .map(vms::get)
            .filter(Objects::nonNull)
            .toList();
    return there.stream().mapToLong(Vm::memoryBytes).sum() + memoryBytes <= host.memoryBytes()
        && there.stream().mapToDouble(Vm::vcpus).sum() + vcpus
            <= host.cores() * site.limits().vcpusPerCore();
  }

  private void drop(String vm, String host) {
    copiesByHost.remove(host, vm);
    homes.remove(vm, host);
  }
}
