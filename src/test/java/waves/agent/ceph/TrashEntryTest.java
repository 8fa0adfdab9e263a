package waves.agent.ceph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class TrashEntryTest {
  private static final Instant DELETED = Instant.parse("2027-01-10T18:33:22Z");

  /** Ceph 16 stored this for an image {@code x} that was given the expiry of the mark 2. */
  private static final byte[] STORED =
      HexFormat.of().parseHex("020117000000000100000078e1e0436b2c696a1ddf5886f42c696a1d00");

  @Test
  void aStoredEntryHasItsMarkAndNoOther() throws IOException {
    TrashEntry entry = TrashEntry.decode(STORED);

    assertThat(entry.deleted().getEpochSecond()).isEqualTo(1_799_610_593);
    assertThat(entry.isStay(2, DELETED)).isTrue();
    assertThat(entry.isStay(3, DELETED)).isFalse();
    assertThat(entry.isStay(TrashEntry.SHARED_MARK, entry.deleted())).isFalse();
    assertThatIOException().isThrownBy(() -> TrashEntry.decode(Arrays.copyOf(STORED, 20)));
  }

  @Test
  void aStayThatAnEarlierReleaseBeganBelongsOnlyToTheNoteOfThatTime() {
    var entry = new TrashEntry(DELETED, Instant.parse("2099-12-31T23:59:59Z"));

    assertThat(entry.isStay(TrashEntry.SHARED_MARK, DELETED.minusSeconds(1))).isTrue();
    assertThat(entry.isStay(TrashEntry.SHARED_MARK, DELETED.minusSeconds(60))).isFalse();
    assertThat(entry.isStay(1, DELETED)).isFalse();
  }

  @Test
  void aMarkOutlastsASlowCommand() {
    var entry = new TrashEntry(DELETED, Instant.parse("2100-01-01T00:08:29Z"));

    assertThat(entry.isStay(2, DELETED)).isTrue();
  }

  @Test
  void aStayThatAnOperatorBeganIsNoAgents() {
    assertThat(new TrashEntry(DELETED, DELETED).isStay(TrashEntry.SHARED_MARK, DELETED)).isFalse();
  }
}
