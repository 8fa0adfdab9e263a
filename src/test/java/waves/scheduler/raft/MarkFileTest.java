package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.scheduler.raft.wire.Mark;

class MarkFileTest {
  @Test
  void aBackupThatIsWrittenOverTheFolderDoesNotLowerTheMark(@TempDir Path folder)
      throws IOException {
    try (var mark = new MarkFile(folder, "s0")) {
      mark.write(1, 2, "s1", Positions.EMPTY);
      Path file = Iterables.getOnlyElement(MoreFiles.listFiles(folder));
      byte[] backup = Files.readAllBytes(file);
      mark.write(1, 3, "s1", Positions.EMPTY);
      Files.write(file, backup);
    }
    try (var mark = new MarkFile(folder, "s0")) {
      assertThat(mark.read()).map(Mark::getTerm).contains(3L);
    }
  }

  @Test
  void anEarlierReleasesMarkCountsBesideThoseOfOtherReplicas(@TempDir Path folder)
      throws IOException {
    try (var mark = new MarkFile(folder, "s")) {
      mark.write(1, 2, "", Positions.EMPTY);
    }
    Files.move(Iterables.getOnlyElement(MoreFiles.listFiles(folder)), folder.resolve("s.mark"));
    try (var other = new MarkFile(folder, "s.7")) {
      other.write(1, 9, "", Positions.EMPTY);
    }

    try (var mark = new MarkFile(folder, "s");
        var other = new MarkFile(folder, "s.7")) {
      assertThat(mark.read()).map(Mark::getTerm).contains(2L);
      assertThat(other.read()).map(Mark::getTerm).contains(9L);
    }
  }

  @Test
  void aMarkOutlivesItsProcessButARestoredCopyProvesNothing(@TempDir Path folder)
      throws IOException {
    try (var mark = new MarkFile(folder, "s0")) {
      mark.write(1, 2, "s1", Positions.EMPTY);
    }
    try (var mark = new MarkFile(folder, "s0")) {
      assertThat(mark.read()).isPresent();
    }
    Path file = Iterables.getOnlyElement(MoreFiles.listFiles(folder));
    Path backup = Files.copy(file, folder.resolve("backup"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.move(backup, file, StandardCopyOption.REPLACE_EXISTING);
    try (var mark = new MarkFile(folder, "s0")) {
      assertThat(mark.read()).isEmpty();
    }
  }
}
