package waves.scheduler.view;

import static waves.scheduler.api.Status.MOST_LISTED;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.ObservedVm.Presence;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;

/** Counts VMs by state. It makes a row only for the few that a status may list. */
final class VmCounts {
  private static final class Queue {
    final String first;
    int vms;

    Queue(String first) {
      this.first = first;
    }
  }

  final List<VmStatus> blocked = new ArrayList<>();
  final List<VmStatus> coldMoves = new ArrayList<>();
  final List<VmStatus> gone = new ArrayList<>();
  final List<VmState> lost = new ArrayList<>();
  final List<VmStatus> unknown = new ArrayList<>();
  double bytesMoved;
  double bytesLeft;
  long lastSwitchEpochMs;

  /** The last switchover of a VM that is now outside the hall. */
  long lastLeftEpochMs;

  /** In the hall. */
  int cancelledVms;

  /** Those that a cancel has left in a further hall. */
  int strandedVms;

  final List<VmState> cold = new ArrayList<>();

  private final VmRows rows;
  private final List<VmStatus> moving = new ArrayList<>();
  private final List<VmStatus> overstaying = new ArrayList<>();
  private final Map<Reason, Queue> queues = new LinkedHashMap<>();
  private final List<Status.Guests> silentGuests = new ArrayList<>();
  private @Nullable Queue plain;
  private int movedVms;
  private int movingVms;
  private int waitingVms;
  private int blockedVms;
  private int stayingVms;
  private int goneVms;
  private int lostVms;
  private int unheardVms;
  private int unknownVms;
  private int onSilentHosts;
  private int returningVms;
  private int returnedVms;

  VmCounts(VmRows rows) {
    this.rows = rows;
  }

  Status.Counts counts() {
    int due = movedVms + movingVms + waitingVms + blockedVms;
    return new Status.Counts(
        due,
        movedVms,
        movingVms,
        waitingVms,
        blockedVms,
        stayingVms,
        goneVms,
        lostVms,
        unheardVms,
        unknownVms,
        onSilentHosts,
        returningVms,
        returnedVms,
        cold.size());
  }

  List<Status.Guests> silentGuests() {
    return silentGuests;
  }

  List<VmStatus> stopped() {
    return greatest(overstaying, VmCounts::stoppedForS);
  }

  List<VmStatus> moving() {
    return greatest(moving, VmCounts::bytesPerS);
  }

  private static List<VmStatus> greatest(List<VmStatus> vms, ToDoubleFunction<VmStatus> measure) {
    return vms.stream()
        .sorted(Comparator.comparingDouble(measure).reversed())
        .limit(MOST_LISTED)
        .toList();
  }

  /** Those that need a person come before the plain queue. */
  List<Status.Waiting> waiting() {
    return queues.entrySet().stream()
        .map(VmCounts::waiting)
        .sorted(
            Comparator.comparing(Status.Waiting::routine)
                .thenComparing(some -> some.reason().equals(VmRows.QUEUED.text()))
                .thenComparing(some -> -some.vms()))
        .limit(MOST_LISTED)
        .toList();
  }

  private static Status.Waiting waiting(Map.Entry<Reason, Queue> entry) {
    Reason reason = entry.getKey();
    Queue queue = entry.getValue();
    return new Status.Waiting(
        queue.vms, queue.first, reason.text(), reason.fix(), reason.routine());
  }

  /** Counts a VM that waits for nothing but silent agents and the operator's settings. */
  void countQueued(VmState vm, long bytes) {
    Reason unheard = rows.silent().isEmpty() ? null : rows.unheard(vm);
    if (unheard != null) {
      unheardVms++;
      enqueue(queue(unheard, vm), bytes);
      return;
    }
    if (plain == null) {
      plain = queue(rows.queued(), vm);
    }
    enqueue(plain, bytes);
  }

  /** Counts more of them at once, after one that waited for no silent agent. */
  void countLikeLastQueued(int vms, long bytes) {
    Objects.requireNonNull(plain).vms += vms;
    waitingVms += vms;
    bytesLeft += bytes;
  }

  /** Notes the VMs of a host that does not answer, beside counting them by their states. */
  void countOnSilentHost(String host, List<VmState> vms) {
    onSilentHosts += vms.size();
    if (silentGuests.size() < MOST_LISTED) {
      silentGuests.add(
          new Status.Guests(
              host,
              vms.size(),
              vms.stream()
                  .sorted(Comparator.comparingLong(VmState::id))
                  .limit(MOST_LISTED)
                  .map(VmState::name)
                  .toList()));
    }
  }

  /** Counts a VM that runs, and has no move ahead. */
  void countSettled(VmStatus.State state, String hall, long bytes, long switchedEpochMs) {

    boolean inHall = hall.equals(rows.fromHall());
    stayingVms += inHall ? 1 : 0;
    cancelledVms += inHall && state == VmStatus.State.CANCELLED ? 1 : 0;
    if (state == VmStatus.State.MOVED) {
      movedVms++;
      returnedVms += inHall ? 1 : 0;
      bytesMoved += bytes;
      lastSwitchEpochMs = Math.max(lastSwitchEpochMs, switchedEpochMs);
    }
    noteLeft(hall, switchedEpochMs);
  }

  /** A move back that is cancelled gives up nothing of the evacuation. */
  static boolean isStranded(VmState vm, VmStatus.State state, String fromHall) {
    return state == VmStatus.State.CANCELLED
        && !vm.host().hall().equals(fromHall)
        && !vm.askedHall().equals(fromHall);
  }

  private void noteLeft(String hall, long switchedEpochMs) {
    lastLeftEpochMs = Math.max(lastLeftEpochMs, hall.equals(rows.fromHall()) ? 0 : switchedEpochMs);
  }

  /** Counts any VM. */
  void count(VmState vm) {
    long bytes = vm.vm().memoryBytes();
    VmStatus.State state = rows.state(vm);
    if (rows.coldMove(vm) != null) {
      cold.add(vm);
      list(coldMoves, vm);
    }
    if (rows.isAside(vm)) {
      if (state == VmStatus.State.STOPPED || state == VmStatus.State.IN_DOUBT) {
        stopped(vm);
      }
      state = VmRows.atRest(vm);
    }
    returningVms += state.underWay() && vm.goalHall().equals(rows.fromHall()) ? 1 : 0;
    switch (state) {
      case WAITING, MOVING, STOPPED -> unheardVms += rows.unheard(vm) != null ? 1 : 0;
      default -> {}
    }
    switch (state) {
      case GONE -> {
        // A night stays late though the VM that made it so has since ended.
        noteLeft(vm.host().hall(), EvacuationProgress.switchedEpochMs(vm));
        if (!vm.deleted()) {
          goneVms++;
          if (vm.observed().getPresence() == Presence.LOST && lostVms++ < MOST_LISTED) {
            lost.add(vm);
          }
          list(gone, vm);
        }
      }
      case UNKNOWN -> {
        unknownVms++;
        list(unknown, vm);
      }
      case STAYING, EXCLUDED, CANCELLED, MOVED -> {
        if (vm.isLeft()
            && (state != VmStatus.State.MOVED || vm.host().hall().equals(rows.fromHall()))) {
          // It holds nothing up, so it is not among those that stay in the hall.
          return;
        }
        strandedVms += isStranded(vm, state, rows.fromHall()) ? 1 : 0;
        countSettled(state, vm.host().hall(), bytes, EvacuationProgress.switchedEpochMs(vm));
      }
      case WAITING -> enqueue(queue(rows.waiting(vm), vm), bytes);
      case BLOCKED -> {
        blockedVms++;
        bytesLeft += bytes;
        list(blocked, vm);
      }
      case MOVING -> {
        movingVms++;
        bytesLeft += bytes;
        moving.add(rows.row(vm));
      }
      case STOPPED, IN_DOUBT -> {
        movingVms++;
        bytesLeft += bytes;
        stopped(vm);
      }
    }
  }

  private void list(List<VmStatus> first, VmState vm) {
    if (first.size() < MOST_LISTED) {
      first.add(rows.row(vm));
    }
  }

  private Queue queue(Reason reason, VmState first) {
    return queues.computeIfAbsent(reason, _ -> new Queue(first.name()));
  }

  private void enqueue(Queue queue, long bytes) {
    queue.vms++;
    waitingVms++;
    bytesLeft += bytes;
  }

  private void stopped(VmState vm) {
    VmStatus row = rows.row(vm);
    OpenAttempt flight = rows.flights().get(vm.name());
    boolean unheard = flight != null && flight.stalled();
    if (row.state() == VmStatus.State.IN_DOUBT
        || unheard
        || stoppedForS(row) > row.maxDowntimeS()) {
      overstaying.add(row);
    } else if (!rows.isAside(vm)) {
      moving.add(row);
    }
  }

  private static double bytesPerS(VmStatus vm) {
    VmStatus.Copy copy = vm.copy();
    return copy == null ? 0 : copy.bytesPerS();
  }

  private static double stoppedForS(VmStatus vm) {
    VmStatus.Copy copy = vm.copy();
    return copy == null ? 0 : copy.stoppedForS();
  }
}
