package waves.control.ledger;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.control.proto.DrainJourney;
import waves.control.proto.Journey;
import waves.control.proto.ObservedVm;

/** A VM's moves for each host drain, which that drain's report shows. */
public final class DrainJourneys {
  private DrainJourneys() {}

  /** Null if no move of the VM has served that drain. */
  public static @Nullable Journey of(VmState vm, long drain) {
    ObservedVm row = vm.observed();
    return row.getMovedForList().contains(drain)
        ? row.getDrainJourney()
        : row.getEarlierDrainsList().stream()
            .filter(earlier -> earlier.getDrainsList().contains(drain))
            .map(DrainJourney::getJourney)
            .findFirst()
            .orElse(null);
  }

  /**
   * Counts the VM's next moves for the drains that now want it, and sets aside what it has done for
   * others.
   */
  static void begin(Fleet fleet, VmState vm) {
    ObservedVm before = vm.observed();
    Journey resumed =
        vm.drains().stream()
            .map(drain -> of(vm, drain))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(Journey.getDefaultInstance());
    List<DrainJourney> others = new ArrayList<>(before.getEarlierDrainsList());
    if (!fleet.isFormat4()) {
      others.add(
          DrainJourney.newBuilder()
              .addAllDrains(before.getMovedForList())
              .setJourney(before.getDrainJourney())
              .build());
    }
    others.replaceAll(one ->
        one.toBuilder()
            .clearDrains()
            .addAllDrains(
                Iterables.filter(
                    one.getDrainsList(),
                    drain -> fleet.hostDrains().has(drain) && !vm.drains().contains(drain)))
            .build());
    others.removeIf(one -> one.getDrainsCount() == 0);
    fleet.observe(
        vm.name(),
        row ->
            row.clearMovedFor()
                .addAllMovedFor(vm.drains())
                .setDrainJourney(resumed)
                .clearEarlierDrains()
                .addAllEarlierDrains(others));
  }
}
