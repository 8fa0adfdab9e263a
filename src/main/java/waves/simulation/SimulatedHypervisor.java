package waves.simulation;

import static java.util.Objects.requireNonNull;
import static waves.world.Defects.Kind.NO_RESUME;
import static waves.world.Defects.Kind.PAUSED;
import static waves.world.Defects.Kind.UNMIGRATABLE;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.control.host.Holding;
import waves.control.host.HypervisorAnswer;
import waves.control.proto.Attempt;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.OpenFile;
import waves.control.proto.Transfer;
import waves.control.proto.UseMark;
import waves.site.Addresses;
import waves.site.Host;
import waves.site.Power;
import waves.site.Vm;
import waves.world.VirtualSwitches;

/** One host's copies of guests. It outlives its agent, and fences nothing. */
final class SimulatedHypervisor {
  /**
   * A guest's state: how often it has been resumed, what stands for its memory's checksum, and
   * whether its owner has paused it or shut it off. A move's stop and resume leave that as it is.
   */
  record State(long run, long checksum, boolean paused, Power power, Data data) {
    static final State BLANK = new State(0, 0, false, Power.ON, Data.NONE);

    boolean isShutOff() {
      return power != Power.ON;
    }
  }

  /**
   * What a guest's definition and its disk hold. A move carries it along.
   *
   * @param uuid empty if the hypervisor lists none
   * @param disk as the guest's listing has it, or null to list none
   * @param version the number of the start that last wrote it. A later start has a higher number
   */
  record Data(String uuid, @Nullable OpenFile disk, long version) {
    static final Data NONE = new Data("", null, 0);
  }

  private static final class Copy {
    final long memoryBytes;
    final double vcpus;
    final long mac;
    GuestState condition = GuestState.INCOMING;
    State state = State.BLANK;
    boolean ranHere;

    /** The number of its owner's last start of it here, or 0. */
    long lastStart;

    boolean refusedToResume;

    /** The last that sent it or received it, or 0. */
    long attempt;

    /** The copies of its disk that that attempt carried, if any. */
    @Nullable Transfer disks;

    /** It was that attempt which stopped it. */
    boolean held;

    Copy(String vm, long memoryBytes, double vcpus) {
      mac = Addresses.key(VirtualSwitches.macOf(vm));
      this.memoryBytes = memoryBytes;
      this.vcpus = vcpus;
    }
  }

  private static final HypervisorAnswer FOREIGN =
      new HypervisorAnswer(HypervisorAnswer.Kind.FOREIGN, "it is another copy");

  /** While above 0, no guest can be resumed. */
  int storageCuts;

  /** Whether it lists its guests as having an NVRAM or a TPM of each host's own. */
  boolean hasLocalState;

  private final Scene scene;
  private final Halls halls;
  private final Host host;
  private final Runnable onChange;
  private final Runnable onUnasked;
  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private @Nullable List<Guest> listing;
  private boolean listed;

  /** {@code onUnasked} hears of each guest that starts or ends by no doing of the agent's. */
  SimulatedHypervisor(Halls halls, Host host, Runnable onChange, Runnable onUnasked) {
    this.onUnasked = onUnasked;
    this.onChange = onChange;
    this.halls = halls;
    scene = halls.scene;
    this.host = host;
  }

  void boot(Vm vm) {
    boot(vm, Data.NONE);
  }

  /** Starts the guest on this data, or only defines it if the VM is shut off. */
  void boot(Vm vm, Data data) {
    halls.images.booted(vm.name(), host.name());
    var copy = new Copy(vm.name(), vm.memoryBytes(), vm.vcpus());
    copies.put(vm.name(), copy);
    copy.state =
        new State(
            0,
            0,
            !vm.isShutOff() && scene.has(PAUSED, vm.name()),
            vm.power(),
            vm.isShutOff() ? data : written(data));
    copy.lastStart = vm.isShutOff() ? 0 : copy.state.data().version();
    run(vm.name(), copy);
    if (vm.isShutOff()) {
      scene.record(new Event.ShutOff(scene.nowS(), vm.name(), host.name()));
    }
    onUnasked.run();
  }

  private Data written(Data data) {
    return new Data(data.uuid(), data.disk(), ++halls.starts);
  }

  /** What its copy of the guest holds, or null if it has no whole copy. */
  @Nullable Data data(String vm) {
    return copies.get(vm) instanceof Copy copy && copy.condition != GuestState.INCOMING
        ? copy.state.data()
        : null;
  }

  /** Its guests, for its agent's listing. */
  List<Guest> list() {
    listed = true;
    return guests();
  }

  /** The guests that run now. */
  Set<String> running() {
    return new LinkedHashSet<>(
        Maps.filterValues(
                copies, copy -> copy.condition == GuestState.RUNNING && !copy.state.isShutOff())
            .keySet());
  }

  List<Guest> guests() {
    if (listing == null) {
      listing =
          copies.entrySet().stream()
              .map(entry ->
                  Guest.newBuilder()
                      .setVm(entry.getKey())
                      .setState(
                          isPaused(entry.getKey()) ? GuestState.PAUSED : entry.getValue().condition)
                      .setPausedByOwner(isPaused(entry.getKey()))
                      .mergeFrom(asShutOff(entry.getKey()))
                      .mergeFrom(asListed(entry.getValue().state.data()))
                      .setMemoryBytes(entry.getValue().memoryBytes)
                      .setVcpus(entry.getValue().vcpus)
                      .addAddresses(entry.getValue().mac)
                      .setHasLocalState(hasLocalState)
                      .addAllDisks(halls.images.of(entry.getKey(), host.name()))
                      .setObstacle(
                          scene.has(UNMIGRATABLE, entry.getKey()) ? UNMIGRATABLE.words : "")
                      .build())
              .toList();
    }
    return listing;
  }

  private static Guest asListed(Data data) {
    Guest.Builder guest = Guest.newBuilder().setUuid(data.uuid());
    if (data.disk() instanceof OpenFile disk) {
      guest.getStorageBuilder().addFiles(disk);
    }
    return guest.build();
  }

  /** What a listing says of a guest that is shut off here, and of no other. */
  private Guest asShutOff(String vm) {
    if (!isShutOff(vm)) {
      return Guest.getDefaultInstance();
    }
    Copy copy = requireNonNull(copies.get(vm));
    boolean saved = copy.state.power() == Power.SAVED;
    return Guest.newBuilder()
        .setShutOff(true)
        .setSaved(saved)
        .setStateBytes(saved ? copy.memoryBytes : 0)
        .setUseMark(UseMark.newBuilder().setLastStart(copy.lastStart))
        .build();
  }

  /** The guests that are defined here in their owners' hands, and have no process. */
  List<String> shutOff() {
    return copies.keySet().stream().filter(this::isShutOff).sorted().toList();
  }

  boolean isShutOff(String vm) {
    return copies.get(vm) instanceof Copy copy
        && copy.condition == GuestState.RUNNING
        && copy.state.isShutOff();
  }

  /**
   * Starts the guest or shuts it off. Returns false if it is so already, or a move has barred it.
   */
  boolean turnAsOwner(String vm, Power power) {
    if (!(copies.get(vm) instanceof Copy copy)
        || copy.condition != GuestState.RUNNING
        || copy.state.isShutOff() == (power != Power.ON)) {
      return false;
    }
    Data data = power == Power.ON ? written(copy.state.data()) : copy.state.data();
    copy.state = new State(copy.state.run(), copy.state.checksum(), false, power, data);
    copy.lastStart = power == Power.ON ? data.version() : copy.lastStart;
    changed(
        power == Power.ON
            ? new Event.Resumed(scene.nowS(), vm, host.name())
            : new Event.ShutOff(scene.nowS(), vm, host.name()));
    halls.turned(vm, host.name(), power);
    onUnasked.run();
    return true;
  }

  /** Whether its guests are as it last listed them. */
  boolean isAsListed() {
    return listed;
  }

  GuestState condition(String vm) {
    Copy copy = copies.get(vm);
    return copy == null ? GuestState.ABSENT : copy.condition;
  }

  /** Whether the guest is here in its owner's hands, and paused. */
  boolean isPaused(String vm) {
    return copies.get(vm) instanceof Copy copy
        && copy.condition == GuestState.RUNNING
        && copy.state.paused();
  }

  /** Returns false if the guest is not paused here, or a move has fenced it. */
  boolean resumeAsOwner(String vm) {
    if (!isPaused(vm)) {
      return false;
    }
    Copy copy = requireNonNull(copies.get(vm));
    copy.state =
        new State(copy.state.run(), copy.state.checksum(), false, Power.ON, copy.state.data());
    changed(new Event.Resumed(scene.nowS(), vm, host.name()));
    return true;
  }

  Holding holding(Attempt attempt) {
    return new Holding(condition(attempt.getVm()), own(attempt) != null);
  }

  /** As with QEMU, the proof goes with the copy. */
  boolean neverResumed(Attempt attempt) {
    return own(attempt) instanceof Copy copy && !copy.ranHere;
  }

  boolean refusedToResume(Attempt attempt) {
    return own(attempt) instanceof Copy copy && copy.refusedToResume;
  }

  private @Nullable Copy own(Attempt attempt) {
    Copy copy = copies.get(attempt.getVm());
    return copy != null && copy.attempt == attempt.getId() ? copy : null;
  }

  void beginSending(Attempt attempt) {
    halls.copyWatcher.accept(attempt);
    Copy copy = requireNonNull(copies.get(attempt.getVm()));
    copy.attempt = attempt.getId();
    copy.disks = attempt.hasDisks() ? attempt.getDisks() : null;
  }

  /** Returns the state in which the attempt's copy stopped, or null if it was not running. */
  @Nullable State stop(Attempt attempt) {
    Copy copy = own(attempt);
    if (copy == null || copy.condition != GuestState.RUNNING) {
      return null;
    }
    copy.held = true;
    return stop(attempt.getVm());
  }

  /** As anybody may. */
  @Nullable State stop(String vm) {
    Copy copy = copies.get(vm);
    if (copy == null || copy.condition != GuestState.RUNNING) {
      return null;
    }
    copy.condition = GuestState.PAUSED;
    copy.state =
        new State(
            copy.state.run(),
            scene.random.nextLong(),
            copy.state.paused(),
            copy.state.power(),
            copy.state.data());
    changed(
        new Event.Stopped(scene.nowS(), vm, host.name(), copy.state.run(), copy.state.checksum()));
    halls.schedule.pause(vm);
    return copy.state;
  }

  HypervisorAnswer resume(Attempt attempt) {
    Copy copy = own(attempt);
    if (copy == null && copies.containsKey(attempt.getVm())) {
      return FOREIGN;
    } else if (copy == null || copy.condition == GuestState.INCOMING) {
      return new HypervisorAnswer(HypervisorAnswer.Kind.UNSURE, "there is no whole copy");
    } else if (copy.held && (storageCuts > 0 || scene.has(NO_RESUME, host.name()))) {
      copy.refusedToResume = true;
      return new HypervisorAnswer(HypervisorAnswer.Kind.REFUSED, NO_RESUME.words);
    } else if (copy.held) {
      resume(attempt.getVm());
    }
    return HypervisorAnswer.DONE;
  }

  /** As anybody may. Returns whether the guest now runs. */
  boolean resume(String vm) {
    Copy copy = copies.get(vm);
    if (copy != null && copy.condition == GuestState.PAUSED) {
      copy.state =
          new State(
              copy.state.run() + 1,
              copy.state.checksum(),
              copy.state.paused(),
              copy.state.power(),
              copy.state.data());
      halls.schedule.end(vm, !copy.ranHere);
      if (copy.disks != null) {
        halls.images.runs(copy.disks, host.name());
      }
      if (!copy.ranHere) {
        halls.switched.add(vm);
      }
      run(vm, copy);
      if (!copy.state.isShutOff()) {
        halls.links.runs(vm, host.name());
      }
    }
    return condition(vm) == GuestState.RUNNING;
  }

  /** Makes an empty copy, unless the host has one. */
  boolean receive(Attempt attempt, long memoryBytes) {
    String vm = attempt.getVm();
    var copy = new Copy(vm, memoryBytes, attempt.getVcpus());
    copy.attempt = attempt.getId();
    copy.disks = attempt.hasDisks() ? attempt.getDisks() : null;
    copy.state =
        new State(0, 0, false, attempt.getShutOff() ? Power.SHUT_OFF : Power.ON, Data.NONE);
    if (copies.putIfAbsent(vm, copy) != null) {
      return false;
    }
    changed(new Event.Receiving(scene.nowS(), vm, host.name(), attempt.getShutOff()));
    return true;
  }

  void fill(String vm, State state) {
    Copy copy = copies.get(vm);
    if (copy != null && copy.condition == GuestState.INCOMING) {
      copy.condition = GuestState.PAUSED;
      copy.held = true;
      copy.state = state;
      changed();
    }
  }

  HypervisorAnswer destroy(Attempt attempt) {
    GuestState condition = condition(attempt.getVm());
    if (condition == GuestState.RUNNING
        || (condition != GuestState.ABSENT && own(attempt) == null)) {
      return FOREIGN;
    }
    destroy(attempt.getVm());
    return HypervisorAnswer.DONE;
  }

  void destroy(String vm) {
    if (copies.remove(vm) != null) {
      changed(new Event.Destroyed(scene.nowS(), vm, host.name()));
    }
  }

  /** A tenant shuts the guest down. */
  void delete(String vm) {
    if (copies.remove(vm) != null) {
      changed(new Event.Deleted(scene.nowS(), vm, host.name()));
    }
  }

  /** Every process dies. A definition stays, barred or not. */
  void losePower() {
    for (String vm :
        List.copyOf(Maps.filterValues(copies, copy -> !copy.state.isShutOff()).keySet())) {
      copies.remove(vm);
      changed(new Event.Crashed(scene.nowS(), vm, host.name()));
    }
  }

  void crash(Attempt attempt) {
    if (copies.get(attempt.getVm()) instanceof Copy defined && defined.state.isShutOff()) {
      return;
    }
    Copy copy = copies.remove(attempt.getVm());
    if (copy != null) {
      changed(new Event.Crashed(scene.nowS(), attempt.getVm(), host.name()));
      if (!copy.ranHere) {
        halls.stillborn.add(attempt);
      }
    }
  }

  private void run(String vm, Copy copy) {
    copy.condition = GuestState.RUNNING;
    copy.ranHere = true;
    copy.held = false;
    changed(
        new Event.Running(
            scene.nowS(),
            vm,
            host.name(),
            copy.state.run(),
            copy.state.checksum(),
            copy.state.paused() || copy.state.isShutOff()));
  }

  private void changed(Event event) {
    changed();
    scene.record(event);
    if (event instanceof Event.Crashed || event instanceof Event.Deleted) {
      onUnasked.run();
    }
  }

  void changed() {
    listing = null;
    listed = false;
    onChange.run();
  }
}
