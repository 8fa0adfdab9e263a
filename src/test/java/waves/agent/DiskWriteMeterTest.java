package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskWriteMeterTest {
  private long nowNs;
  private final DiskWriteMeter meter =
      new DiskWriteMeter(
          new Ticker() {
            @Override
            public long read() {
              return nowNs;
            }
          });

  private Map<String, Double> read(long atS, long bytes) {
    nowNs = atS * 1_000_000_000;
    return meter.read("db", Map.of("vda", bytes));
  }

  @Test
  void aBurstIsAveragedOverTheLastMinute() {
    assertThat(read(0, 1000)).isEmpty();
    assertThat(read(18, 1000)).containsEntry("vda", 0.0);
    assertThat(read(20, 3000)).containsEntry("vda", 100.0);
    assertThat(read(80, 3060)).containsEntry("vda", 1.0);
    assertThat(read(280, 3460)).as("after a long gap").containsEntry("vda", 2.0);
  }

  @Test
  void readingsFromBeforeARestartAreNotUsed() {
    read(0, 100);
    read(10, 5000);
    assertThat(read(20, 200)).isEmpty();
    assertThat(read(30, 6200)).containsEntry("vda", 600.0);
  }
}
