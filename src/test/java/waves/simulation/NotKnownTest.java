package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.Evacuate;
import waves.planner.assessment.Assessment;
import waves.planner.assessment.FitAnswer;
import waves.planner.assessment.Unknown;
import waves.scheduler.api.WhatIf;
import waves.site.Evacuation;
import waves.site.Site;
import waves.site.Units;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** When a cluster's plan says that it is not known whether the hall fits. */
class NotKnownTest {
  private static final Site HALL = Drill.hall(2).site();

  private static Drill started(Site site) {
    return new Drill(World.asGuessed(site)).pass(10);
  }

  private static Site withDisks() {
    return Drill.hall(2, vm -> vm.withDisks(new VmDisks("", 1L << 30, null))).site();
  }

  @Test
  void aSilentSourceIsNotKnownEvenBeforeTheFirstSurvey() {
    Drill drill = started(HALL);
    assertThat(drill.whatIf().ofHall(HALL).answer()).isEqualTo(FitAnswer.FITS);

    WhatIf silent = drill.fault(Fault.Action.KILL, "a1", 60).pass(10).whatIf();
    Assessment plan = silent.ofHall(HALL);
    assertThat(plan.answer()).isEqualTo(FitAnswer.NOT_KNOWN);
    assertThat(plan.fits()).as("the best estimate").isTrue();
    assertThat(plan.unknowns()).singleElement().matches(Unknown::stopsEvacuate);
    assertThat(plan.unknowns().getFirst().reason()).contains("resolve --host-off a1");
    assertThat(silent.evacuate(HALL, Evacuate.getDefaultInstance()).fit().unknowns())
        .isEqualTo(plan.unknowns());

    assertThat(drill.pass(90).whatIf().ofHall(HALL).answer()).isEqualTo(FitAnswer.FITS);
  }

  @Test
  void aSilentHostMattersOnlyIfTheEvacuationNeedsIt() {
    Drill drill = started(HALL).fault(Fault.Action.KILL, "a1", 900);
    drill.fault(Fault.Action.KILL, "b0", 900).fault(Fault.Action.KILL, "b1", 900).pass(10);
    var oneRack = Evacuate.newBuilder().addRacks("r0").build();
    assertThat(drill.whatIf().evacuate(HALL, oneRack).plan().answer()).isEqualTo(FitAnswer.FITS);

    drill.fault(Fault.Action.KILL, "b2", 900).pass(10);
    assertThat(drill.whatIf().evacuate(HALL, oneRack).plan().unknowns())
        .extracting(Unknown::kind)
        .containsExactly(Unknown.Kind.SILENT_HOSTS);
  }

  @Test
  void aHallThatCannotFitSaysSoWhateverIsSilent() {
    Site hurried = HALL.withEvacuation(new Evacuation("a", List.of("b"), 1.0, null));
    Drill drill = started(hurried).fault(Fault.Action.KILL, "a1", 900).pass(10);
    assertThat(drill.whatIf().ofHall(hurried).answer()).isEqualTo(FitAnswer.DOES_NOT_FIT);
  }

  @Test
  void theWritesOfDisksThatMoveAreNotKnownUntilTheyAreMeasured() {
    Site site = withDisks();
    Drill drill = started(site);
    assertThat(drill.whatIf().ofHall(site).unknowns())
        .singleElement()
        .returns(Unknown.Kind.UNMEASURED_DISKS, Unknown::kind)
        .returns(false, Unknown::stopsEvacuate);
    assertThat(drill.survey(site).answer()).isEqualTo(FitAnswer.FITS);
  }

  @Test
  void unmeasuredMemoryMattersOnlyIfHeavyWritesWouldMissTheDeadline() {
    Site roomy = Drill.hall(2, vm -> vm.withGuesses(200 * Units.MB, null)).site();
    Assessment guessed = started(roomy).whatIf().ofHall(roomy);
    assertThat(guessed.answer()).isEqualTo(FitAnswer.FITS);

    double withinS = requireNonNull(guessed.latestS()) + guessed.doubtS() - 0.5;
    Site tight = roomy.withEvacuation(new Evacuation("a", List.of("b"), withinS, null));
    Drill drill = started(tight);
    assertThat(drill.whatIf().ofHall(tight).unknowns())
        .extracting(Unknown::kind)
        .containsExactly(Unknown.Kind.UNMEASURED_MEMORY);
    assertThat(drill.survey(tight).answer()).isEqualTo(FitAnswer.FITS);
  }
}
