package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.storage.Machine;
import waves.control.proto.GuestDisk;

final class FileStampTest {
  /** A power cut can leave a file with flushed data and the times from before. */
  @Test
  void noCheckpointOfAnIdleFileOutlastsAReboot(@TempDir Path folder) throws IOException {
    String path = Files.createFile(folder.resolve("db.img")).toString();
    FileStamp now = FileStamp.of(Path.of(path));
    var afterReboot =
        new FileStamp(
            "another", now.device(), now.inode(), now.lengthBytes(), now.written(), now.changed());
    assertThat(now.boot()).isEqualTo(Machine.bootId());
    assertThat(fingerprint(path, afterReboot)).isNotEqualTo(fingerprint(path, now));
  }

  private static long fingerprint(String path, FileStamp stamp) {
    var file = new Belonging(path, "", "raw", false, "", List.of(path), "");
    var part = new Manifest.Part(GuestDisk.getDefaultInstance(), null, file);
    return new Manifest(List.of(part), Map.of(path, stamp), Map.of()).fingerprint();
  }
}
