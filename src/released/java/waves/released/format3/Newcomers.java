package waves.released.format3;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Settings;
import waves.released.site.Host;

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

  /**
   * A VM that is found on a host, or that files put there, begins the evacuation where it is. It
   * has no way back, unless one has been kept for it all along. A move back that it had finished
   * before is over. In neither hall its request rests, since no link leads there.
   *
   * @param before as the ledger had it until now, if it did
   */
  static void turnUp(Fleet fleet, String vm, @Nullable Tracked before) {
    String host = fleet.get(vm).host().name();
    boolean hasNotCrossed =
        fleet.findHost(fleet.get(vm).state().getHome()) instanceof Host home
            && home.hall().equals(fleet.get(vm).host().hall());
    boolean wasBack =
        before != null
            && !before.pending()
            && before.state().getGoalHall().equals(fleet.inventory().getFromHall());
    Tracked now = fleet.get(vm);
    boolean isElsewhere = now.present() && !fleet.inPlay(now);
    boolean keepsWayBack =
        before != null
            && before.host().hall().equals(fleet.get(vm).host().hall())
            && fleet.crossedInThisSplit(before);
    fleet.update(
        vm,
        state -> {
          state
              .setTurnedUp(true)
              .clearUnlanded()
              .setThirdHall(isElsewhere ? now.host().hall() : "");
          if (!keepsWayBack) {
            state.clearLeftHost();
          }
          if (fleet.isBeingEmptied(host) || hasNotCrossed) {
            state.setHome(host);
          }
          if (wasBack && !fleet.isBeingEmptied(host)) {
            state.clearGoalHall();
          }
        });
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
    boolean calledOff = all.stream().anyMatch(one -> one.state().getCalledOff());
    boolean unasked = vm.state().getGoalHall().isEmpty() && !vm.state().getCancelled();
    if (all.stream().anyMatch(one -> one.state().getCancelled())) {
      // A request that was met, and is unmet again only since a VM has turned up, gives way.
      all.stream()
          .filter(one -> one.pending() || (unasked && one.name().equals(vm.name())))
          .forEach(one -> fleet.update(one.name(), Requests::cancel));
    } else if (first(all, one -> one.pending() && isMovable(one)) instanceof Tracked asked) {
      ask(all, asked.state().getGoalHall(), calledOff);
      Emptying.share(fleet, all);
    } else if (unasked && first(mates, mate -> leads(mate, vm)) instanceof Tracked moved) {
      ask(List.of(vm), moved.state().getGoalHall(), calledOff);
    } else if (unasked && isOnAHostToEmpty(vm)) {
      ask(all, fleet.inventory().getToHall(), calledOff);
    }
  }

  /**
   * A VM follows a group that has moved, but never into racks that may have been called safe, nor
   * to stay on a host that is to be empty.
   */
  private boolean leads(Tracked mate, Tracked vm) {
    String hall = mate.state().getGoalHall();
    return mate.present()
        && !names.contains(mate.name())
        && (hall.equals(fleet.inventory().getToHall())
            || (hall.equals(vm.host().hall()) && !isOnAHostToEmpty(vm)));
  }

  private boolean isOnAHostToEmpty(Tracked vm) {
    Settings settings = ledger.settings();
    return fleet.isBeingEmptied(vm.host().name())
        && (settings.getWholeHall() || settings.getEmptyingHostsList().contains(vm.host().name()));
  }

  private boolean isMovable(Tracked vm) {
    return fleet.inPlay(vm) || !vm.present();
  }

  /** A cancel that waits for any of them then waits for all. */
  private void ask(List<Tracked> vms, String hall, boolean calledOff) {
    for (Tracked vm : vms) {
      if (isMovable(vm)) {
        fleet.update(vm.name(), state -> state.setGoalHall(hall).setCalledOff(calledOff));
      }
    }
  }

  private static @Nullable Tracked first(List<Tracked> vms, Predicate<Tracked> test) {
    return vms.stream().filter(test).findFirst().orElse(null);
  }
}
