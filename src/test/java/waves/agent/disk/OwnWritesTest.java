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
import waves.KnownBug;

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
            List.of(Files.createLink(folder.resolve("name"), Path.of(copy.image())).toString()),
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
  void aWriteUnderTheGuestsNameIsNeverTheStreamsOwn() throws IOException {
    Path name = Path.of(copy.image()).resolveSibling("name");
    Files.writeString(Path.of(copy.image()), "the stream's");
    Files.setOwner(name, Files.getOwner(name));
    Files.writeString(name.resolveSibling("neighbour"), "another guest's");
    assertThat(own.claim()).isTrue();
    synchronized (own) {
      Files.writeString(name, "copied by hand");
      assertThat(own.claim()).isFalse();
    }
    assertThat(copy.wasWrittenByOthers()).isTrue();
  }

  /** The kernel reports neither another host's write, nor one through a third name. */
  @Test
  @KnownBug(value = "write-just-after-a-move-passes-for-its-own", failsWith = "the stream's claim")
  void andNorIsOneFromAnotherHost() throws IOException {
    Path image = Path.of(copy.image());
    Files.writeString(Files.createLink(image.resolveSibling("elsewhere"), image), "copied by hand");
    assertThat(own.claim()).as("the stream's claim").isFalse();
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
