package waves.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.site.Store;

/** Each host has a kernel, addresses and mounts of its own, and all see this machine's files. */
final class VolumesTest {
  private static final String BRIDGE = "192.168.122.1";
  private static final String LOCAL = "ext4 /dev/sda1 rw";
  private static final String UNPROVED = "cannot prove";

  @TempDir Path root;

  private Disk image = Disk.file("", false);

  @BeforeEach
  void makeAnImage() throws IOException {
    image = Disk.file(write("vms/web", "data").toString(), false);
  }

  @Test
  void aFileIsTheSameOnlyInTheSameExportOfTheSameServer() throws IOException {
    Volumes source = host(1, "nfs4 filer:/vms rw,addr=10.0.0.100");
    assertThat(objection(source, host(2, "nfs alias:/vms rw,addr=10.0.0.100"), image)).isEmpty();
    for (String other :
        List.of("nfs4 filer:/vms rw,addr=10.9.0.100", "nfs4 filer:/copy addr=10.0.0.100", LOCAL)) {
      assertThat(objection(source, host(2, other), image)).get().asString().contains(UNPROVED);
    }
  }

  @Test
  void twoHostsOwnFilesAreNotTheSameThoughTheHostsShareAnAddress() throws IOException {
    assertThat(objection(host(1, LOCAL), host(2, LOCAL), image))
        .get()
        .asString()
        .contains(UNPROVED);
    String ownServer = "nfs4 gateway:/vms rw,addr=" + BRIDGE;
    assertThat(objection(host(1, ownServer), host(2, ownServer), image)).isPresent();
  }

  @Test
  void aHostsOwnFileIsTheSameAsWhatAnotherMountsFromIt() throws IOException {
    Volumes client = host(2, "nfs4 one:%s/vms rw,addr=10.0.0.1".formatted(root));
    assertThat(objection(host(1, LOCAL), client, image)).isEmpty();
    assertThat(objection(client, host(1, LOCAL), image)).isEmpty();
    assertThat(objection(host(3, LOCAL), client, image)).isPresent();
  }

  @Test
  void theDefaultWwidOfASoftwareTargetNamesAVolumeOnlyAtItsServer() throws IOException {
    var machine = new Machine("kernel", "net", Set.of(), Set.of());
    Function<String, Volume> at =
        server ->
            Volumes.withWwid(
                image, "naa.60000000000000000e00000000010001", List.of(server), machine);
    Volumes host = host(1, LOCAL);
    assertThat(host.objection(at.apply("10.0.0.100"), at.apply("10.0.0.100"))).isEmpty();
    assertThat(host.objection(at.apply("10.0.0.100"), at.apply("10.9.0.100")))
        .get()
        .asString()
        .contains(UNPROVED);
  }

  /** Each hall has a filer at that address, and the replica has kept the image's inode. */
  @Test
  void aReplicaAtTheSameAddressIsAnotherVolume() throws IOException {
    Volumes source = host(1, "nfs4 filer-a:/vms rw,addr=10.0.0.100");
    Volumes destination = host(2, "nfs4 filer-b:/vms rw,addr=10.0.0.100");
    Tokens.requireFound("web", answer(source, destination, Tokens.OFFER), source);
    assertThat(root.resolve("vms")).isDirectoryNotContaining("glob:**/.waves*");

    List<String> answer = answer(source, destination, Tokens.OFFER);
    switchToTheOtherFiler();
    assertThatIOException()
        .isThrownBy(() -> Tokens.requireFound("web", answer, source))
        .withMessageContaining("such as a replica");
  }

  /** No token can be written to a LUN or a network disk. */
  @Test
  @KnownBug("replica-at-the-same-address-passes-for-the-volume")
  void andSoIsAReplicaOfANetworkDisk() throws IOException {
    assertThat(objection(host(1, LOCAL), host(2, LOCAL), nbd("10.0.0.100:10809", "replicated")))
        .isPresent();
  }

  @Test
  void aTokenProvesAFileThatTwoHostsReachByDifferentNames() throws IOException {
    Volumes source = host(1, "nfs4 filer:/vms rw,addr=10.0.0.100");
    Volumes destination = host(2, "nfs4 filer:/vms rw,addr=10.9.0.100");
    Tokens.requireFound("web", answer(source, destination, Tokens.OFFER), source);

    Volume theirs = source.identify(image);
    Volume ours = destination.identify(image);
    assertThat(new Tokens(destination, List.of()).objection(theirs, ours))
        .as("for a source of an earlier release, which looks for no token")
        .isPresent();
    assertThat(Tokens.foresee(destination, theirs, ours)).isPresent();
    Tokens.announce(theirs, source);
    assertThat(Tokens.foresee(destination, theirs, ours)).isEmpty();
    switchToTheOtherFiler();
    assertThat(Tokens.foresee(destination, theirs, ours)).isPresent();
  }

  @Test
  void noTokenIsWrittenBesideAVouchedFileOrOneOnEachHostsOwnStorage() throws IOException {
    String filer = "nfs4 filer:/vms rw,addr=10.0.0.100";
    assertThat(answer(host(1, filer), host(2, filer, root.toString()), Tokens.OFFER)).isEmpty();
    var tokens = new Tokens(host(2, LOCAL), List.of(Tokens.OFFER));
    assertThat(tokens.objection(host(1, LOCAL).identify(image), host(2, LOCAL).identify(image)))
        .isPresent();
    assertThat(root.resolve("vms")).isDirectoryNotContaining("glob:**/.waves*");
  }

  /** What a destination that has no objection of its own tells its source. */
  private List<String> answer(Volumes source, Volumes destination, String description)
      throws IOException {
    var tokens = new Tokens(destination, List.of(description));
    assertThat(tokens.objection(source.identify(image), destination.identify(image))).isEmpty();
    return tokens.inHandshake();
  }

  /** It has the image with its inode, and nothing that was just written beside it. */
  private void switchToTheOtherFiler() throws IOException {
    Path first = Files.move(root.resolve("vms"), root.resolve("first"));
    Files.createLink(
        Files.createDirectory(root.resolve("vms")).resolve("web"), first.resolve("web"));
  }

  @Test
  void aFileThatHasBeenReplacedIsAnotherVolume() throws IOException {
    Volumes host = host(1, "nfs4 filer:/vms rw,addr=10.0.0.100");
    Volume before = host.identify(image);
    Files.move(Path.of(image.name()), root.resolve("old"));
    assertThat(host.objection(before, host.identify(image))).contains("it has no " + image.name());
    write("vms/web", "data");
    assertThat(host.objection(before, host.identify(image))).get().asString().contains("inode");
  }

  @Test
  void aCopyServesForAFileThatIsOnlyRead() throws IOException {
    Disk seed = Disk.file(write("seed.iso", "web's keys").toString(), true);
    Volume atSource = host(1, LOCAL).identify(seed);
    Volumes destination = host(2, LOCAL);
    Files.move(root.resolve("seed.iso"), root.resolve("old"));
    write("seed.iso", "web's keys");
    assertThat(destination.objection(atSource, destination.identify(seed))).isEmpty();
    write("seed.iso", "another guest's keys");
    assertThat(destination.objection(atSource, destination.identify(seed)))
        .get()
        .asString()
        .contains("other content");
  }

  @Test
  void aNetworkDiskIsTheSameOnlyAtAnAddressThatLeadsToOneServer() throws IOException {
    Volumes one = host(1, LOCAL);
    Volumes two = host(2, LOCAL);
    assertThat(objection(one, two, nbd("10.0.0.100:10809", "web"))).isEmpty();
    assertThat(objection(one, two, nbd("10.0.0.1", "web"))).as("served by the source").isEmpty();
    for (String own : List.of("127.0.0.1", "localhost", BRIDGE, "[fe80::1]:10809")) {
      assertThat(objection(one, two, nbd(own, "web"))).as(own).isPresent();
    }
    Volume web = one.identify(nbd("10.0.0.100:10809", "web"));
    for (Disk other : List.of(nbd("10.0.0.100:10810", "web"), nbd("10.0.0.100:10809", "db"))) {
      assertThat(two.objection(web, two.identify(other))).isPresent();
    }
  }

  @Test
  void aCephImageThatNamesNoMonitorGoesByEachHostsConfiguration() throws IOException {
    var rbd = new Disk("rbd", List.of(), "vms/web", "", false);
    write("1/etc/ceph/ceph.conf", "mon_host = [v2:10.0.0.7:3300/0,v1:10.0.0.7:6789/0] [fd00::8]");
    write("2/etc/ceph/ceph.conf", "[global]\nmon host = 10.0.0.9, 10.0.0.7:6789\n");
    write("3/etc/ceph/ceph.conf", "mon host = 10.9.0.7\n");
    assertThat(host(1, LOCAL).servers(rbd)).containsExactly("10.0.0.7", "fd00::8");
    assertThat(objection(host(1, LOCAL), host(2, LOCAL), rbd)).isEmpty();
    assertThat(objection(host(1, LOCAL), host(3, LOCAL), rbd)).isPresent();
    assertThat(objection(host(1, LOCAL), host(4, LOCAL), rbd)).isPresent();
  }

  @Test
  void theClientsOfAMonitorDependOnAHostWhoseCephDaemonIsConnectedToIt() throws IOException {
    write(
        "1/proc/70/net/tcp",
        """
          sl  local_address rem_address   st
           0: 0100000A:9C40 0700000A:0CE4 01 00000000:00000000
           1: 0100000A:9C41 0800000A:0016 01 00000000:00000000
        """);
    write("1/proc/70/comm", "qemu-kvm\n");
    assertThat(host(1, LOCAL).ownServers().forwards().get("10.0.0.7")).isEmpty();
    for (String daemon : List.of("ceph-osd", "ceph-mon")) {
      write("1/proc/70/comm", daemon + "\n");
      assertThat(host(1, LOCAL).ownServers().forwards().get("10.0.0.7"))
          .containsExactly("10.0.0.1");
      assertThat(host(1, LOCAL).ownAddresses()).containsExactly("10.0.0.1", BRIDGE);
    }
  }

  @Test
  void aHostAcceptsDisksWhileItRunsADiskServer() throws IOException {
    write("1/proc/2000000000/comm", "qemu-nbd\n");
    assertThat(host(1, LOCAL).ownServers().acceptsDisks()).isTrue();
  }

  @Test
  void aMountNamesTheServerOfItsFiles() throws IOException {
    Disk linked =
        Disk.file(
            Files.createSymbolicLink(root.resolve("link"), Path.of("vms/web")).toString(), false);
    assertThat(host(1, "nfs4 filer:/vms rw,addr=10.0.0.100").servers(linked))
        .containsExactly("10.0.0.100");
    assertThat(host(1, "nfs4 filer:/vms rw,proto=tcp,port=0,addr=10.0.0.100").servers(linked))
        .containsExactly("10.0.0.100#2049");
    assertThat(
            host(1, "nfs filer:/vms rw,proto=tcp6,port=20,mountport=7,addr=fd00::1")
                .servers(linked))
        .containsExactly("fd00::1#20");
    assertThat(host(1, LOCAL).servers(linked)).isEmpty();
  }

  @Test
  void storageThatDoesNotNameAllItsServersMayBeAnywhere() throws IOException {
    for (String mount :
        List.of("fuse.glusterfs localhost:/vms rw", "gpfs fs0 rw", "fuse.ceph-fuse ceph-fuse rw")) {
      assertThat(host(1, mount).servers(image)).as(mount).containsExactly(Store.ANYWHERE);
    }
    assertThat(host(1, "ceph 10.0.0.7:/vms rw").servers(image))
        .containsExactly(Store.ANYWHERE, "10.0.0.7");
    Volumes host = host(1, LOCAL);
    assertThat(host.servers(new Disk("gluster", List.of("10.0.0.7"), "vms/web", "", false)))
        .containsExactly(Store.ANYWHERE, "10.0.0.7");
    assertThat(host.servers(new Disk("vhostuser", List.of(), "/run/spdk", "", false)))
        .containsExactly(Store.ANYWHERE);
    assertThat(host.servers(new Disk(Disk.NULL, List.of(), "", "", false))).isEmpty();
  }

  @Test
  void theOperatorsWordStandsForAProofButNotAgainstAWwid() throws IOException {
    Volumes told = host(2, "gpfs fs0 rw", root + "/vms");
    assertThat(objection(host(1, "gpfs fs0 rw"), host(2, "gpfs fs0 rw"), image)).isPresent();
    assertThat(objection(host(1, "gpfs fs0 rw"), told, image)).isEmpty();
    assertThat(told.objection(lun("naa.1"), lun("naa.2")))
        .get()
        .asString()
        .contains("another volume");
  }

  @Test
  void aSocketCountsAsWhereSocatRelaysIt() {
    String table =
        """
        u_str ESTAB 0 0 /run/a 11 * 10 users:(("socat",pid=5,fd=6))
        u_str ESTAB 0 0      * 12 * 13 users:(("socat",pid=5,fd=5))
        u_str ESTAB 0 0 /run/storage 13 * 12 users:(("qemu-nbd",pid=4,fd=9))
        u_str ESTAB 0 0 /run/b 21 * 20 users:(("socat",pid=6,fd=6))
        tcp   ESTAB 0 0 10.0.0.1:4000 10.0.0.100:10809 users:(("socat",pid=6,fd=5))
        tcp   ESTAB 0 0 10.0.0.1:4001 10.0.0.100:2049 users:(("qemu-nbd",pid=4,fd=5))
        """;
    assertThat(Relays.follow("/run/a", table)).isEqualTo("/run/storage");
    assertThat(Relays.follow("/run/b", table)).isEqualTo("10.0.0.100:10809");
    assertThat(Relays.follow("/run/storage", table)).isEqualTo("/run/storage");
  }

  private Volume lun(String wwid) {
    return new Volume(image, wwid, Set.of(wwid), Set.of(), Map.of(Volume.WWID, wwid));
  }

  private static Disk nbd(String server, String export) {
    return new Disk("nbd", List.of(server), export, "", false);
  }

  @Test
  void aHostServesAtItsLinkLocalAddressesToo() throws IOException {
    var machine = new Machine("kernel", "net", Set.of(), Set.of("169.254.0.1"));
    Files.createDirectory(root.resolve("proc"));
    var host = new Volumes(root, Mounts.OWN, () -> machine, List.of());

    assertThat(host.ownAddresses())
        .isEqualTo(host(1, LOCAL).servers(new Disk("nbd", List.of("169.254.0.1"), "", "", false)));
  }

  private static Optional<String> objection(Volumes source, Volumes destination, Disk disk) {
    return destination.objection(source.identify(disk), destination.identify(disk));
  }

  /** One that has that mounted on the folder of the image. */
  private Volumes host(int number, String mounted, String... vouched) throws IOException {
    Path table =
        write(
            "mounts-%d-%d".formatted(number, mounted.hashCode()),
            "1 1 999:1 / / rw - %s\n2 1 999:2 / %s/vms rw - %s\n".formatted(LOCAL, root, mounted));
    var machine =
        new Machine("kernel-" + number, "net", Set.of("10.0.0." + number, BRIDGE), Set.of());
    return new Volumes(
        root.resolve("" + number), new Mounts(table), () -> machine, List.of(vouched));
  }

  private Path write(String name, String text) throws IOException {
    MoreFiles.createParentDirectories(root.resolve(name));
    return Files.writeString(root.resolve(name), text);
  }
}
