package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.storage.Disk;

/** A header is read as libvirt reads it, or its chain is not flattened. */
class BackingFilesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "'', KDMV, vmdk",
    "'', conectix, vpc",
    "'', boot sector, raw",
    "raw, KDMV, raw",
    "file, boot sector, raw",
    "host_device, boot sector, raw"
  })
  void aBaseOfNoStatedFormatIsProbed(String stated, String start, String format)
      throws IOException {
    Files.writeString(folder.resolve("base"), start, ISO_8859_1);
    assertThat(beneath("base", stated).format()).isEqualTo(format);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"driver":"raw","file":{"driver":"file","filename":"/base"}}               | false
          {"driver":"raw","file.driver":"file","file.filename":"/base"}              | false
          {"driver":"raw","offset":512,"file":{"driver":"file","filename":"/base"}}  | true
          {"driver":"raw","size":512,"file.driver":"file","file.filename":"/base"}   | true
          """)
  void optionsBesideAPathAreNotPassedOver(String options, boolean hasOptions) throws IOException {
    BackingFiles.Image base = beneath("json:" + options, "raw");
    assertThat(base.file().name()).isEqualTo("/base");
    assertThat(base.hasOptions()).isEqualTo(hasOptions);
  }

  private BackingFiles.Image beneath(String backing, String format) throws IOException {
    byte[] name = backing.getBytes(UTF_8);
    var header = ByteBuffer.allocate(1024).putInt(0x514649fb).putInt(2).putLong(512);
    header.putInt(name.length).putInt(16).put(512, name);
    if (!format.isEmpty()) {
      header.position(72).putInt(0xe2792aca).putInt(format.length()).put(format.getBytes(UTF_8));
    }
    Path overlay = Files.write(folder.resolve("overlay"), header.array());
    return BackingFiles.beneath(Disk.file(overlay.toString(), false)).getFirst();
  }
}
