package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkFileTest {
  @Test
  void aMarkOutlivesItsProcessButARestoredCopyProvesNothing(@TempDir Path folder)
      throws IOException {
    try (var mark = new MarkFile(folder, "s0")) {
      mark.write(1, 2, "s1", Positions.EMPTY);
    }
    try (var mark = new MarkFile(folder, "s0")) {
      assertThat(mark.read()).isPresent();
    }
    Path file = folder.resolve("s0.mark");
    Path backup = Files.copy(file, folder.resolve("backup"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.move(backup, file, StandardCopyOption.REPLACE_EXISTING);
    try (var mark = new MarkFile(folder, "s0")) {
      assertThat(mark.read()).isEmpty();
    }
  }
}
