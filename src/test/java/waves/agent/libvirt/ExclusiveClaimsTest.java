package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ExclusiveClaimsTest {
  @Test
  void whatADefinitionFixesIsClaimedAndWhatLibvirtChoosesIsNot() throws IOException {
    String devices =
        """
        <graphics type='vnc' port='5911' autoport='no' websocket='5700'/>
        <graphics type='spice' port='5920' tlsPort='-1' autoport='no'/>
        <graphics type='vnc' port='5900' autoport='yes' websocket='-1'/>
        <serial type='tcp'><source mode='bind' host='::1' service='4555'/></serial>
        <serial type='tcp'><source mode='connect' host='logs' service='514'/></serial>
        <serial type='udp'><source mode='bind' service='4556'/></serial>
        <channel type='unix'><source mode='bind' path='/run/agent.sock'/></channel>
        <channel type='unix'/>
        <interface type='bridge'><source bridge='br0'/><target dev='tap-web'/></interface>
        <interface type='bridge'><source bridge='br0'/><target dev='vnet3'/></interface>
        <interface type='direct'><source dev='eth2' mode='passthrough'/></interface>
        <interface type='direct'><source dev='eth3' mode='bridge'/></interface>
        <interface type='server'><source address='0.0.0.0' port='5558'/></interface>
        <vsock><cid auto='no' address='7'/></vsock>
        <vsock><cid auto='yes' address='3'/></vsock>
        """;
    assertThat(
            ExclusiveClaims.ofDevices(
                Xml.parse("<domain><devices>" + devices + "</devices></domain>")))
        .containsExactly(
            "TCP port 5911",
            "TCP port 5700",
            "TCP port 5920",
            "TCP port 4555",
            "UDP port 4556",
            "socket /run/agent.sock",
            "network device tap-web",
            "network device eth2",
            "TCP port 5558",
            "vsock address 7");
  }
}
