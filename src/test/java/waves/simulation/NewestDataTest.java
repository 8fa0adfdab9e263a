package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.GuestState;
import waves.control.proto.Leave;
import waves.control.proto.OpenFile;
import waves.control.proto.Reply;
import waves.simulation.SimulatedHypervisor.Data;
import waves.site.Host;
import waves.site.Power;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/**
 * Through restores, namesakes and new files, no rack is safe that holds or serves a VM's newest
 * data, unless the operator left it there. Owners copy definitions between hosts, and start any of
 * them. The start that came last has written the VM's newest data.
 */
class NewestDataTest {
  private static final int STEPS = 30;
  private static final String STORE = "nfs";
  private static final String STORES_RACK = "r3";
  private static final List<String> NAMES = List.of("vm0", "vm1");

  /** A drill reads status only through a VM of its site. */
  private static final Vm BYSTANDER = Drill.hall(3).site().vms().getLast().on("b3");

  /** One host's copy of a VM, which its UUID tells from a namesake. */
  private record Copy(Host host, String name, Data data) {}

  private final Site site =
      Drill.hall(3)
          .site()
          .withVms(List.of(BYSTANDER))
          .withStores(List.of(new Store(STORE, "a", List.of(STORES_RACK), 0, "")));
  private final Drill drill = Drill.restorable(World.asGuessed(site));
  private final Random random = new Random();
  private final List<String> history = new ArrayList<>();
  private final Map<String, Runnable> poweredOff = new HashMap<>();

  /** Each as its name and host. */
  private final Set<List<String>> left = new HashSet<>();

  private int backup;
  private int uuids;

  /**
   * Whether owners also act while no leader is up, and in silences that are too short to notice.
   */
  private boolean hidesRuns;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("waves.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noSafeRackHoldsOrServesAVmsNewestData(long seed) {
    random.setSeed(new Random(seed).nextLong());
    for (int i = 0; i < 6; i++) {
      actAsOwner(any(site.hosts()));
    }
    survey();
    backup = drill.pass(10).simulation.log.size();
    int evacuatesAt = random.nextInt(STEPS * 2 / 3);
    for (int step = 0; step < STEPS; step++) {
      act();
      if (step >= evacuatesAt) {
        // A restore may have undone it.
        var evacuate = Command.newBuilder().setEvacuate(Evacuate.newBuilder().setAnyway(true));
        if (step == evacuatesAt) {
          drill.pass(5).simulation.begin(evacuate);
        } else {
          drill.pass(5).ask(evacuate);
        }
      }
      drill.pass(5);
      check();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thatHoldsForRunsThatNobodyWatched(long seed) {
    hidesRuns = true;
    noSafeRackHoldsOrServesAVmsNewestData(seed);
  }

  private void actUnseen(Host host) {
    boolean isShort = random.nextBoolean();
    history.add(isShort ? host.name() + " is silent for three steps" : "no leader for six steps");
    if (isShort) {
      drill.fault(Fault.Action.PAUSE, host.name(), 3);
    } else {
      drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 12);
    }
    for (int i = 0; i < (isShort ? 3 : 6); i++) {
      actAsOwner(isShort || i > 1 ? host : any(site.hosts().stream().filter(this::isOn).toList()));
      drill.pass(0.5);
    }
    drill.pass(20);
  }

  private void act() {
    Host host = any(site.hosts().stream().filter(this::isOn).toList());
    if (hidesRuns && random.nextInt(3) == 0) {
      actUnseen(host);
      return;
    }
    switch (random.nextInt(14)) {
      case 0 -> survey();
      case 1 -> {
        history.add("backup");
        backup = drill.simulation.log.size();
      }
      case 2 -> restore(host);
      case 3 -> {
        history.add("failover");
        drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 3).pass(10);
      }
      case 4 -> powerOff(host);
      case 5 -> withAny(copy -> isShutOff(copy) && random.nextBoolean(), this::leave);
      case 6, 7 -> {
        Fault.Action fault = any(List.of(Fault.Action.KILL, Fault.Action.PAUSE, Fault.Action.CUT));
        history.add("the agent of %s is away for four steps: %s".formatted(host.name(), fault));
        drill.fault(fault, host.name(), 12);
        for (int i = 0; i < 4; i++) {
          actAsOwner(host);
        }
        drill.pass(8);
      }
      default -> actAsOwner(host);
    }
  }

  private void actAsOwner(Host host) {
    String name = any(NAMES);
    SimulatedHypervisor hypervisor = hypervisor(host);
    boolean runsSomewhere =
        copies().stream().anyMatch(one -> one.name.equals(name) && !isShutOff(one));
    if (hypervisor.condition(name) == GuestState.ABSENT) {
      define(host, name);
    } else if (!hypervisor.isShutOff(name)) {
      turn(host, name, random.nextInt(4) == 0 ? Power.SAVED : Power.SHUT_OFF);
    } else if (random.nextInt(5) == 0) {
      history.add("undefine %s on %s".formatted(name, host.name()));
      hypervisor.delete(name);
    } else if (!runsSomewhere) {
      turn(host, name, Power.ON);
    }
  }

  private void turn(Host host, String name, Power power) {
    history.add("%s on %s: %s".formatted(name, host.name(), power));
    if (drill.simulation.halls.host(host.name()).turnAsOwner(name, power)) {
      left.remove(List.of(name, host.name()));
    }
  }

  /** The definition is a copy of another host's, with its disk, or else of a new VM. */
  private void define(Host host, String name) {
    List<Copy> others = copies().stream().filter(one -> one.name.equals(name)).toList();
    Data data = others.isEmpty() || random.nextInt(4) == 0 ? ofNewVm() : any(others).data;
    history.add("define %s on %s: %s %s".formatted(name, host.name(), data.uuid(), storeOf(data)));
    hypervisor(host).boot(row(name, host).withPower(Power.SHUT_OFF), data);
  }

  private Data ofNewVm() {
    OpenFile.Builder disk = OpenFile.newBuilder().setKey(++uuids).setTrace(OpenFile.Trace.LOCAL);
    return new Data("uuid" + uuids, disk.setStore(random.nextInt(3) == 0 ? STORE : "").build(), 0);
  }

  private static Vm row(String name, Host host) {
    return Drill.hall(2).site().vms().get(NAMES.indexOf(name)).on(host.name());
  }

  /** The files name any host that has a VM of the name, or leave the VM out. */
  private void survey() {
    List<Vm> rows = new ArrayList<>(List.of(BYSTANDER));
    for (String name : NAMES) {
      withAny(
          copy -> copy.name.equals(name) && random.nextInt(4) > 0,
          copy -> rows.add(row(name, copy.host)));
    }
    history.add("survey " + rows.stream().map(vm -> vm.name() + " on " + vm.host()).toList());
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site.withVms(rows))));
  }

  /** A host that has been off since the backup would have nobody to say what it has gained. */
  private void restore(Host silent) {
    history.add("restore while %s is silent".formatted(silent.name()));
    poweredOff.values().forEach(Runnable::run);
    poweredOff.clear();
    drill.pass(10).fault(Fault.Action.KILL, silent.name(), 1 + 50 * random.nextInt(2));
    drill.restore(backup).pass(20);
    check();
    drill.pass(40);
  }

  private void powerOff(Host host) {
    if (poweredOff.size() < 2) {
      history.add("power off " + host.name());
      // Its agent has had time to list what it holds.
      drill.pass(25);
      poweredOff.put(host.name(), drill.simulation.injector.cutPower(host.name()));
      drill.pass(30).ask(Command.newBuilder().setResolveHostOff(host.name()));
    }
  }

  private void leave(Copy copy) {
    var asked = Leave.newBuilder().addHosts(copy.host.name());
    if (drill.ask(Command.newBuilder().setLeave(asked)).getResult() == Reply.Result.ACCEPTED) {
      history.add("leave all on " + copy.host.name());
      hypervisor(copy.host).shutOff().forEach(name -> left.add(List.of(name, copy.host.name())));
    }
  }

  private void check() {
    List<String> safe = drill.lookAtRacksAndDisks().status().racks().safe();
    Predicate<Copy> isCutOff =
        copy ->
            storeOf(copy.data).isEmpty()
                ? copy.host.hall().equals("a") && safe.contains(copy.host.rack())
                : safe.contains(STORES_RACK);
    List<Copy> all = copies();
    for (Copy copy : all) {
      List<Copy> asNew =
          all.stream()
              .filter(other -> other.data.uuid().equals(copy.data.uuid()))
              .filter(other -> other.data.version() >= copy.data.version())
              .toList();
      boolean isNewest = asNew.stream().allMatch(other -> other.data.equals(copy.data));
      boolean isLeft =
          asNew.stream().anyMatch(one -> left.contains(List.of(one.name, one.host.name())));
      assertThat(isNewest && !isLeft && asNew.stream().allMatch(isCutOff))
          .as(() ->
              "%s are safe with %s (%s) on %s, after:%n%s"
                  .formatted(
                      safe,
                      copy.name,
                      copy.data.uuid(),
                      copy.host.name(),
                      String.join("\n", history)))
          .isFalse();
    }
  }

  private List<Copy> copies() {
    List<Copy> copies = new ArrayList<>();
    for (Host host : site.hosts()) {
      for (String name : NAMES) {
        if (hypervisor(host).data(name) instanceof Data data) {
          copies.add(new Copy(host, name, data));
        }
      }
    }
    return copies;
  }

  private static String storeOf(Data data) {
    return requireNonNull(data.disk()).getStore();
  }

  private boolean isOn(Host host) {
    return !poweredOff.containsKey(host.name());
  }

  private boolean isShutOff(Copy copy) {
    return hypervisor(copy.host).isShutOff(copy.name);
  }

  private SimulatedHypervisor hypervisor(Host host) {
    return drill.simulation.halls.host(host.name()).hypervisor;
  }

  private void withAny(Predicate<Copy> fits, Consumer<Copy> action) {
    List<Copy> found = copies().stream().filter(fits).toList();
    if (!found.isEmpty()) {
      action.accept(any(found));
    }
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
