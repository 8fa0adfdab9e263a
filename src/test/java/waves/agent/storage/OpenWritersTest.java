package waves.agent.storage;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OpenWritersTest {
  @Test
  void aWriterThatTakesNoLockIsNamedAndAReaderIsNot(@TempDir Path folder) throws IOException {
    Path image = Files.createFile(folder.resolve("db.img"));
    Path link = Files.createSymbolicLink(folder.resolve("link"), image);
    Path namesake = Files.createFile(Files.createDirectory(folder.resolve("b")).resolve("db.img"));
    try (var _ = FileChannel.open(image, WRITE);
        var _ = FileChannel.open(namesake)) {
      OpenWriters writers = OpenWriters.find();
      assertThat(writers.of(link).orElseThrow())
          .endsWith("(process %d)".formatted(ProcessHandle.current().pid()));
      assertThat(writers.of(namesake)).isEmpty();
    }
    assertThat(OpenWriters.find().of(image)).isEmpty();
  }
}
