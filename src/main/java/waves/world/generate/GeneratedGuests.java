package waves.world.generate;

import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.Steps.Change;

/** How guests write to their memory, and what the operator believes about it. */
final class GeneratedGuests {
  private static final double MOST_BYTES_PER_S = 1500 * MB;

  /**
   * At its full throttle, a unit writes no more than this share of the rate it can be copied at.
   */
  private static final double CONVERGING_SHARE = 0.4;

  /** A guest's rates count all its writes, of which a share goes outside its hot set. */
  private record Habit(
      double quietBytesPerS, double busyBytesPerS, long hotBytes, double tailShare) {
    GuestLoad at(double bytesPerS) {
      return new GuestLoad(
          Dice.tidy((1 - tailShare) * bytesPerS, MB),
          hotBytes,
          tailShare > 0 ? Dice.tidy(tailShare * bytesPerS, MB) : 0);
    }
  }

  private final Recipe recipe;
  private final double nightS;
  private final Dice dice;

  GeneratedGuests(Recipe recipe, double nightS, Dice dice) {
    this.recipe = recipe;
    this.nightS = nightS;
    this.dice = dice;
  }

  /** Loads for VMs that commit together, calmed where they could not converge at this rate. */
  Map<String, Steps<GuestLoad>> draw(List<Vm> unit, double copyBytesPerS) {
    List<Habit> habits = unit.stream().map(this::habit).toList();
    double throttled = 0;
    for (int i = 0; i < unit.size(); i++) {
      throttled += habits.get(i).busyBytesPerS() * (1 - unit.get(i).maxThrottle());
    }
    double calm = Math.min(1, CONVERGING_SHARE * copyBytesPerS / throttled);
    Map<String, Steps<GuestLoad>> loads = new HashMap<>();
    for (int i = 0; i < unit.size(); i++) {
      loads.put(unit.get(i).name(), spells(habits.get(i), calm));
    }
    return loads;
  }

  /** The VM with the operator's guesses, if any. */
  Vm guessed(Vm vm, GuestLoad truth) {
    if (!recipe.has(Trait.WRONG_GUESSES) || dice.chance(0.3)) {
      return vm;
    }
    double dirty =
        Dice.tidy(Math.min(dice.logNormal(truth.totalBytesPerS(), 1), MOST_BYTES_PER_S), MB);
    long hot =
        Math.round(
            Dice.tidy(Math.min(dice.logNormal(truth.hotBytes(), 0.7), vm.memoryBytes()), GIB));
    return vm.withGuesses(dirty, dice.chance(0.5) ? hot : null);
  }

  private Habit habit(Vm vm) {
    double median = (recipe.has(Trait.WRITE_HEAVY) ? 50 : 18) * MB;
    double quiet = Math.min(dice.logNormal(median, 1.3), MOST_BYTES_PER_S);
    boolean bursts = dice.chance(recipe.has(Trait.BURSTY) ? 0.4 : 0.08);
    double busy = bursts ? Math.min(quiet * dice.between(3, 15), MOST_BYTES_PER_S) : quiet;
    double hot = vm.memoryBytes() * dice.between(0.05, 0.6);
    double tailShare = 0;
    if (recipe.has(Trait.WRITE_TAILS)) {
      // As in measured Linux guests, the hot set holds a few seconds of writes.
      hot = Math.min(hot, Math.max(quiet, 4 * MB) * dice.between(3, 12));
      tailShare = dice.between(0.1, 0.35);
    }
    return new Habit(quiet, busy, Math.round(Dice.tidy(hot, GIB)), tailShare);
  }

  private Steps<GuestLoad> spells(Habit habit, double calm) {
    GuestLoad quiet = habit.at(habit.quietBytesPerS() * calm);
    GuestLoad busy = habit.at(habit.busyBytesPerS() * calm);
    boolean isBusy = dice.chance(0.3);
    List<Change<GuestLoad>> changes = new ArrayList<>();
    double atS = 0;
    do {
      changes.add(new Change<>(atS, isBusy ? busy : quiet));
      atS += Math.ceil(nightS * (isBusy ? dice.between(0.02, 0.12) : dice.between(0.08, 0.3)));
      isBusy = !isBusy;
    } while (!busy.equals(quiet) && atS < 1.5 * nightS);
    return new Steps<>(changes.getFirst().value(), changes);
  }
}
