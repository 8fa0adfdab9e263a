package waves.planner.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import waves.site.Host;
import waves.site.Vm;

/**
 * Makes room for a VM that fits nowhere, by gathering the scraps that other hosts have left: VMs
 * planned for one host go elsewhere, or change places with smaller ones, until the VM fits there.
 */
final class Repacker {
  private static final int MOST_TARGETS = 12;
  private static final int MOST_ASKED = 200;
  private static final double LEAST_GAIN = 1e-9;

  private record Shift(Vm vm, HostCapacity from) {}

  private final Destinations book;
  private final BiPredicate<Vm, Host> suits;
  private final Deque<Shift> shifts = new ArrayDeque<>();
  private long trialsLeft;
  private int cursor;

  Repacker(Destinations book, BiPredicate<Vm, Host> suits, long mostTrials) {
    this.book = book;
    this.suits = suits;
    this.trialsLeft = mostTrials;
  }

  /** One of these hosts that now fits the VM, or null with nothing changed. */
  @Nullable HostCapacity makeRoom(Vm vm, List<HostCapacity> hall) {
    if (trialsLeft <= 0) {
      return null;
    }

    trialsLeft -= hall.size();
    List<HostCapacity> targets =
        hall.stream()
            .filter(capacity -> !capacity.planned.isEmpty() && suits.test(vm, capacity.host))
            .filter(capacity -> capacity.host.memoryBytes() >= vm.roomBytes() && capacity.suits(vm))
            .sorted(Comparator.comparingDouble(capacity -> capacity.lack(vm, null, null)))
            .limit(MOST_TARGETS)
            .toList();
    for (HostCapacity target : targets) {
      shifts.clear();
      boolean closer = true;
      while (closer && !target.fits(vm)) {
        closer = comeCloser(vm, target, hall);
      }
      if (closer) {
        return target;
      }
      undo(0);
    }
    boolean hasRivals = !vm.spreadGroup().isEmpty() || !vm.rules().claims().isEmpty();
    for (HostCapacity target : hasRivals ? hall : List.<HostCapacity>of()) {
      if (clearRivals(vm, target, hall, new HashSet<>(Set.of(vm)))) {
        return target;
      }
    }
    return null;
  }

  /**
   * Sends the VMs that it must keep apart from away from the host, or its rack, if all can go
   * elsewhere. They may send others away in their turn, but none twice.
   */
  private boolean clearRivals(Vm vm, HostCapacity target, List<HostCapacity> hall, Set<Vm> asked) {
    if (trialsLeft <= 0
        || !target.hasRoom(vm)
        || !target.suits(vm)
        || !suits.test(vm, target.host)) {
      return false;
    }
    List<Vm> rivals = target.rivals(vm);
    if (rivals.stream().anyMatch(rival -> book.plannedOn(rival) == null || asked.contains(rival))
        || asked.size() > MOST_ASKED) {
      return false;
    }
    int before = shifts.size();
    asked.addAll(rivals);
    book.plan(vm, target); // So that no rival is sent next to it.
    rivals.forEach(rival -> sendAway(rival, hall, asked));
    book.drop(vm);
    if (target.fits(vm)) {
      return true;
    }
    undo(before);
    return false;
  }

  private void sendAway(Vm rival, List<HostCapacity> hall, Set<Vm> asked) {
    trialsLeft -= hall.size();
    HostCapacity from = requireNonNull(book.drop(rival));
    HostCapacity to =
        hall.stream()
            .filter(other -> other.fits(rival) && suits.test(rival, other.host))
            .findFirst()
            .or(() ->
                hall.stream().filter(other -> clearRivals(rival, other, hall, asked)).findFirst())
            .orElse(from);
    book.plan(rival, to);
    shifts.push(new Shift(rival, from));
  }

  private void undo(int kept) {
    while (shifts.size() > kept) {
      Shift shift = shifts.pop();
      book.drop(shift.vm());
      book.plan(shift.vm(), shift.from());
    }
  }

  private boolean comeCloser(Vm vm, HostCapacity target, List<HostCapacity> hall) {
    for (int tried = 0; tried < hall.size() && trialsLeft > 0; tried++) {
      cursor = (cursor + 1) % hall.size();
      HostCapacity other = hall.get(cursor);
      if (!other.equals(target) && trade(vm, target, other)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Makes the move or swap between two hosts that brings the VM closest to fitting, if any does.
   */
  private boolean trade(Vm vm, HostCapacity target, HostCapacity other) {
    double least = target.lack(vm, null, null) - LEAST_GAIN;
    Vm bestLeaving = null;
    Vm bestComing = null;
    trialsLeft -= (long) target.planned.size() * (other.planned.size() + 1) + 1;
    for (Vm leaving : target.planned) {
      double alone = target.lack(vm, leaving, null);
      if (alone >= least || !suits.test(leaving, other.host)) {
        continue;
      }
      if (other.fits(leaving)) {
        least = alone;
        bestLeaving = leaving;
        bestComing = null;
        continue;
      }
      for (Vm coming : other.planned) {
        if (other.fitsInPlaceOf(leaving, coming)
            && target.fitsInPlaceOf(coming, leaving)
            && target.lack(vm, leaving, coming) < least
            && suits.test(coming, target.host)) {
          least = target.lack(vm, leaving, coming);
          bestLeaving = leaving;
          bestComing = coming;
        }
      }
    }
    if (bestLeaving == null) {
      return false;
    }
    shift(bestLeaving, target, other);
    if (bestComing != null) {
      shift(bestComing, other, target);
    }
    return true;
  }

  private void shift(Vm vm, HostCapacity from, HostCapacity to) {
    book.drop(vm);
    book.plan(vm, to);
    shifts.push(new Shift(vm, from));
  }
}
