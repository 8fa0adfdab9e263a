package waves.control.ledger;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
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

  /** Opens a journey for each drain that now wants the VM. The latest is in its row's own field. */
  static void begin(Fleet fleet, VmState vm) {
    ObservedVm before = vm.observed();
    if (vm.drains().isEmpty()) {
      return;
    }
    List<Long> latest = List.of(vm.drains().getLast());
    List<DrainJourney> others =
        Stream.concat(served(before), vm.drains().stream())
            .distinct()
            .filter(drain -> fleet.hostDrains().has(drain) && !latest.contains(drain))
            .map(drain ->
                DrainJourney.newBuilder()
                    .addDrains(drain)
                    .setJourney(soFar(vm, List.of(drain)))
                    .build())
            .toList();
    fleet.observe(
        vm.name(),
        row ->
            row.clearMovedFor()
                .addAllMovedFor(latest)
                .setDrainJourney(soFar(vm, latest))
                .clearEarlierDrains()
                .addAllEarlierDrains(others));
  }

  private static Journey soFar(VmState vm, List<Long> drains) {
    return drains.stream()
        .map(drain -> of(vm, drain))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(Journey.getDefaultInstance());
  }

  /** The drains for which the row has a journey. */
  static Stream<Long> served(ObservedVm row) {
    return Stream.concat(
        row.getEarlierDrainsList().stream().flatMap(earlier -> earlier.getDrainsList().stream()),
        row.getMovedForList().stream());
  }

  /** Changes the journey of each drain that the attempt serves. */
  static void change(ObservedVm.Builder row, Attempt attempt, Consumer<Journey.Builder> change) {
    if (!Collections.disjoint(attempt.getDrainsList(), row.getMovedForList())) {
      change.accept(row.getDrainJourneyBuilder());
    }
    for (DrainJourney.Builder earlier : row.getEarlierDrainsBuilderList()) {
      if (!Collections.disjoint(attempt.getDrainsList(), earlier.getDrainsList())) {
        change.accept(earlier.getJourneyBuilder());
      }
    }
  }
}
