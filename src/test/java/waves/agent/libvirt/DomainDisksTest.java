package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.storage.Disk;

class DomainDisksTest {
  @Test
  void aDomainsOtherFilesAreAllThatItHasOpenBesideDisksAndSockets() throws IOException {
    String xml =
        """
        <domain>
          <os><loader>/code.fd</loader><nvram>/vars.fd</nvram></os>
          <devices>
            <disk type='file'><source file='/disk'/></disk>
            <filesystem><source dir='/share'/></filesystem>
            <serial type='file'><source path='/console'/></serial>
            <channel type='unix'><source path='/socket'/></channel>
            <memory model='nvdimm'><source><path>/dimm</path></source></memory>
            <tpm><backend><source type='dir' path='/tpm'/></backend></tpm>
          </devices>
        </domain>
        """;
    assertThat(DomainDisks.otherFiles(Xml.parse(xml)))
        .containsExactly("/code.fd", "/vars.fd", "/share", "/console", "/dimm", "/tpm");
  }

  @Test
  void aDomainAlsoNeedsTheFilesThatItReadsOnlyAsItStarts() throws IOException {
    String xml =
        """
        <domain>
          <os>
            <nvram>/vars.fd</nvram><kernel>/kernel</kernel><initrd>/initrd</initrd>
            <cmdline>/none</cmdline><acpi><table>/slic</table></acpi>
          </os>
          <devices><interface><rom file='/rom'/></interface></devices>
        </domain>
        """;
    assertThat(DomainDisks.filesToStart(Xml.parse(xml)))
        .containsExactly("/vars.fd", "/kernel", "/initrd", "/slic", "/rom");
  }

  @Test
  void aTpmWithNoPathIsInLibvirtsFolder() throws IOException {
    assertThat(
            DomainDisks.otherFiles(
                Xml.parse(
                    "<domain><uuid>u</uuid><devices><tpm><backend/></tpm></devices></domain>")))
        .containsExactly("/var/lib/libvirt/swtpm/u");
  }

  @Test
  void theBackingFilesOfAClosedImageAreReadFromItsHeader(@TempDir Path folder) throws IOException {
    assertThat(chainOver("base", folder))
        .containsExactly(Disk.file(folder + "/top", false), Disk.file(folder + "/base", true));
  }

  @Test
  void optionsStandForAFileOnlyIfTheyCanOpenNothingElse(@TempDir Path folder) throws IOException {
    assertThat(chainOver("json:{'driver':'raw','file':{'driver':'file','filename':'/a'}}", folder))
        .endsWith(Disk.file("/a", true));
    for (String doubtful :
        List.of(
            "json:{'filename':'/a','file.driver':'file','file.filename':'/b'}",
            "json:{'file.driver':'nbd','file.filename':'/a'}",
            "json:{'file.driver':")) {
      assertThat(chainOver(doubtful, folder).getLast().hasPath()).as(doubtful).isFalse();
    }
  }

  private static List<Disk> chainOver(String backing, Path folder) throws IOException {
    byte[] name = backing.replace('\'', '"').getBytes(UTF_8);
    Files.write(
        folder.resolve("top"),
        ByteBuffer.allocate(512)
            .putInt(0, 0x514649fb)
            .putLong(8, 200)
            .putInt(16, name.length)
            .put(200, name)
            .array());
    return BackingFiles.chainOf(Disk.file(folder + "/top", false));
  }
}
