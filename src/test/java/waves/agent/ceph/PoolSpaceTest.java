package waves.agent.ceph;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import waves.site.Json;

/** The answers have the form of Ceph 16's, with small numbers. An object holds 10 bytes. */
class PoolSpaceTest {
  private static PoolSpace space(long quotaBytes, long quotaObjects, String dataPool)
      throws IOException {
    String usage =
        """
        {"stats": {"total_bytes": 99999}, "pools": [
          {"name": "vms", "stats": {"stored": 100, "objects": 80, "max_avail": 9900,
                                    "quota_bytes": %d, "quota_objects": %d}},
          {"name": "data", "stats": {"stored": 1500, "objects": 150, "max_avail": 500}}]}
        """
            .formatted(quotaBytes, quotaObjects);
    return PoolSpace.read(
        words ->
            Json.MAPPER.readTree(words[0].equals("df") ? usage : "{\"current_num_bytes\": 700}"),
        "vms",
        dataPool,
        10);
  }

  @Test
  void withNoQuotaTheClustersCapacityCounts() throws IOException {
    assertThat(space(0, 0, "").usableBytes()).isEqualTo(9400);
  }

  @Test
  void aQuotaIsHeldAgainstWhatCephCountsAndNotWhatItStores() throws IOException {
    assertThat(space(1000, 0, "")).isEqualTo(new PoolSpace(1000, 300));
  }

  @Test
  void theNearerOfTwoQuotasCounts() throws IOException {
    assertThat(space(1000, 90, "")).isEqualTo(new PoolSpace(900, 100));
    assertThat(space(1000, 900, "")).isEqualTo(new PoolSpace(1000, 300));
  }

  @Test
  void aDataPoolCountsUnlessThePoolOfTheHeadersIsFull() throws IOException {
    assertThat(space(1000, 0, "data")).isEqualTo(new PoolSpace(2000, 500));
    assertThat(space(700, 0, "data").usableBytes()).isNegative();
  }
}
