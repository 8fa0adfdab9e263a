package waves.scheduler.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Inventory;
import waves.control.proto.VmSpec;
import waves.control.replica.SiteSize;

class BodiesTest {
  private final Bodies bodies = withHeap(512 << 20);

  private static Bodies withHeap(long bytes) {
    return new Bodies(bytes, new WorkingMemory(bytes, () -> 0, Duration.ZERO));
  }

  /** With rows of about 60 bytes. */
  private static long surveyBytes(int thousandsOfVms) {
    VmSpec vm = VmSpec.newBuilder().setName("v".repeat(60)).build();
    var files = Inventory.newBuilder().addAllVms(Collections.nCopies(1000, vm));
    return thousandsOfVms
        * CommandSize.ofProtobuf(Command.newBuilder().setSurvey(files).build().toByteArray())
            .heapBytes();
  }

  @Test
  void filesAreAdmittedOnlyIfTheHeapAlsoHoldsTheirLedgerAndPlan() {
    assertThatThrownBy(() -> bodies.admitCommand("olga", surveyBytes(125), 0))
        .hasMessageContaining("needs a heap of 990 MiB, and this one has 512");
    assertThatNoException()
        .isThrownBy(() -> withHeap(990 << 20).admitCommand("olga", surveyBytes(125), 0));
  }

  @Test
  void theHeapsThatTheManualAsksForAreEnough() {
    assertThatNoException().isThrownBy(() -> bodies.admitCommand("olga", surveyBytes(50), 0));
    assertThatNoException()
        .isThrownBy(() -> withHeap(10L << 30).admitCommand("olga", surveyBytes(1000), 0));
  }

  @Test
  void anEvacuationThatTheLeaderMustCheckReservesRoomForThat() {
    Evacuate.Builder evacuate = Evacuate.newBuilder().setBack(true);
    assertThat(work(Command.newBuilder().setEvacuate(evacuate)))
        .isEqualTo(Footprint.LEDGER_AND_PLAN);
    assertThat(work(Command.newBuilder().setEvacuate(evacuate.setAnyway(true))))
        .isEqualTo(Footprint.NONE);
    assertThat(work(Command.newBuilder().setSetPaused(true))).isEqualTo(Footprint.NONE);
  }

  @Test
  void aHallIsCheckedOnlyIfItsSecondLedgerFitsBesideTheLeadersOwn() {
    var files = new CommandSize.Measured(69 << 20, 49_000, Footprint.LEDGER_AND_PLAN);
    bodies.requireHeapToCheck(SiteSize.NONE, files);
    bodies.requireHeapToCheck(new SiteSize(49_000, 0), files);

    var evacuating = new SiteSize(49_000, 45_000);
    assertThatThrownBy(() -> bodies.requireHeapToCheck(evacuating, files))
        .hasMessageContainingAll("a heap of 590 MiB", "--anyway");
    withHeap(590 << 20).requireHeapToCheck(evacuating, files);
  }

  private static Footprint work(Command.Builder command) {
    return CommandSize.ofProtobuf(command.build().toByteArray()).work();
  }

  @Test
  void aCommandThatOutlastsItsRequestKeepsItsRoom() {
    long bytes = surveyBytes(50);
    var answer = new CompletableFuture<Boolean>();
    try (Share memory = bodies.admitCommand("olga", bytes, 0)) {
      memory.holdFor(answer);
    }
    assertThatThrownBy(() -> bodies.admitCommand("olga", bytes, 0))
        .hasMessageContaining("Try again");
    answer.completeExceptionally(new IllegalStateException());
    assertThatNoException().isThrownBy(() -> bodies.admitCommand("olga", bytes, 0));
  }
}
