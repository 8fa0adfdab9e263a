package waves.scheduler.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.net.DescriptorBudget;

/** Whatever one client takes, another gets its share. */
class ClientSharesTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 64, 1_000})
  void aQuotaHasRoomForAClientThatHoldsNothing(int amount) {
    var quota = new Quota(64, "MiB");
    assertThatThrownBy(() -> IntStream.rangeClosed(0, 64).forEach(_ -> quota.take("hog", amount)))
        .hasMessageContaining("64 MiB at once");

    quota.take("operator", amount).close();
    assertThatNoException().isThrownBy(() -> quota.take("operator", amount));
  }

  @Test
  void memoryIsRefusedOnlyToLargeRequestsAndOnlyWhileItIsTaken() {
    var memory = new WorkingMemory(512 * MIB, () -> 0, Duration.ZERO);
    try (Share _ = memory.reserve("hog", 1_000 * MIB)) {
      assertThatThrownBy(() -> memory.reserve("hog", MIB)).hasMessageContaining("from hog");
      assertThatThrownBy(() -> memory.reserve("other", MIB)).hasMessageContaining("memory");
      memory.reserve("hog", 2_000).close();
    }
    memory.reserve("other", 64 * MIB);
    memory.reserve("hog", 64 * MIB);
    assertThatThrownBy(() -> memory.reserve("third", MIB)).hasMessageContaining("memory");
  }

  @Test
  void onlyTheLargestRequestsWaitForAPlanAndOnlyOnASmallHeap() {
    var small = new WorkingMemory(512 * MIB, () -> 110 * MIB, Duration.ZERO);
    assertThatThrownBy(() -> small.reserve("olga", 140 * MIB))
        .hasMessageContaining("making a plan");
    small.reserve("olga", 40 * MIB).close();
    new WorkingMemory(1_024 * MIB, () -> 110 * MIB, Duration.ZERO)
        .reserve("olga", 140 * MIB)
        .close();
  }

  @Test
  void clientsTakeTurnsWithTheMemory() throws InterruptedException {
    var memory = new WorkingMemory(512 * MIB, () -> 0, Duration.ofMinutes(10));
    List<String> served = new CopyOnWriteArrayList<>();
    List<Thread> requests = new ArrayList<>();
    try (Share _ = memory.reserve("hog", 100 * MIB)) {
      for (String client : List.of("hog", "hog", "operator")) {
        Thread request =
            Thread.ofPlatform()
                .start(() -> {
                  try (Share _ = memory.reserve(client, 100 * MIB)) {
                    served.add(client);
                  }
                });
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> request.getState() == Thread.State.TIMED_WAITING);
        requests.add(request);
      }
    }
    for (Thread request : requests) {
      request.join();
    }

    assertThat(served).containsExactly("operator", "hog", "hog");
  }

  @ParameterizedTest
  @ValueSource(ints = {1_024, 65_536})
  void aFloodOfConnectionsLeavesSomeForItsAddressAndForOthers(int ulimit) {
    var descriptors = new DescriptorBudget(ulimit);
    long free = descriptors.free(DescriptorBudget.Use.CLIENT);
    var shares = new ConnectionShares<Integer>(2_048, descriptors);
    for (int flood = 0; flood < 5_000; flood++) {
      if (shares.admit(flood, "dashboard") && !shares.claim(flood, "viewer")) {
        shares.closed(flood);
      }
    }
    assertThat(shares.all()).hasSize((int) Math.min(2_048, free) / 2);
    assertThat(shares.admit(-1, "dashboard") && shares.claim(-1, "operator")).isTrue();

    IntStream.range(5_000, 10_000)
        .forEach(silent -> {
          if (!shares.admit(silent, "dashboard")) {
            shares.setAside(silent);
          }
        });
    assertThat(shares.admit(-2, "desk") && shares.claim(-2, "operator at desk")).isTrue();

    shares.all().forEach(shares::closed);
    assertThat(descriptors.free(DescriptorBudget.Use.CLIENT)).isEqualTo(free);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 200_000})
  void anAnswerIsHeldInLittleRoomAndComesOutWhole(int rows) throws IOException {
    var text = new ByteArrayOutputStream();
    EncodedAnswer.Writer writer =
        out -> {
          for (int row = 0; row < rows; row++) {
            out.write("{\"vm\":\"vm-%d\",\"state\":\"WAITING\"}".formatted(row).getBytes(UTF_8));
          }
        };
    writer.writeTo(text);

    EncodedAnswer answer = EncodedAnswer.of(writer);

    var read = new ByteArrayOutputStream();
    answer.writePlainTo(read);
    assertThat(read.toByteArray()).isEqualTo(text.toByteArray());
    assertThat(answer.plainBytes()).isEqualTo(text.size());
    assertThat(answer.bytes().size()).isLessThan(1 << 20);
  }
}
