package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSetMultimap;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import waves.agent.storage.HostServers;
import waves.net.Connection;

class HostForwardsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final CompletableFuture<Void> storageIsBack = new CompletableFuture<>();
  private volatile boolean fails;
  private volatile boolean hangs;
  private volatile String server = "10.0.0.9#7000";

  private final HostForwards forwards =
      new HostForwards(
          this::find,
          new Ticker() {
            @Override
            public long read() {
              return nanos.get();
            }
          });

  private HostServers find() throws IOException {
    if (fails) {
      throw new IOException("no ss");
    } else if (hangs) {
      storageIsBack.join();
    }
    return new HostServers(
        ImmutableSetMultimap.of("10.0.0.1#7000", server), Set.of("10.0.0.1#7000"), true, Set.of());
  }

  @AfterEach
  void endTheLook() {
    storageIsBack.complete(null);
  }

  /** On a crowded machine, a look can outlast a listing's patience. */
  private void lookUntil(boolean unknown) {
    do {
      forwards.look().join();
    } while (forwards.forListing().getForwardsUnknown() != unknown);
  }

  @Test
  void theyAreUnknownUntilALookHasEnded() {
    hangs = true;
    forwards.look().cancel(false);
    assertThat(forwards.forListing().getForwardsUnknown()).isTrue();

    endTheLook();
    lookUntil(false);
    assertThat(forwards.forListing().getForwardsList()).hasSize(1);
  }

  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void thoseThatWereFoundStandInDoubtOnceALookFails() {
    lookUntil(false);
    fails = true;
    lookUntil(true);

    assertThat(forwards.forListing().getForwardsList()).hasSize(1);
  }

  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void moreThanAListingCanHoldAreUnknown() {
    lookUntil(false);
    server = "9".repeat(Connection.MAX_FRAME_BYTES);
    lookUntil(true);

    assertThat(forwards.forListing().getForwardsList()).isEmpty();
  }

  @Test
  void thoseThatWereFoundStandInDoubtOnceALookHangs() {
    lookUntil(false);
    hangs = true;
    while (storageIsBack.getNumberOfDependents() == 0) {
      forwards.look().cancel(false);
    }
    assertThat(forwards.isOutdated()).isFalse();

    nanos.addAndGet(HostForwards.HUNG_AFTER.toNanos());
    assertThat(forwards.isOutdated()).isTrue();
    assertThat(forwards.forListing().getForwardsUnknown()).isTrue();
    assertThat(forwards.forListing().getForwardsList()).hasSize(1);
  }
}
