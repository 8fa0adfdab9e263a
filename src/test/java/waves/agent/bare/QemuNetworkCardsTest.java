package waves.agent.bare;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.NetworkCard;

class QemuNetworkCardsTest {
  @Test
  void onlyCardsThatLeadToTheHostsNetworkCanBeCutOff() {
    String infoNetwork =
        """
        hub 0\r
         \\ hub0port1: #net234: index=0,type=tap,fd=12\r
         \\ hub0port0: e1000.1: index=0,type=nic,model=e1000,macaddr=52:54:00:00:00:01\r
        e1000.0: index=0,type=nic,model=e1000,macaddr=52:54:00:00:00:02\r
         \\ #net037: index=0,type=user,net=10.0.2.0,restrict=off\r
        virtio-net-pci.0: index=0,type=nic,model=virtio-net-pci,macaddr=52:54:00:00:00:03\r
         \\ n0: index=0,type=tap,ifname=t1,script=no,downscript=/etc/qemu-ifdown\r
        e1000.2: index=0,type=nic,model=e1000,macaddr=52:54:00:00:00:04\r
        e1000.3: index=0,type=nic,model=e1000,macaddr=52:54:00:00:00:05\r
         \\ n1: index=0,type=tap,helper=/usr/lib/qemu/qemu-bridge-helper,br=br0\r
        """;

    assertThat(QemuNetworkCards.parse(infoNetwork))
        .containsExactly(
            new NetworkCard("52:54:00:00:00:01", ""),
            new NetworkCard("52:54:00:00:00:03", "t1"),
            new NetworkCard("52:54:00:00:00:05", "br0"));
  }
}
