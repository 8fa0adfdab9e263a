package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.proto.Progress;

class ThroughputTest {
  @Test
  void aStallIsForgottenByAStreamThatHasTooLittleLeftToBeMeasuredAgain() {
    var throughput = new Throughput();
    throughput.hear(Progress.getDefaultInstance(), 0, 1000, 1);
    throughput.hear(Progress.newBuilder().setLeasedBytes(250).build(), 0.25, 1000, 1);
    throughput.interrupt(1);
    assertThat(throughput.likelyBytesPerS(1000)).isZero();
    throughput.interrupt(2.5);
    assertThat(throughput.likelyBytesPerS(1000)).isEqualTo(1000);
  }
}
