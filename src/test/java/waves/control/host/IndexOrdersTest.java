package waves.control.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.IndexDisks;

class IndexOrdersTest {
  private final Transcript did = new Transcript();

  private void arrivesAtTen(double fromS) {
    var order = IndexDisks.newBuilder().setVm("vm").setBytesPerS(1e6).setFromS(fromS).setForS(1.5);
    new IndexOrders(did).take("s", order.build(), 10);
  }

  @Test
  void anOrderCountsFromBeforeItWasSent() {
    arrivesAtTen(9);
    assertThat(did.take()).containsExactly("index for 0.5");
  }

  @ParameterizedTest
  @ValueSource(doubles = {8, Double.NEGATIVE_INFINITY, 500})
  void anOrderThatIsStaleOrOnAnotherClockReadsNothing(double fromS) {
    arrivesAtTen(fromS);
    assertThat(did.take()).isEmpty();
  }
}
