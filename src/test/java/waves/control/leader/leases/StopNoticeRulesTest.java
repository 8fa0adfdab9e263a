package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.proto.Progress;

class StopNoticeRulesTest {
  private final StopNotice notice = new StopNotice();

  private boolean holdsBack(boolean unprepared, double diskSentBytes, double nowS) {
    Progress.Builder own = Progress.newBuilder().setUnprepared(unprepared);
    return notice.holdsBack(own.setDiskSentBytes(diskSentBytes).build(), true, nowS);
  }

  @Test
  void aNoticeOutlastsARoundInWhichTheGuestIsUnfitToStop() {
    assertThat(holdsBack(true, 0, 0)).isTrue();
    assertThat(notice.stands(7)).isTrue();
    assertThat(notice.stands(60)).isFalse();
  }

  @Test
  void aFirstCatchingUpIsAwaitedForAsLongAsItSendsAndLaterOnesAreNot() {
    for (int atS = 0; atS <= 40; atS++) {
      assertThat(holdsBack(true, atS, atS)).isTrue();
    }
    assertThat(holdsBack(false, 41, 41)).isTrue();
    assertThat(holdsBack(true, 50, 50)).isTrue();
    assertThat(holdsBack(true, 60, 60)).isFalse();
  }
}
