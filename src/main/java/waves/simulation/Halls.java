package waves.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import waves.control.flows.FlowKey;
import waves.control.ledger.Ledger;
import waves.control.proto.Attempt;
import waves.control.proto.Entry;
import waves.control.proto.Progress;
import waves.control.proto.Transfer;
import waves.site.Power;
import waves.world.Fault;
import waves.world.VirtualSwitches;

/** The hosts of both halls, and the links and streams between them. */
final class Halls {
  final Scene scene;
  final Parts parts;
  final int scale;
  final Network network;
  final SimulatedLinks links;
  final PortPeaks ports = new PortPeaks();
  final Schedule schedule;
  final DiskImages images;
  final SimulatedControlPlane controlPlane;

  /** The VMs whose disks have an index. */
  final Set<String> indexed = new HashSet<>();

  /** By VM, the preparation for which its disks were last read. A seed's index has none. */
  final Map<String, Long> indexedFor = new HashMap<>();

  /** Those whose index was made in another hall, and lies on their store. */
  final Set<String> stored = new HashSet<>();

  final VirtualSwitches<FlowKey> switches;
  final Map<String, SimulatedHost> hosts = new LinkedHashMap<>();
  final List<Stream> streams = new ArrayList<>();

  /** The VMs that have begun to run on another host, until the operator has read their status. */
  final List<String> switched = new ArrayList<>();

  /** Whether {@link Stalls} are going on. */
  boolean stalling;

  /** How many guests have been started, which numbers the versions of their data. */
  long starts;

  /** The VMs that tenants have added to the site's. */
  final List<String> created = new ArrayList<>();

  /** The attempts whose destination's copy died before it ever ran. */
  final List<Attempt> stillborn = new ArrayList<>();

  /** Shared by the streams, since each is polled several times a second. */
  final Progress.Builder progress = Progress.newBuilder();

  /** Hears of each attempt whose source begins to copy. */
  Consumer<Attempt> copyWatcher = _ -> {};

  /** Hears of each entry that any replica has applied. */
  BiConsumer<Entry, Ledger> entryWatcher = (_, _) -> {};

  private final Map<Long, DiskCopyFlow> diskCopies = new HashMap<>();
  private final ListMultimap<String, DiskCopyFlow> diskCopiesByVm = ArrayListMultimap.create();
  private BiConsumer<Fault.Step, Attempt> watcher = (_, _) -> {};

  Halls(Scene scene, Setup setup, Writer scheduleCsv) {
    this.scene = scene;
    parts = setup.parts();
    scale = setup.scale();
    network = new Network(scene, setup.roundTripS());
    links = new SimulatedLinks(scene);
    controlPlane = new SimulatedControlPlane(this, setup.seed());
    switches = VirtualSwitches.keyed(scene.world);
    schedule = new Schedule(scene, scheduleCsv);
    images = new DiskImages(scene.world.site(), scene::nowS, scene::record);
    scene
        .world
        .site()
        .hosts()
        .forEach(host -> hosts.put(host.name(), new SimulatedHost(this, host)));
    scene.world.site().vms().forEach(vm -> host(vm.host()).hypervisor.boot(vm));
  }

  DiskCopyFlow diskCopy(Transfer transfer) {
    return diskCopies.computeIfAbsent(
        transfer.getId(),
        _ -> {
          var copy = new DiskCopyFlow(scene.world, transfer);
          copy.setShutOff(host(transfer.getSource()).hypervisor.isShutOff(transfer.getVm()));
          diskCopiesByVm.put(transfer.getVm(), copy);
          return copy;
        });
  }

  /** An owner has started the VM on this host, or shut it off. Its traffic and writes follow. */
  void turned(String vm, String host, Power power) {
    refreshStreams();
    diskCopiesByVm.get(vm).forEach(copy -> copy.setShutOff(power != Power.ON));
    refreshStreams();
    if (power == Power.ON) {
      links.runs(vm, host);
    } else {
      links.ends(vm);
    }
  }

  SimulatedHost host(String name) {
    return requireNonNull(hosts.get(name), name);
  }

  /** Calls the watcher at each step of each switchover, before anything follows from it. */
  void watchSteps(BiConsumer<Fault.Step, Attempt> next) {
    watcher = watcher.andThen(next);
  }

  void reached(Fault.Step step, Attempt attempt) {
    watcher.accept(step, attempt);
  }

  void refreshStreams() {
    List.copyOf(streams).forEach(Stream::refresh);
  }

  /** The destination has begun or ceased to take this attempt's stream. */
  void refreshStreamOf(Attempt attempt) {
    for (Stream stream : List.copyOf(streams)) {
      if (stream.id == attempt.getId()) {
        stream.checkAdmission();
        stream.refresh();
      }
    }
  }
}
