package waves.agent.ceph;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import waves.site.Json;

class TrashEntryTest {
  private static final Instant DELETED = Instant.parse("2027-01-10T18:33:22Z");

  private static TrashEntry listed(String status) {
    return TrashEntry.of(
        Json.MAPPER
            .createObjectNode()
            .put("name", "web")
            .put("deleted_at", "Sun Jan 10 18:33:22 2027")
            .put("status", status));
  }

  @Test
  void aStayThatAnEarlierReleaseBeganBelongsOnlyToTheNoteOfThatTime() {
    TrashEntry entry = listed("protected until Thu Dec 31 23:59:59 2099");

    assertThat(entry.isStay(TrashEntry.SHARED_MARK, DELETED.minusSeconds(1))).isTrue();
    assertThat(entry.isStay(TrashEntry.SHARED_MARK, DELETED.minusSeconds(60))).isFalse();
    assertThat(entry.isStay(1, DELETED)).isFalse();
  }

  @Test
  void aMarkOutlastsASlowCommand() {
    TrashEntry entry = listed("protected until Fri Jan  1 00:08:29 2100");

    assertThat(entry.isStay(2, DELETED)).isTrue();
    assertThat(entry.isStay(3, DELETED)).isFalse();
    assertThat(entry.isStay(TrashEntry.SHARED_MARK, DELETED)).isFalse();
  }

  @Test
  void aStayThatAnOperatorBeganIsNoAgents() {
    assertThat(
            listed("expired at Sun Jan 10 18:33:22 2027").isStay(TrashEntry.SHARED_MARK, DELETED))
        .isFalse();
  }
}
