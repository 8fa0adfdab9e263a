package waves.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;

/** The guest that stops does so at 10 s, and is awaited for two minutes. */
class TakenPlacesTest {
  /** Solo goes to b1, where the guest called one has stopped. */
  private static History movingInAt(double atS) {
    return new History()
        .threeHalls()
        .add(new Event.Deleted(10, "one", "b1"))
        .move("solo", "a1", "b1", atS, 0.05);
  }

  private static History filled(History night, long bytes) {
    return night
        .add(new Event.Created(5, "large", "b1", bytes, 1, 0))
        .add(new Event.Running(5, "large", "b1", 0, 0));
  }

  private static void isKept(String promise, String vm, DoubleFunction<History> movingAt) {
    assertThat(movingAt.apply(125).failures()).containsEntry(promise, PromiseVerdict.BROKEN);
    assertThat(movingAt.apply(140).failures()).doesNotContainKey(promise);
    assertThat(movingAt.apply(125).ask(50, Action.GONE, 0, vm).failures())
        .doesNotContainKey(promise);
  }

  @Test
  void aStoppedVmKeepsItsMemory() {
    isKept("placement", "one", atS -> filled(movingInAt(atS), 2_500_000_000L));
  }

  @Test
  void butOnlyWhereItRanIfItDiesInMidCopy() {
    for (String host : List.of("b1", "b2")) {
      History night =
          new History()
              .threeHalls()
              .add(new Event.Created(5, "large", host, 2_500_000_000L, 1, 0))
              .add(new Event.Running(5, "large", host, 0, 0))
              .add(new Event.Receiving(20, "large", host.equals("b1") ? "b2" : "b1"))
              .add(new Event.Crashed(25, "large", "b1"))
              .add(new Event.Crashed(25, "large", "b2"))
              .move("solo", "a1", "b1", 60, 0.05);
      assertThat(night.failures().containsKey("placement")).isEqualTo(host.equals("b1"));
    }
  }

  @Test
  void andItsDistance() {
    isKept("placement", "one", atS -> movingInAt(atS).spread("solo", "one"));
  }

  @Test
  void andItsGroup() {
    isKept(
        "affinity",
        "db",
        atS ->
            new History()
                .add(new Event.Deleted(10, "db", "a2"))
                .move("web", "a1", "b1", atS, 0.05));
  }

  @Test
  void noMoveOvercommitsMemory() {
    assertThat(filled(movingInAt(200), 3_000_000_000L).failures()).doesNotContainKey("placement");
    assertThat(filled(movingInAt(200), 3_000_000_001L).failures())
        .containsEntry("placement", PromiseVerdict.BROKEN);
  }
}
