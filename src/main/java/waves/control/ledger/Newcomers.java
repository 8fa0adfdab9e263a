package waves.control.ledger;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Settings;
import waves.control.proto.VmState;

/**
 * Gives a request to a VM that has turned up, or has joined a declared group. A group moves as one,
 * so it must be asked for as one. {@link Conflicts} has refused the files that make that
 * impossible.
 */
final class Newcomers {
  private final Ledger ledger;
  private final Fleet fleet;
  private final Set<String> names;

  private Newcomers(Ledger ledger, Set<String> names) {
    this.ledger = ledger;
    this.names = names;
    fleet = ledger.fleet();
  }

  /** A VM that is found has no way back, and begins the evacuation where it is. */
  static void turnUp(Fleet fleet, VmState.Builder state) {
    state.setTurnedUp(true).clearLeftHost();
    if (fleet.isBeingEmptied(state.getHost())) {
      state.setHome(state.getHost());
    }
  }

  static void takeIn(Ledger ledger, List<String> vms) {
    var newcomers = new Newcomers(ledger, Set.copyOf(vms));
    vms.forEach(vm -> newcomers.takeIn(ledger.fleet().get(vm)));
  }

  private void takeIn(Tracked vm) {
    List<Tracked> mates =
        fleet.members(vm.group()).stream()
            .filter(name -> !name.equals(vm.name()))
            .map(fleet::get)
            .toList();
    List<Tracked> all = Stream.concat(mates.stream(), Stream.of(vm)).toList();
    if (all.stream().anyMatch(one -> one.state().getExcluded())) {
      all.forEach(one -> fleet.update(one.name(), state -> state.setExcluded(true)));
    }
    boolean unasked = vm.state().getGoalHall().isEmpty() && !vm.state().getCancelled();
    if (mates.stream().anyMatch(mate -> mate.present() && mate.state().getCancelled())) {
      if (unasked || vm.pending()) {
        fleet.update(vm.name(), Requests::cancel);
      }
    } else if (first(all, one -> one.pending() && isMovable(one)) instanceof Tracked asked) {
      ask(all, asked.state());
    } else if (unasked && first(mates, mate -> leads(mate, vm)) instanceof Tracked moved) {
      ask(List.of(vm), moved.state());
    } else if (unasked && isOnAHostToEmpty(vm)) {
      ask(
          all,
          VmState.newBuilder()
              .setGoalHall(fleet.inventory().getToHall())
              .setCalledOff(vm.state().getCalledOff())
              .build());
    }
  }

  /** A VM follows a group that has moved, but never into racks that may have been called safe. */
  private boolean leads(Tracked mate, Tracked vm) {
    String hall = mate.state().getGoalHall();
    return mate.present()
        && !names.contains(mate.name())
        && (hall.equals(fleet.inventory().getToHall()) || hall.equals(vm.host().hall()));
  }

  private boolean isOnAHostToEmpty(Tracked vm) {
    Settings settings = ledger.settings();
    return fleet.isBeingEmptied(vm.host().name())
        && (settings.getWholeHall() || settings.getEmptyingHostsList().contains(vm.host().name()));
  }

  private boolean isMovable(Tracked vm) {
    return fleet.inPlay(vm) || !vm.present();
  }

  private void ask(List<Tracked> vms, VmState like) {
    for (Tracked vm : vms) {
      if (isMovable(vm)) {
        fleet.update(
            vm.name(),
            state ->
                state
                    .setGoalHall(like.getGoalHall())
                    .setCalledOff(like.getCalledOff())
                    .clearCancelled());
      }
    }
  }

  private static @Nullable Tracked first(List<Tracked> vms, Predicate<Tracked> test) {
    return vms.stream().filter(test).findFirst().orElse(null);
  }
}
