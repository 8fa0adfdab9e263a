package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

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
}
