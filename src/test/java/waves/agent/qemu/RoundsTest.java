package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.PreCopyProgress;
import waves.site.Json;

class RoundsTest {
  private static final long MIB = 1 << 20;

  @Test
  void roundOneLastsUntilEveryPageIsVisitedHoweverOftenQemuLooks() throws IOException {
    var rounds = new Rounds(100 * MIB, true, 0, 0);
    long readBytes = written(40, 30) - MIB;
    assertThat(rounds.read(active(40, 30, 30, 9, 5), readBytes, 1))
        .isEqualTo(new PreCopyProgress(readBytes, 31 * MIB, 1, 0, 30 * MIB));
    assertThat(rounds.read(active(50, 50, 1, 20, 5), 50 * MIB, 2))
        .extracting(PreCopyProgress::round, PreCopyProgress::emptyBytes)
        .containsExactly(2, 50 * MIB);
  }

  @Test
  void roundOneEndsThoughFreePagesWereNeverVisited() throws IOException {
    var rounds = new Rounds(100 * MIB, false, 0, 0);
    assertThat(rounds.read(active(10, 0, 20, 1, 0), written(10, 0), 1).round()).isOne();
    assertThat(rounds.read(active(31, 0, 1, 2, 1), written(31, 0), 2).round()).isEqualTo(2);
  }

  @Test
  void whatIsLeftGrowsWhileAParkedCopyIsNotLookedAt() throws IOException {
    var rounds = new Rounds(100 * MIB, false, 0, 10);
    JsonNode parked = active(110, 0, 1, 3, 5);
    rounds.read(parked, written(110, 0), 10);
    assertThat(rounds.read(parked, written(110, 0), 14).remainingBytes()).isEqualTo(21 * MIB);
  }

  @Test
  void pagesThatQemuHasGatheredButNotWrittenAreLeft() throws IOException {
    var rounds = new Rounds(100 * MIB, false, 0, 0);
    JsonNode flushed = active(110, 0, 0, 1, 0);
    var ram = (ObjectNode) flushed.path("ram");
    long readBytes = 111 * MIB;
    ram.put("transferred", readBytes);
    assertThat(rounds.read(flushed, readBytes, 1).remainingBytes()).isZero();
    ram.put("normal-bytes", 110 * MIB + 30 * 4096);
    assertThat(rounds.read(flushed, readBytes, 2).remainingBytes()).isEqualTo(30 * 4104);
  }

  @Test
  void aDirtyRateThatABacklogMaskedIsNotPassedOn() throws IOException {
    var rounds = new Rounds(100 * MIB, false, 0, 0);
    assertThat(rounds.read(active(150, 0, 25, 90, 16), 0, 1).dirtyBytesPerS()).isZero();
    assertThat(rounds.read(active(180, 0, 1, 110, 18), 0, 2).dirtyBytesPerS()).isZero();
    assertThat(rounds.read(active(200, 0, 1, 130, 20), 0, 3).dirtyBytesPerS())
        .isEqualTo(20.0 * MIB);
  }

  @Test
  void theRateOfALongRoundIsNotTakenForThatOfTheShortOnesAfterIt() throws IOException {
    var rounds = new Rounds(100 * MIB, false, 32 * MIB, 8);
    assertThat(rounds.read(active(100, 0, 16, 2, 2), 100 * MIB, 8).dirtyBytesPerS())
        .isEqualTo(2.0 * MIB);
    rounds.read(active(120, 0, 1, 9, 2), written(120, 0), 8);
    PreCopyProgress later = rounds.read(active(120, 0, 1, 9, 2), written(120, 0), 8.125);
    assertThat(later.dirtyBytesPerS()).isZero();
    assertThat(later.remainingBytes()).isEqualTo(5 * MIB);
  }

  @Test
  void aFailedMigrationGivesQemusReason() {
    JsonNode failed = Json.MAPPER.valueToTree(Map.of("status", "failed", "error-desc", "no room"));
    assertThatIOException()
        .isThrownBy(() -> new Rounds(MIB, false, 0, 0).read(failed, 0, 1))
        .withMessageEndingWith("no room");
  }

  private static long written(long sentMib, long emptyMib) {
    return 256 * (4104 * sentMib + 9 * emptyMib);
  }

  private static JsonNode active(
      long sentMib, long emptyMib, long leftMib, long looks, long dirtyMibPerS) {
    Map<String, Long> ram =
        Map.of(
            "page-size", 4096L,
            "total", 100 * MIB,
            "transferred", written(sentMib, emptyMib),
            "normal-bytes", sentMib * MIB,
            "duplicate", emptyMib * 256,
            "remaining", leftMib * MIB,
            "dirty-sync-count", looks,
            "dirty-pages-rate", dirtyMibPerS * 256);
    return Json.MAPPER.valueToTree(Map.of("status", "active", "ram", ram));
  }
}
