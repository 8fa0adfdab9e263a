package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A digest that no content has shows whether a template was read again. */
final class FileDigestsTest {
  private static final String UNREAD = "not read again";

  private final FileDigests digests = new FileDigests();
  private Path seedsLink;
  private Path template;

  @BeforeEach
  void publish(@TempDir Path folder) throws IOException {
    seedsLink = Files.writeString(folder.resolve("seed"), "data");
    digests.noteHidden(FileStamp.of(seedsLink), "raw", UNREAD);
    template = Files.createLink(folder.resolve("template"), seedsLink);
    assertThat(digests.ofTemplate(template, "raw")).isEqualTo(UNREAD);
  }

  @Test
  void aTemplateIsNotReadAgainWhenASeedLetsGoOfIt() throws IOException {
    Files.delete(seedsLink);
    assertThat(digests.ofTemplate(template, "raw")).isEqualTo(UNREAD);
  }

  @Test
  void itIsIfItWasWrittenAsWell() throws IOException {
    Files.delete(seedsLink);
    Files.setLastModifiedTime(Files.writeString(template, "more"), FileTime.fromMillis(1));
    assertThat(digests.ofTemplate(template, "raw")).isEqualTo(digests.of(template, "raw"));
  }
}
