package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OwnWritesTest {
  private final AtomicLong nanos = new AtomicLong();
  private LentCopy copy;
  private OwnWrites own;

  @BeforeEach
  void lend(@TempDir Path folder) throws IOException {
    copy =
        new LentCopy(
            new Folders(Map.of("", folder), "a").images(""),
            Files.writeString(folder.resolve("image"), "data").toString());
    Files.writeString(copy.pulse(), "{}");
    own =
        new OwnWrites(
            List.of(copy),
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            });
    assertThat(own.claim()).isTrue();
  }

  @AfterEach
  void close() {
    own.close();
  }

  /** No beat comes between the write and the end of the gap. */
  private boolean claimsAfterAWriteInAGapOf(Duration gap) throws IOException {
    synchronized (own) {
      Files.setLastModifiedTime(
          Path.of(copy.image()), FileTime.from(Instant.now().plusSeconds(600)));
      nanos.addAndGet(gap.toNanos());
      return own.claim();
    }
  }

  @Test
  void aWriteThatAShortStallHeldUpIsTheStreamsOwn() throws IOException {
    assertThat(claimsAfterAWriteInAGapOf(Duration.ofSeconds(8))).isTrue();
  }

  @Test
  void aLongGapInWhichNothingWasWrittenCostsNothing() throws IOException {
    nanos.addAndGet(Duration.ofHours(1).toNanos());
    assertThat(own.claim()).isTrue();
  }

  @Test
  void aCopyThatWasWrittenInALongGapIsNeverSpare() throws IOException {
    assertThat(claimsAfterAWriteInAGapOf(Duration.ofSeconds(40))).isFalse();
    assertThat(copy.isUntouched()).isFalse();
  }

  @Test
  void aLaterAgentTrustsACopyOnlyIfItsTimeIsThatOfTheLastRest() throws IOException {
    assertThat(copy.isAsNoted()).isFalse();
    own.rest(own.claims());
    assertThat(copy.isAsNoted()).isTrue();
    var _ = claimsAfterAWriteInAGapOf(Duration.ofSeconds(40));
    assertThat(copy.isAsNoted()).isFalse();
  }

  @Test
  void aStoreMayCorrectTheTimeOfTheLastWrite() throws IOException {
    Instant written = Instant.now().plusSeconds(600);
    Files.setLastModifiedTime(Path.of(copy.image()), FileTime.from(written));
    own.rest(own.claims());
    Files.setLastModifiedTime(Path.of(copy.image()), FileTime.from(written.plusMillis(3)));
    assertThat(own.claim()).isTrue();
  }

  @Test
  void theCopiesOfAQuietDiskKeepTheirPulse() throws IOException {
    own.rest(own.claims());
    Files.setLastModifiedTime(copy.pulse(), FileTime.from(Instant.now().minusSeconds(600)));
    await().atMost(Duration.ofMinutes(1)).until(copy::isUntouched);
  }
}
