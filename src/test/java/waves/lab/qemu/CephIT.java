package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.bare.QemuDriver;
import waves.agent.ceph.CephLogin;
import waves.agent.ceph.ClusterMap;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Handshake;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.hypervisor.ShutOffGuests;
import waves.agent.libvirt.Libvirt;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.StorageProbe;
import waves.control.proto.DiskCopy;
import waves.control.proto.Transfer;
import waves.world.GuestLoad;

/**
 * Both drivers with a guest on real Ceph: reading the cluster's maps, and a cluster that stalls.
 */
@EnabledIf(value = "installed", disabledReason = "needs Ceph, libvirt and QEMU 10")
final class CephIT {
  private static final String HOST = "a";
  private static final String VM = "web";

  @TempDir static Path folder;
  @TempDir Path root;

  @SuppressWarnings("NullAway.Init")
  private static CephCluster ceph;

  static boolean installed() throws IOException {
    return CephCluster.installed() && LibvirtDriverIT.installed();
  }

  @BeforeAll
  static void startCeph() throws IOException {
    ceph = new CephCluster(folder);
  }

  @AfterAll
  static void stopCeph() {
    ceph.close();
  }

  @Test
  void aGuestsKeyReadsTheMapsWhichAlsoNameAnOsdThatIsDown() throws IOException {
    var whole = new ClusterMap(ceph.fsid, Set.of(ceph.monitorAddress, ceph.osdAddress));
    assertThat(ClusterMap.read(ceph.guest)).isEqualTo(whole);
    ceph.signalOsd("STOP");
    try {
      ceph.run("ceph osd down 0");
      assertThat(ClusterMap.read(ceph.guest)).isEqualTo(whole);
    } finally {
      ceph.signalOsd("CONT");
    }
    ceph.run("rbd info " + CephCluster.IMAGE);
    var stranger = new CephLogin(ceph.guest.monitors(), "", "stranger", ceph.guest.key());
    assertThatIOException()
        .isThrownBy(() -> ClusterMap.read(stranger))
        .withMessageContaining("client.stranger")
        .withMessageNotContaining(ceph.guest.key());
  }

  @Test
  void aLibvirtGuestIsNeverFrozenByListingsWhileCephStalls(@TempDir Path probes)
      throws IOException {
    try (var hosts =
        new LibvirtHosts(root, List.of(HOST), Set.of(), probes, root.resolve("log"), _ -> {})) {
      assertThat(hosts.boot("first", HOST, 32 << 20, 0.5, new GuestLoad(0, 1 << 20)).join())
          .isTrue();
      String disk =
          """
          <disk type='network'><driver name='qemu' type='raw'/><target dev='vda' bus='virtio'/>
            <source protocol='rbd' name='%s'><host name='%s'/><config file='%s'/></source>
          </disk></devices>
          """
              .formatted(CephCluster.IMAGE, ceph.monitorAddress, ceph.config);
      String xml =
          new DomainXml(VM, 32 << 20, root.resolve("witness")).bare(root.resolve("guest-0"));
      assertThat(hosts.boot(HOST, xml.replace("</devices>", disk)).join()).isTrue();
      URI uri = withDiskFolder(LibvirtHosts.uri(root, HOST));
      try (Hypervisor agent = attach(uri)) {
        assertListingsOutlastAStall(agent);
        assertAMoveThatBeginsInAStallLeavesQemuAlone(agent);
      }
      String pool =
          "&store=ceph:rbd:vms,mon=%s,conf=%s&only=".formatted(ceph.monitorAddress, ceph.config);
      try (Hypervisor agent = attach(URI.create(uri.toString().replace("&only=", pool)))) {
        assertAnIdleSeedOutlastsAStall(agent.capability(DiskMoves.class).orElseThrow());
      }

      ceph.signalOsd("STOP");
      try (Hypervisor restarted = attach(uri)) {
        assertThat(guest(restarted).obstacle())
            .isEqualTo("the storage of the Ceph image vms/web does not answer");
        assertThatIOException()
            .isThrownBy(() -> restarted.capability(Handshake.class).orElseThrow().describe(VM))
            .withMessageContaining("the Ceph image vms/web does not answer");
        ceph.signalOsd("CONT");
        await().atMost(Duration.ofMinutes(1)).until(() -> guest(restarted).obstacle().isEmpty());
      } finally {
        ceph.signalOsd("CONT");
      }
    }
  }

  /** An image that is made anew stands for a mirror in another cluster at the same address. */
  @Test
  void anotherImageOfTheSameNameAtTheSameAddressIsRefused(@TempDir Path probes) throws IOException {
    ceph.run("rbd create --size=1M vms/db");
    try (var hosts =
            new LibvirtHosts(
                root, List.of(HOST, "b"), Set.of(), probes, root.resolve("log"), _ -> {});
        Libvirt libvirt = hosts.daemon(HOST).connect()) {
      var _ =
          libvirt.define(
              """
              <domain type='qemu'><name>db</name><memory>16384</memory>
              <os><type arch='x86_64' machine='pc'>hvm</type></os><devices>
              <disk type='network'><driver name='qemu' type='raw'/><target dev='vda' bus='virtio'/>
                <source protocol='rbd' name='vms/db'><host name='%s'/><config file='%s'/></source>
              </disk></devices></domain>
              """
                  .formatted(ceph.monitorAddress, ceph.config));
      Files.write(
          Files.createDirectories(hosts.daemon("b").home.resolve("etc/waves"))
              .resolve("libvirt-allowed"),
          List.of(
              "devices/disk/source/host", "devices/disk/source/config", ceph.config.toString()));
      hosts.daemon("b").connect().close();
      URI other = LibvirtHosts.uri(root, "b");
      try (Hypervisor source = attach(LibvirtHosts.uri(root, HOST));
          Hypervisor destination = HypervisorDriver.of(other).attach(other, "b", () -> {})) {
        byte[] description = shutOffHandshake(source).describe("db");
        ceph.run("rbd rm vms/db");
        ceph.run("rbd create --size=1M vms/db");
        assertThatIOException()
            .isThrownBy(() -> shutOffHandshake(destination).prepare("db", 1, description))
            .withMessageContaining("is another image there");
      }
    }
  }

  private static Handshake shutOffHandshake(Hypervisor agent) {
    return ShutOffGuests.moverOf(agent).orElseThrow().capability(Handshake.class).orElseThrow();
  }

  @Test
  void norIsAGuestOfBareQemu() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "qemu-system-x86_64 -nodefaults -display none -m 2 -accel tcg,tb-size=1 -drive"
                    .split(" ", -1)));
    command.add(
        "if=virtio,format=raw,file=rbd:%s:conf=%s".formatted(CephCluster.IMAGE, ceph.config));
    command.addAll(new QemuFolder(root).monitorOptions(VM));
    Process qemu = new ProcessBuilder(command).inheritIO().start();
    try (Hypervisor agent =
        attach(withDiskFolder(QemuDriver.uri(root, Path.of("/bin/false"), root + "/")))) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> agent.guests().stream().anyMatch(one -> one.state() == Guest.State.RUNNING));
      assertListingsOutlastAStall(agent);
    } finally {
      qemu.destroyForcibly().onExit().join();
    }
  }

  /** A QEMU that had been asked to describe its disk would answer nothing until Ceph is back. */
  private static void assertListingsOutlastAStall(Hypervisor agent) throws IOException {
    HostStorage storage = agent.capability(HostStorage.class).orElseThrow();
    List<Object> before = listing(agent);
    CephLogin login = storage.cephLogin(VM, storage.opened(VM).disks().getFirst()).orElseThrow();
    assertThat(ClusterMap.read(login).fsid()).isEqualTo(ceph.fsid);
    ceph.signalOsd("STOP");
    try {
      assertThat(listing(agent)).isEqualTo(before);
      assertThat(agent.capability(DiskMoves.class).orElseThrow().writtenBytes(VM)).isNotEmpty();
    } finally {
      ceph.signalOsd("CONT");
    }
  }

  /** The cluster stops while the destination starts its QEMU. */
  private static void assertAMoveThatBeginsInAStallLeavesQemuAlone(Hypervisor agent)
      throws IOException {
    Handshake handshake = agent.capability(Handshake.class).orElseThrow();
    var _ = handshake.describe(VM);
    handshake.accept(VM, "{\"cookie\": \"\", \"digest\": \"\"}".getBytes(UTF_8));
    DiskMoves moves = agent.capability(DiskMoves.class).orElseThrow();
    assertThat(moves.mayStall(VM)).isTrue();
    ceph.signalOsd("STOP");
    try {
      await().atMost(Duration.ofMinutes(1)).until(() -> !answers(moves));
      assertThatIOException()
          .isThrownBy(() -> agent.startSending(VM, 1))
          .withMessageContaining("the Ceph image vms/web does not answer");
      assertThat(moves.writtenBytes(VM)).isNotEmpty();
    } finally {
      ceph.signalOsd("CONT");
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> answers(moves));
    agent.settle(VM, 1, Ending.STAYED);
  }

  private static boolean answers(DiskMoves moves) throws IOException {
    try {
      moves.requireStorageAnswers(VM);
      return true;
    } catch (StorageProbe.Stalled stalled) {
      return false;
    }
  }

  private static void assertAnIdleSeedOutlastsAStall(DiskMoves moves) throws IOException {
    DiskCopy.Builder copy =
        DiskCopy.newBuilder()
            .setName(moves.movableDisks(VM).getFirst().getName())
            .setFromStore("ceph");
    Transfer transfer = Transfer.newBuilder().setId(1).setVm(VM).addDisks(copy).build();
    DiskMoves.Backlog before = moves.backlog(transfer);
    ceph.signalOsd("STOP");
    try {
      assertThat(moves.backlog(transfer)).isEqualTo(before);
    } catch (StorageProbe.Stalled foundByTheAgent) {
      // The last figure had just run out, and QEMU was not asked for another.
    } finally {
      ceph.signalOsd("CONT");
    }
  }

  private static List<Object> listing(Hypervisor agent) throws IOException {
    return List.of(
        guest(agent),
        agent.capability(HostStorage.class).orElseThrow().opened(VM),
        agent.capability(DiskMoves.class).orElseThrow().movableDisks(VM));
  }

  private static Guest guest(Hypervisor agent) throws IOException {
    return agent.guests().stream().filter(one -> one.vm().equals(VM)).findAny().orElseThrow();
  }

  private URI withDiskFolder(URI uri) throws IOException {
    Path disks = Files.createDirectory(root.resolve("disks"));
    return URI.create(uri.toString().replace("&only=", "&disks=%s&only=".formatted(disks)));
  }

  private static Hypervisor attach(URI uri) throws IOException {
    return HypervisorDriver.of(uri).attach(uri, HOST, () -> {});
  }
}
