package waves.scheduler.http;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import waves.control.proto.Command;
import waves.control.proto.Inventory;
import waves.control.proto.VmSpec;

class BodiesTest {
  private final Bodies bodies = new Bodies(512 << 20);

  /** With rows of about 60 bytes. */
  private static long surveyBytes(int thousandsOfVms) {
    VmSpec vm = VmSpec.newBuilder().setName("v".repeat(60)).build();
    var files = Inventory.newBuilder().addAllVms(Collections.nCopies(1000, vm));
    return thousandsOfVms
        * CommandSize.ofProtobuf(Command.newBuilder().setSurvey(files).build().toByteArray());
  }

  @Test
  void filesAreAdmittedOnlyIfTheHeapAlsoHoldsTheirLedgerAndPlan() {
    assertThatThrownBy(() -> bodies.admitCommand(surveyBytes(125)))
        .hasMessageContaining("needs a heap of 990 MiB, and this one has 512");
    assertThatNoException().isThrownBy(() -> new Bodies(990 << 20).admitCommand(surveyBytes(125)));
  }

  @Test
  void theHeapsThatTheManualAsksForAreEnough() {
    assertThatNoException().isThrownBy(() -> bodies.admitCommand(surveyBytes(50)));
    assertThatNoException().isThrownBy(() -> new Bodies(10L << 30).admitCommand(surveyBytes(1000)));
  }

  @Test
  void aCommandThatOutlastsItsRequestKeepsItsRoom() {
    long bytes = surveyBytes(50);
    var answer = new CompletableFuture<Boolean>();
    try (Quota.Share memory = bodies.admitCommand(bytes)) {
      memory.holdFor(answer);
    }
    assertThatThrownBy(() -> bodies.admitCommand(bytes)).hasMessageContaining("Try again");
    answer.completeExceptionally(new IllegalStateException());
    assertThatNoException().isThrownBy(() -> bodies.admitCommand(bytes));
  }
}
