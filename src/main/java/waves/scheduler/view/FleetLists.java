package waves.scheduler.view;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Enums;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Request;
import waves.control.proto.Scope;
import waves.scheduler.api.FleetFilter;
import waves.scheduler.api.FleetHost;
import waves.scheduler.api.FleetHost.Service;
import waves.scheduler.api.FleetVm;
import waves.scheduler.api.VmStatus;
import waves.site.BadInput;
import waves.site.Host;
import waves.site.Site;

/** Lists the hosts and the VMs that pass a filter, in the order of their names. */
public final class FleetLists {
  /** What the VMs of one host take of it. */
  private static final class Load {
    int vms;
    long memoryBytes;
    double vcpus;

    void add(VmState vm) {
      memoryBytes += vm.vm().roomBytes();
      vcpus += vm.vm().vcpus();
    }
  }

  private final StatusSnapshot.Facts facts;
  private final FleetFilter filter;
  private final Site site;

  /** By name, each host less what a control plane reserves, and what strays take of it. */
  private final Map<String, Host> usable;

  /** The hosts that an earlier evacuation has emptied, and that take no guests. */
  private final Set<String> closed;

  /** The hosts that pass the filter's hall, rack, host and label. */
  private List<HostFacts> hosts;

  FleetLists(
      StatusSnapshot.Facts facts,
      Map<String, Host> usable,
      Set<String> closed,
      FleetFilter filter) {
    if (facts.site() == null) {
      throw new BadInput("The cluster has no inventory yet. Run: waves survey SITE");
    }
    this.facts = facts;
    this.filter = filter;
    this.usable = usable;
    this.closed = closed;
    site = facts.site();
    hosts = facts.hosts();
    narrow("in hall", filter.hall(), (host, hall) -> host.hall().equals(hall));
    narrow("in rack", filter.rack(), (host, rack) -> host.rack().equals(rack));
    narrow("named", filter.host(), (host, name) -> host.name().equals(name));
    narrow("with the label", filter.label(), (host, label) -> host.labels().contains(label));
  }

  /** A name that no host has is refused, since an empty list would pass for an empty host. */
  private void narrow(String what, @Nullable String wanted, BiPredicate<Host, String> has) {
    if (wanted == null) {
      return;
    } else if (facts.hosts().stream().noneMatch(host -> has.test(host.host(), wanted))) {
      throw new BadInput(
          "The cluster has no host %s \"%s\". To list them all, run: waves hosts"
              .formatted(what, wanted));
    }
    hosts = hosts.stream().filter(host -> has.test(host.host(), wanted)).toList();
  }

  public List<FleetHost> hosts() {
    Service state = state(Service.class);
    Map<String, Load> loads = loads();
    Map<String, String> drains = new HashMap<>();
    for (Request drain : facts.rows().drains().values()) {
      if (drain.getEndedEpochMs() == 0) {
        drain.getOutList().forEach(host -> drains.putIfAbsent(host, drain.getName()));
      }
    }
    return hosts.stream()
        .map(host ->
            row(
                host,
                loads.getOrDefault(host.host().name(), new Load()),
                drains.get(host.host().name())))
        .filter(host -> state == null || host.state() == state)
        .sorted(Comparator.comparing(FleetHost::host))
        .toList();
  }

  /** A VM in mid-migration takes room on both of its hosts. */
  private Map<String, Load> loads() {
    Map<String, Load> loads = new HashMap<>();
    for (VmState vm : facts.vms()) {
      if (vm.present() || vm.keepsPlace()) {
        Load load = loads.computeIfAbsent(vm.host().name(), _ -> new Load());
        load.vms += vm.present() ? 1 : 0;
        load.add(vm);
      }
      if (movingTo(vm) instanceof String destination) {
        loads.computeIfAbsent(destination, _ -> new Load()).add(vm);
      }
    }
    return loads;
  }

  private FleetHost row(HostFacts known, Load load, @Nullable String drain) {
    Host host = Objects.requireNonNull(usable.get(known.host().name()));
    double vcpus = host.cores() * site.limits().vcpusPerCore();
    boolean cordoned = facts.powerOff().cordoned().contains(host.name());
    Service state;
    if (known.agent().getOff()) {
      state = Service.OFF;
    } else if (!known.connected() || (known.listing() == null && !known.awaited())) {
      state = Service.SILENT;
    } else if (facts.powerOff().drained().contains(host.name())
        || isEvacuated(host)
        || closed.contains(host.name())) {
      state = Service.DRAINING;
    } else {
      state = cordoned ? Service.CORDONED : Service.UP;
    }
    return new FleetHost(
        host.name(),
        host.hall(),
        host.rack(),
        state,
        cordoned,
        drain,
        load.vms,
        host.memoryBytes(),
        load.memoryBytes,
        Math.max(0, host.memoryBytes() - load.memoryBytes),
        vcpus,
        load.vcpus,
        Math.max(0, vcpus - load.vcpus),
        known.host().labels());
  }

  private boolean isEvacuated(Host host) {
    Scope emptying = facts.emptying();
    return host.hall().equals(facts.rows().fromHall())
        && (emptying.getWholeHall() || emptying.getHostsList().contains(host.name()));
  }

  public List<FleetVm> vms() {
    VmStatus.State wanted = state(VmStatus.State.class);
    Set<String> on = hosts.stream().map(host -> host.host().name()).collect(toSet());
    // A VM's last host may have left the inventory.
    boolean anywhere =
        Stream.of(filter.hall(), filter.rack(), filter.host(), filter.label())
            .allMatch(Objects::isNull);
    List<FleetVm> rows = new ArrayList<>();
    for (VmState vm : facts.vms()) {
      if ((anywhere || on.contains(vm.host().name()))
          && (filter.app() == null || filter.app().equals(vm.vm().app()))
          && (filter.group() == null || filter.group().equals(vm.group()))) {
        VmStatus.State state = facts.rows().stateNow(vm);
        if (wanted == null || state == wanted) {
          rows.add(row(vm, state));
        }
      }
    }
    rows.sort(Comparator.comparing(FleetVm::vm));
    return rows;
  }

  private FleetVm row(VmState vm, VmStatus.State state) {
    Host host = vm.host();
    return new FleetVm(
        vm.name(),
        state,
        vm.vm().power(),
        host.name(),
        host.hall(),
        host.rack(),
        facts.rows().silent().contains(host.name()),
        vm.vm().memoryBytes(),
        vm.vm().vcpus(),
        vm.vm().app(),
        vm.group(),
        movingTo(vm));
  }

  private @Nullable String movingTo(VmState vm) {
    return facts.rows().flights().get(vm.name()) instanceof OpenAttempt flight && flight.undecided()
        ? flight.attempt().getDestination()
        : null;
  }

  private <E extends Enum<E>> @Nullable E state(Class<E> states) {
    return filter.state() == null ? null : stateNamed(states, filter.state());
  }

  /** The state of that name, in any case. */
  public static <E extends Enum<E>> E stateNamed(Class<E> states, String name) {
    return Enums.getIfPresent(states, name.toUpperCase(Locale.ROOT))
        .toJavaUtil()
        .orElseThrow(() ->
            new BadInput(
                "There is no state \"%s\". The states are %s."
                    .formatted(
                        name,
                        Stream.of(states.getEnumConstants())
                            .map(Enum::name)
                            .collect(joining(", ")))));
  }
}
