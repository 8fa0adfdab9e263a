package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Element;
import waves.agent.libvirt.Ownership.Taken;

final class OwnershipTest {
  @Test
  void onlyTheFilesThatLibvirtLabelsAreTakenAgain() throws IOException {
    assertThat(taken("type='dynamic' relabel='yes'")).isEqualTo(new Taken(List.of("/s/a"), ""));
    assertThat(taken("type='static' relabel='no'").files()).isEmpty();
  }

  @Test
  void aGuestWithAUserOfItsOwnKeepsIt() throws IOException {
    assertThat(taken("type='static' relabel='yes'").owner()).isEqualTo("+7:+8");
  }

  private static Taken taken(String label) throws IOException {
    String domain =
        """
        <domain><devices>
        <disk type='file'><source file='/s/a'/></disk>
        <disk type='file'><source file='/s/b'><seclabel model='dac' relabel='no'/></source></disk>
        </devices><seclabel model='dac' %s><label>+7:+8</label></seclabel></domain>
        """;
    Element xml = Taken.withoutUnlabelled(Xml.parse(domain.formatted(label)));
    return Taken.of(xml, DomainDisks.of(xml));
  }
}
