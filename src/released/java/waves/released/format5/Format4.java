package waves.released.format5;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import waves.released.format5.proto.Attempt;
import waves.released.format5.proto.HostSetAside;
import waves.released.format5.proto.SetAside;
import waves.released.format5.proto.Undo;

/**
 * The rules of log format 4 that format 5 has replaced. Only the replay of old entries uses them,
 * and they must never change.
 */
public final class Format4 {
  public static final int VERSION = 4;

  private Format4() {}

  static HostSetAside markedByNumber(HostSetAside host, Set<SetAside> images) {
    Set<Long> attempts = new TreeSet<>(host.getDeletingList());
    images.forEach(image -> attempts.add(image.getAttempt()));
    return host.toBuilder().clearDeleting().addAllDeleting(attempts).build();
  }

  static List<Long> numbersStillMarked(HostSetAside before, List<SetAside> images) {
    return images.stream()
        .map(SetAside::getAttempt)
        .filter(before.getDeletingList()::contains)
        .distinct()
        .toList();
  }

  /** The members that a joint commit of this attempt must leave in one hall. */
  static List<String> countedInCommit(Fleet fleet, Attempt attempt) {
    return fleet.get(fleet.members(fleet.get(attempt.getVm()).group())).stream()
        .filter(attempt.getDrainsOnly() ? VmState::present : VmState::inPlay)
        .map(VmState::name)
        .toList();
  }

  static boolean wasLastDrained(VmState vm) {
    return vm.switchedEpochMs() > vm.journey().getSwitchedEpochMs()
        && !vm.observed().getDrainJourney().getLeftHost().isEmpty();
  }

  /** By VM, what a {@code move --back} of these asks for. */
  static Map<String, Undo> undos(Fleet fleet, List<VmState> named) {
    Map<String, Undo> undos = new TreeMap<>();
    for (VmState vm : named) {
      String hall =
          requireNonNullElse(
                  fleet.findHost(vm.observed().getDrainJourney().getLeftHost()), vm.host())
              .hall();
      boolean crosses = !hall.equals(vm.host().hall());
      for (VmState one : crosses ? fleet.withMates(List.of(vm)) : List.of(vm)) {
        if (!crosses || !hall.equals(one.host().hall())) {
          undos.put(
              one.name(),
              Undo.newBuilder()
                  .setFromHost(one.host().name())
                  .setToHall(hall)
                  .setToHost(one.observed().getDrainJourney().getLeftHost())
                  .build());
        }
      }
    }
    return undos;
  }
}
