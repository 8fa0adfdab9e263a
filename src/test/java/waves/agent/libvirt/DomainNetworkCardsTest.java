package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class DomainNetworkCardsTest {
  private static final String BRIDGED =
      "<interface type='bridge'><source bridge='br0'/>%s</interface>";

  @Test
  void aCardIsNamedByItsBridgeAndTags() throws IOException {
    assertThat(vlans(BRIDGED.formatted("") + BRIDGED.formatted("<vlan><tag id='7'/></vlan>")))
        .contains(List.of("VLAN 7 on br0", "br0"));
    assertThat(vlans("<interface type='user'/>")).contains(List.of());
  }

  @Test
  void oneCardThatAControllerWiresLeavesAllUnknown() throws IOException {
    assertThat(vlans(BRIDGED.formatted("<virtualport type='openvswitch'/>"))).isEmpty();
    assertThat(vlans(BRIDGED.formatted("") + "<interface type='ethernet'/>")).isEmpty();
  }

  private static Optional<List<String>> vlans(String cards) throws IOException {
    return DomainNetworkCards.vlans(Xml.parse("<domain><devices>" + cards + "</devices></domain>"))
        .map(vlans -> List.copyOf(vlans.getNamesList()));
  }
}
