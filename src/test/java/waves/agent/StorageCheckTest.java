package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Ticker;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StorageCheckTest {
  private long nowNs;
  private long probeNs;
  private int probes;
  private boolean isStalled;
  private final StorageCheck check =
      new StorageCheck(
          () -> {
            probes++;
            nowNs += probeNs;
            if (isStalled) {
              throw new IOException("the Ceph image does not answer");
            }
          },
          Runnable::run,
          new Ticker() {
            @Override
            public long read() {
              return nowNs;
            }
          });

  @Test
  void anAnswerIsGoodOnlyForAMoment() {
    assertThat(check.hasJustPassed()).isFalse();
    check.renew();
    check.renew();
    assertThat(check.hasJustPassed()).isTrue();
    assertThat(probes).isOne();

    nowNs += StorageCheck.GOOD_FOR.toNanos();
    assertThat(check.hasJustPassed()).isFalse();
  }

  @Test
  void aSlowCheckIsRepeatedInTimeToLeaveNoGap() {
    probeNs = StorageCheck.GOOD_FOR.toNanos() / 4;
    check.renew();
    nowNs += StorageCheck.GOOD_FOR.toNanos() - probeNs - 1;
    check.renew();
    assertThat(probes).isEqualTo(2);
  }

  @Test
  void aStopIsRefusedUntilTheStorageIsBack() throws IOException {
    isStalled = true;
    check.renew();
    assertThat(check.hasJustPassed()).isFalse();
    assertThatIOException().isThrownBy(check::requireNoStall).withMessageContaining("Ceph image");

    isStalled = false;
    check.renew();
    check.requireNoStall();
  }
}
