package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.storage.Mounts;

/** In the definitions, SHARED stands for a folder that the host declares to be shared. */
final class DefinitionCheckTest {
  private static final String REACHES = "would reach into this host";

  @TempDir Path root;

  @BeforeEach
  void setUpAHost() throws IOException {
    Path shared = Files.createDirectories(root.resolve("shared"));
    Files.createSymbolicLink(shared.resolve("link"), Files.createFile(root.resolve("own")));
    Files.createSymbolicLink(shared.resolve("dangling"), root.resolve("not-yet"));
    Files.writeString(
        Files.createDirectories(root.resolve("etc/libvirt")).resolve("qemu.conf"),
        "#shared_filesystems = [\"/\"]\nshared_filesystems = [\n  \"%s\"\n]\n".formatted(shared));
  }

  @Test
  void anOrdinaryGuestPasses() throws IOException {
    String admitted =
        admit(
            """
            <title>/etc is full</title>
            <metadata><x:y xmlns:x='urn:x' file='/etc/shadow'/></metadata>
            <resource><partition>/machine</partition></resource>
            <os firmware='efi'>
              <type arch='x86_64' machine='pc-q35-10.0'>hvm</type>
              <loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
              <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'>/var/lib/libvirt/qemu/nvram/web_VARS.fd</nvram>
              <varstore template='/usr/share/edk2/ovmf/vars.json' path='/var/lib/libvirt/qemu/varstore/web.json'/>
              <boot dev='hd'/>
            </os>
            <devices>
              <emulator>/usr/bin/qemu-system-x86_64</emulator>
              <disk type='file'>
                <source file='SHARED/ディスク 100%.qcow2'/><target dev='vda'/>
                <backingStore type='file'><source file='SHARED/../shared/base.qcow2'/><backingStore/></backingStore>
              </disk>
              <disk type='network'>
                <source protocol='rbd' name='vms/web'><host name='10.0.0.5' port='6789'/></source>
              </disk>
              <disk type='volume'><source pool='netfs' volume='web'/></disk>
              <disk type='file' device='cdrom'>
                <source file='/var/lib/libvirt/images/debian.iso'/><readonly/>
              </disk>
              <interface type='bridge'><source bridge='br0'/><target dev='vnet3'/></interface>
              <interface type='direct'><source dev='eth0' mode='bridge'/></interface>
              <serial type='pty'>
                <source path='/dev/pts/4'/><log file='/var/log/libvirt/qemu/web-serial0.log'/>
              </serial>
              <console type='pty' tty='/dev/pts/4'><source path='/dev/pts/4'/></console>
              <channel type='unix'>
                <source mode='bind' path='/run/libvirt/qemu/channel/7-web/org.qemu.guest_agent.0'/>
                <target type='virtio' name='org.qemu.guest_agent.0'/>
              </channel>
              <tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>
              <graphics type='vnc' listen='127.0.0.1'><listen type='address' address='127.0.0.1'/></graphics>
              <rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>
            </devices>
            <seclabel type='dynamic' model='dac' relabel='yes'><label>+64055:+64055</label></seclabel>
            """);
    assertThat(admitted).contains("ディスク 100%.qcow2").doesNotContain("7-web");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<disk type='file'><source file='/etc/shadow'/></disk>",
        "<disk type='file'><source file='etc/shadow'/></disk>",
        "<disk type='file'><source file='SHARED/../own'/></disk>",
        "<disk type='file'><source file='SHARED/unseen/../link'/></disk>",
        "<disk type='file'><source file='SHARED-not/disk'/></disk>",
        "<disk type='file'><source file='SHARED/link'/></disk>",
        "<disk type='file'><source file='SHARED/dangling'/></disk>",
        "<disk type='file'><source file='/usr/share/qemu/bios.bin'/></disk>",
        "<disk type='file'><backingStore type='file'><source"
            + " file='/etc/shadow'/></backingStore></disk>",
        "<disk type='block'><source dev='/dev/mem'/></disk>",
        "<disk type='block' rawio='yes'/>",
        "<disk type='dir'><source dir='SHARED'/></disk>",
        "<disk type='volume'><source pool='dir' volume='shadow'/></disk>",
        "<disk type='network'><source><host transport='unix' socket='/run/x'/></source></disk>",
        "<disk type='network'><source><host name='localhost'/></source></disk>",
        "<emulator>/bin/sh</emulator>",
        "<emulator>SHARED/qemu-system-x86_64</emulator>",
        "<emulator>/usr/bin/qemu-kvm<!-- -->/../sh</emulator>",
        "<filesystem type='mount'><source dir='/'/></filesystem>",
        "<hostdev type='pci'/>",
        "<interface type='hostdev'/>",
        "<interface type='ethernet'><script path='SHARED/up'/></interface>",
        "<interface type='ethernet'><x:script xmlns:x='urn:x' path='SHARED/up'/></interface>",
        "<serial type='file'><source path='/etc/cron.d/x'/></serial>",
        "<serial type='null'><log file='/var/log/libvirt/qemu/other.log'/></serial>",
        "<serial type='dev'><source path='/dev/ttyS0'/></serial>",
        "<serial type='tcp'><source mode='connect' host='127.0.0.1' service='22'/></serial>",
        "<channel type='unix'><source mode='connect' path='/run/libvirt/libvirt-sock'/></channel>",
        "<channel type='unix'><source mode='bind' path='SHARED/monitor'/></channel>",
        "<rng><backend model='random'>/etc/shadow</backend></rng>",
        "<memory model='nvdimm'><source><path>/etc/shadow</path></source></memory>",
        "<tpm><backend type='passthrough'/></tpm>",
        "<input type='evdev'/>",
        "<not-yet-invented/>"
      })
  void aDeviceThatReachesIntoTheHostIsRefused(String device) {
    assertThatIOException()
        .isThrownBy(() -> admit("<devices>" + device + "</devices>"))
        .withMessageContaining(REACHES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<seclabel type='static' model='dac'><label>+0:+0</label></seclabel>",
        "<seclabel type='none'/>",
        "<seclabel type='dynamic'><baselabel>unconfined_t</baselabel></seclabel>",
        "<os><kernel>/etc/shadow</kernel></os>",
        "<os><nvram>/var/lib/libvirt/qemu/nvram/other_VARS.fd</nvram></os>",
        "<os><varstore path='/var/lib/libvirt/qemu/varstore/other.json'/></os>",
        "<os><kernel>/usr/share/qemu/../../../etc/shadow</kernel></os>",
        "<os><loader type='pflash'>/usr/share/OVMF/OVMF_CODE.fd</loader></os>",
        "<sysinfo type='fwcfg'><entry name='opt/x' file='/etc/shadow'/></sysinfo>",
        "<q:override/>",
        "<q:override><q:device alias='net0'><q:frontend><q:property name='romsize' type='unsigned'"
            + " value='512'/><q:property name='romfile' type='string'"
            + " value='rom'/></q:frontend></q:device></q:override>",
        "<q:commandline><q:env name='LD_PRELOAD' value='SHARED/x.so'/></q:commandline>",
        "<q:commandline><q:arg value='-drive'/><q:arg value='file=/etc/shadow'/></q:commandline>",
        "<q:commandline><q:arg value='-chardev'/><q:arg"
            + " value='socket,id=m,path=SHARED/m,server=on'/><q:arg value='-mon'/><q:arg"
            + " value='chardev=m,mode=control'/></q:commandline>",
        "<q:commandline><q:arg value='-chardev'/><q:arg value='socket,id=m,path=/run/m'/>"
            + "<q:arg value='-mon'/><q:arg value='chardev=m,mode=control'/></q:commandline>"
      })
  void aSectionThatReachesIntoTheHostIsRefused(String section) {
    assertThatIOException().isThrownBy(() -> admit(section)).withMessageContaining(REACHES);
  }

  @Test
  void anotherGuestsDefinitionIsRefused() {
    assertThatIOException()
        .isThrownBy(() -> admit("<name>other</name>"))
        .withMessageContaining("guest named web");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<filesystem type='mount'><source dir='/srv'/></filesystem>",
        "<disk type='block'><source dev='/dev/guests/web'/></disk>",
        "<emulator>/opt/qemu</emulator>",
        "<serial type='file'><source path='SHARED-not-yet/web.log'/></serial>",
        "<channel type='unix'><source mode='bind' path='/run/agents/web'/></channel>"
      })
  void aRefusalNamesTheLineThatWouldAllowIt(String device) throws IOException {
    String devices = "<devices>" + device + "</devices>";
    Path list = Files.createDirectories(root.resolve("etc/waves")).resolve("libvirt-allowed");
    String refusal =
        assertThatIOException()
            .isThrownBy(() -> admit(devices))
            .isInstanceOf(GuestRefusedException.class)
            .withMessageEndingWith(list.toString())
            .actual()
            .toString();
    Files.writeString(list, refusal.split("\"", -1)[1] + "\r\n");
    assertThat(admit(devices)).contains("<devices>");
    assertThatIOException().isThrownBy(() -> admit("<devices><hostdev/></devices>"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/var/lib/libvirt/qemu/channels/web.mon",
        "/run/libvirt/qemu/channel/mon",
        "/run/libvirt/qemu/channel/7-web/other",
        "/var/lib/libvirt/qemu/domain-7-web/mon"
      })
  void aSocketThatItsOwnerNamedIsRefusedOrKept(String path) throws IOException {
    String devices =
        "<devices><channel type='unix'><source path='%s'/><target name='mon'/></channel></devices>"
            .formatted(path);
    assertThatIOException().isThrownBy(() -> admit(devices)).withMessageContaining(path);
    Path list = Files.createDirectories(root.resolve("etc/waves")).resolve("libvirt-allowed");
    Files.writeString(list, "devices/channel/source");
    assertThat(admit(devices)).contains(path);
  }

  private String admit(String sections) throws IOException {
    String xml =
        """
        <domain type='kvm' xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'>
          <name>web</name><uuid>4678f48e-9e6e-53d3-9c13-dbd66056a5d1</uuid>%s
        </domain>
        """
            .formatted(sections.replace("SHARED", root.resolve("shared").toString()));
    DefinitionCheck.Pools pools =
        type ->
            Xml.parse("<pool type='%s'><target><path>/etc</path></target></pool>".formatted(type));
    return Xml.print(
        new DefinitionCheck("web", new AllowedPaths(root.resolve("run/waves"), Mounts.OWN), pools)
            .admit(xml));
  }
}
