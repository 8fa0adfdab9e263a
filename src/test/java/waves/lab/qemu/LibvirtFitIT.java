package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;
import static waves.agent.hypervisor.Capable.handshake;

import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.agent.hypervisor.Compatibility;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.HostFailedException;
import waves.agent.hypervisor.HostParts;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.hypervisor.Recovery;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.agent.libvirt.Libvirt;
import waves.agent.libvirt.LibvirtDriver;
import waves.agent.qemu.EmulatedGuests;
import waves.agent.qemu.QemuProcess;
import waves.agent.storage.Disk;
import waves.control.proto.Claim;
import waves.control.proto.Held;
import waves.world.GuestLoad;

/** Which guests a real libvirt takes, what a survey foresees of that, and who is blamed. */
@EnabledIf(
    value = "waves.lab.qemu.LibvirtDriverIT#installed",
    disabledReason = "needs libvirt, QEMU 10 and binutils")
@TestInstance(PER_CLASS)
@Timeout(120)
@SuppressWarnings("NullAway.Init") // One pair of hosts serves all tests, each with its own guest.
final class LibvirtFitIT {
  private static final long MEMORY_BYTES = 32 << 20;
  private static final String DEVICES = "</devices>";
  private static final String DISK =
      "<disk type='file'><driver type='%s'/><source file='%s'/><target"
          + " dev='vda'/>%s</disk></devices>";

  private Path root;
  private LibvirtHosts hosts;
  private Hypervisor source;
  private Hypervisor destination;
  private long attempt;

  @BeforeAll
  void startHosts(@TempDir Path folder, @TempDir Path probes) throws IOException {
    root = folder;
    hosts =
        new LibvirtHosts(root, List.of("a", "b"), Set.of(), probes, root.resolve("log"), _ -> {});
    assertThat(hosts.boot("plain", "a", MEMORY_BYTES, 0.5, new GuestLoad(0, 1 << 20)).join())
        .isTrue();
    source = attach("a");
    destination = attach("b");
  }

  @AfterAll
  void stopHosts() throws IOException {
    source.close();
    destination.close();
    hosts.close();
  }

  @Test
  void aNameThatLeadsToAnotherVolumeIsRefused() throws IOException {
    Path name = Files.createSymbolicLink(root.resolve("name"), image("own"));
    boot("db", DEVICES, DISK.formatted("raw", name, ""));
    assertTaken("db");
    assertThat(source.capability(HostStorage.class).orElseThrow().opened("db").disks())
        .containsExactly(Disk.file(name.toString(), false));
    List<String> terms = terms("db");
    byte[] description = handshake(source).describe("db");
    Files.delete(name);
    Files.createSymbolicLink(name, image("another"));
    assertThat(objections(terms)).singleElement().asString().contains("is another volume");
    assertRefused("db", description, "is another volume");
  }

  @Test
  void aBackingFileMustBeTheSameThoughNoDefinitionNamesIt() throws IOException {
    image("base");
    Path overlay = Files.createDirectory(root.resolve("guests")).resolve("top");
    Programs.run(
        List.of("qemu-img", "create", "-fqcow2", "-Fraw", "-b../base", overlay.toString()));
    boot("thin", DEVICES, DISK.formatted("qcow2", overlay, ""));
    assertTaken("thin");
    byte[] description = handshake(source).describe("thin");
    Files.delete(root.resolve("base"));
    Files.writeString(root.resolve("base"), "another template");
    assertRefused("thin", description, "/../base has other content");
    assertThat(source.guests())
        .filteredOn(guest -> guest.vm().equals("thin"))
        .singleElement()
        .satisfies(guest -> assertThat(guest.obstacle()).contains("base has been replaced"));
    assertThatIOException()
        .isThrownBy(() -> handshake(source).describe("thin"))
        .withMessageContaining("base has been replaced");
  }

  @Test
  void aBackingFileMayBeNamedByOptions() throws IOException {
    Path top = root.resolve("by-options");
    String options =
        "json:{'file.driver':'file','file.filename':'%s'}"
            .replace('\'', '"')
            .formatted(image("named"));
    Programs.run(List.of("qemu-img", "create", "-fqcow2", "-Fraw", "-b" + options, top.toString()));
    boot("optioned", DEVICES, DISK.formatted("qcow2", top, ""));
    assertTaken("optioned");
  }

  @Test
  void theDataOfARawBackingFileIsNotTakenForAHeader() throws IOException {
    Path base = root.resolve("looks-like-qcow2");
    Path top = root.resolve("over-raw");
    Programs.run(
        List.of("qemu-img", "create", "-fqcow2", "-uFraw", "-b/none", base.toString(), "1M"));
    Programs.run(List.of("qemu-img", "create", "-fqcow2", "-Fraw", "-b" + base, top.toString()));
    boot("nesting", DEVICES, DISK.formatted("qcow2", top, ""));
    assertTaken("nesting");
  }

  /** The source's agent is honest here, and a hostile one would send the same description. */
  @Test
  @KnownBug(value = "destination-cannot-tell-whose-a-disk-is", failsWith = "the arrival")
  void aGuestThatNamesAnotherTenantsSharedDiskIsRefused() throws IOException {
    Path image = Files.write(root.resolve("another-tenants"), new byte[512]);
    boot("thief", DEVICES, DISK.formatted("raw", image, "").replace("vda", "vdb"));
    byte[] description = handshake(source).describe("thief");
    Throwable refusal =
        catchThrowable(() -> handshake(destination).prepare("thief", ++attempt, description));
    turnBack("thief");
    assertThat(refusal).as("the arrival's refusal").isNotNull();
  }

  @Test
  void anImageWhoseHeaderIsPointedAtAHostsOwnFileIsRefused(@TempDir Path local) throws IOException {
    Path image = root.resolve("pointed");
    Programs.run(List.of("qemu-img", "create", "-fqcow2", image.toString(), "1M"));
    boot("pointer", DEVICES, DISK.formatted("qcow2", image, ""));
    byte[] description = handshake(source).describe("pointer");
    try (Libvirt libvirt = hosts.daemon("a").connect()) {
      libvirt.destroy(libvirt.find("pointer").orElseThrow());
    }
    Path own = Files.write(local.resolve("own"), new byte[512]);
    Programs.run(List.of("qemu-img", "rebase", "-uFraw", "-b" + own, image.toString()));
    Throwable refusal =
        catchThrowable(() -> handshake(destination).prepare("pointer", ++attempt, description));
    turnBack("pointer");
    assertThat(refusal)
        .isInstanceOf(GuestRefusedException.class)
        .hasMessageContaining(own.toString());
  }

  /** The hosts share all paths here, so the file goes once the source has been asked. */
  @Test
  void whatOnlyTheNextBootNeedsIsAskedForIfItsSourceHasIt() throws IOException {
    Path kernel = image("kernel");
    boot("upgraded", "", "");
    try (Libvirt libvirt = hosts.daemon("a").connect()) {
      String xml = libvirt.xml(libvirt.find("upgraded").orElseThrow(), Libvirt.XML_INACTIVE);
      var _ = libvirt.define(xml.replace("</os>", "<kernel>%s</kernel></os>".formatted(kernel)));
    }
    assertTaken("upgraded");
    List<String> terms = terms("upgraded");
    byte[] description = handshake(source).describe("upgraded");
    Files.delete(kernel);
    assertThat(objections(terms)).containsExactly("it has no file " + kernel);
    assertRefused("upgraded", description, "it has no file " + kernel);
    assertTaken("upgraded");
  }

  @Test
  void aRecordThatOnlyTheDestinationHasKeepsTheGuestAway() throws IOException {
    boot("forked", DEVICES, DEVICES);
    String xml;
    try (Libvirt libvirt = hosts.daemon("a").connect()) {
      xml = libvirt.xml(libvirt.find("forked").orElseThrow(), Libvirt.XML_INACTIVE);
    }
    Path file = root.resolve("stale.xml");
    virsh("b", "define", Files.writeString(file, xml).toString());
    byte[] description = handshake(source).describe("forked");
    for (String kind : List.of("checkpoint", "snapshot")) {
      String record =
          "<domain%1$s><name>stale</name><creationTime>1</creationTime>%2$s</domain%1$s>"
              .formatted(kind, kind.equals("snapshot") ? "<state>shutoff</state>" + xml : "");
      virsh(
          "b",
          kind + "-create",
          "forked",
          Files.writeString(file, record).toString(),
          "--redefine");
      assertThatThrownBy(() -> handshake(destination).prepare("forked", ++attempt, description))
          .hasMessageContaining("has a %s stale", kind);
      virsh("b", kind + "-delete", "forked", "stale", "--metadata");
    }
    virsh("b", "undefine", "forked");
    turnBack("forked");
  }

  @Test
  void aFileThatIsNotAllowedOrNotThereIsForeseen(@TempDir Path local) throws IOException {
    Path iso = Files.write(local.resolve("seed"), new byte[512]);
    boot("seeded", DEVICES, DISK.formatted("raw", iso, "<readonly/>").replace("vda", "vdb"));
    assertThat(objections(terms("seeded")))
        .singleElement()
        .asString()
        .contains("add \"%s\" to".formatted(iso));
    assertRefused("seeded", handshake(source).describe("seeded"), "libvirt-allowed");

    Path list = hosts.daemon("b").home.resolve("etc/waves/libvirt-allowed");
    MoreFiles.createParentDirectories(list);
    Files.writeString(list, "\n" + local, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    assertTaken("seeded");

    List<String> terms = terms("seeded");
    Files.delete(iso);
    assertThat(objections(terms)).containsExactly("it has no " + iso);
  }

  @Test
  void aVolumeThatADestinationCannotFindIsNotOneToVouchFor() throws IOException {
    Path name = image("pooled");
    boot("pooled", DEVICES, DISK.formatted("raw", name, ""));
    List<String> terms =
        terms("pooled").stream()
            .map(need -> need.replace("\"file\",\"servers\":[]", "\"pool\",\"servers\":[\"vms\"]"))
            .toList();
    assertThat(objections(terms))
        .singleElement()
        .asString()
        .startsWith("it has no pool://vms/")
        .doesNotContain("&same=");
  }

  @Test
  void aDestinationSaysWhatItLacksOfACpu() throws IOException {
    boot("like-host", "<features>", "<cpu mode='maximum'/><features>");
    assertTaken("like-host");
    // Emulation has no AVX-512.
    UnaryOperator<String> greedy =
        text -> text.replace("</cpu>", "<feature policy='require' name='avx512f'/></cpu>");
    assertThat(objections(terms("like-host").stream().map(greedy).toList()))
        .singleElement()
        .asString()
        .contains("avx512f");
    assertRefused("plain", edited("plain", greedy), "avx512f");
  }

  @Test
  void aFeatureThatAGuestLikeItsHostHasTurnedOffIsNotAskedFor() throws IOException {
    boot(
        "modest",
        "<features>",
        "<cpu mode='maximum'><feature policy='disable' name='mpx'/></cpu><features>");
    assertThat(String.join("", terms("modest")).replace("\\", ""))
        .contains("policy=\"disable\" name=\"mpx\"")
        .doesNotContain("policy=\"require\" name=\"mpx\"");
    assertTaken("modest");
  }

  @Test
  void aGuestWithTwoCoresInASocketIsTaken() throws IOException {
    boot(
        "two-cores",
        "<features>",
        "<vcpu>2</vcpu><cpu mode='host-model'><topology sockets='1' cores='2'"
            + " threads='1'/></cpu><features>");
    assertTaken("two-cores");
  }

  @Test
  void whatADefinitionNamesMustBeThere() throws IOException {
    for (String[] lack :
        new String[][] {
          {"<interface type='bridge'><source bridge='no-br7'/></interface>", "bridge no-br7"},
          {"<interface type='network'><source network='lan'/></interface>", "network lan"},
          {"<interface type='user'><filterref filter='clean'/></interface>", "filter clean"},
          {
            "<tpm><backend type='emulator' version='3.0'/></tpm>",
            "no swtpm for a TPM of version 3.0"
          },
          {"<disk type='volume'><source pool='vms' volume='web'/></disk>", "libvirt says"},
          {
            "<disk type='network'><auth><secret type='ceph' usage='vms'/></auth></disk>",
            "secret ceph vms"
          }
        }) {
      assertRefused(
          "plain", edited("plain", text -> text.replace(DEVICES, lack[0] + DEVICES)), lack[1]);
    }
    assertRefused(
        "plain",
        edited("plain", text -> text.replace("<vcpu ", "<vcpu cpuset='9000-9001' ")),
        "CPU of the set");
  }

  /** The loopback interface stands in for a subnet: it has one address of its own, of many. */
  @Test
  void aConsoleIsGivenTheDestinationsAddress() throws IOException {
    String console = "<graphics type='vnc' autoport='yes' listen='127.0.0.1'/>";
    boot("desk", DEVICES, console + DEVICES);
    String need =
        "\"needs\":[{\"@type\":\"ListenAddress\",\"address\":\"203.0.113.1\",\"card\":\"%s\"}";
    UnaryOperator<String> afar = text -> text.replace("127.0.0.1", "203.0.113.1");
    String description = afar.apply(new String(handshake(source).describe("desk"), UTF_8));
    assertRefused(
        "desk",
        description.replace("\"needs\":[", need.formatted("no-br0")).getBytes(UTF_8),
        "no address in the subnet");

    var _ =
        handshake(destination)
            .prepare(
                "desk",
                ++attempt,
                description.replace("\"needs\":[", need.formatted("lo")).getBytes(UTF_8));
    assertThat(QemuProcess.all(hosts.daemon("b").home + "/")).hasSize(1);
    Path stored = hosts.daemon("b").home.resolve("etc/libvirt/qemu/desk.xml");
    assertThat(stored).content().contains("listen='127.0.0.1'").doesNotContain("203.0.113.1");
    turnBack("desk");
  }

  @Test
  void aStartThatFailsCountsAgainstTheHostOnlyIfAnEmptyGuestFailsToo() throws IOException {
    try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String port =
          "<serial type='tcp'><source mode='bind' host='127.0.0.1' service='%d'/></serial>"
              .formatted(taken.getLocalPort());
      assertRefused(
          "plain", edited("plain", text -> text.replace(DEVICES, port + DEVICES)), "in use");
    }
    Path logs = hosts.daemon("b").home.resolve("cache/libvirt/qemu/log/plain.log");
    Files.delete(logs);
    Files.createDirectory(logs);
    try {
      byte[] description = handshake(source).describe("plain");
      assertThatIOException()
          .isThrownBy(() -> handshake(destination).prepare("plain", ++attempt, description))
          .isInstanceOf(HostFailedException.class)
          .withMessageContaining("plain.log");
    } finally {
      Files.delete(logs);
      turnBack("plain");
    }
  }

  @Test
  void memoryThatIsNotPluggedInDoesNotCount() throws IOException {
    String growing =
        """
        <memory model='virtio-mem'><target><size unit='GiB'>1</size><node>0</node>
        <block unit='MiB'>2</block><requested>0</requested></target></memory></devices>
        <maxMemory slots='4' unit='GiB'>2</maxMemory>
        <cpu><numa><cell id='0' cpus='0' memory='32' unit='MiB'/></numa></cpu>
        """;
    boot("growing", DEVICES, growing);
    assertThat(source.guests())
        .filteredOn(guest -> guest.vm().equals("growing"))
        .extracting(Guest::memoryBytes)
        .containsExactly(MEMORY_BYTES);
  }

  @Test
  void aGuestThatWritesItsMemoryToSharedStorageIsListed() throws IOException {
    String nvdimm =
        """
        <memory model='nvdimm' access='shared'><source><path>%s</path></source>
        <target><size unit='MiB'>2</size><node>0</node></target></memory>%s
        <maxMemory slots='4' unit='GiB'>2</maxMemory>
        <cpu><numa><cell id='0' cpus='0' memory='30' unit='MiB'/></numa></cpu>
        """;
    Path file = Files.write(root.resolve("nvdimm"), new byte[2 << 20]);
    boot("lasting", DEVICES, nvdimm.formatted(file, DISK.formatted("raw", image("lock"), "")));
    assertThat(source.guests())
        .filteredOn(guest -> guest.vm().equals("lasting"))
        .extracting(Guest::obstacle)
        .singleElement()
        .asString()
        .contains("writes its memory to " + file);
    assertThatIOException()
        .isThrownBy(() -> handshake(source).describe("lasting"))
        .withMessageContaining(file.toString());
  }

  @Test
  void anNvramThatAnotherDomainNamesIsNotOverwritten() throws IOException {
    Path nvram = root.resolve("web_VARS.fd");
    assertThat(hosts.boot("a", LibvirtDriverIT.withNvram(xml("web"), nvram)).join()).isTrue();
    try (Libvirt libvirt = hosts.daemon("b").connect()) {
      var renamed = libvirt.define(LibvirtDriverIT.withNvram(xml("web-old"), nvram));
      byte[] description = handshake(source).describe("web");
      try {
        assertThatThrownBy(() -> handshake(destination).prepare("web", ++attempt, description))
            .isInstanceOf(GuestRefusedException.class)
            .hasMessageContaining("web-old uses " + nvram);
      } finally {
        libvirt.undefine(renamed);
        turnBack("web");
      }
    }
    assertTaken("web");
  }

  /** A limit on the size of this process's files stands in for a full file system. */
  @Test
  void aDestinationThatCannotWriteItsNoteLeavesTheGuestToItsSource() throws IOException {
    String vm = "stranded";
    boot(vm, "", "");
    handshake(source)
        .accept(vm, handshake(destination).prepare(vm, ++attempt, handshake(source).describe(vm)));
    var in = destination.startReceiving(vm, attempt, MEMORY_BYTES);
    var out = source.startSending(vm, attempt);
    source.stopAndFinish(vm);
    ByteStreams.copy(out, in);
    destination.awaitFullState(vm);
    limitFiles("10");
    try {
      assertThatThrownBy(() -> destination.resume(vm, attempt))
          .isInstanceOf(ResumeRefusedException.class)
          .hasMessageContaining(hosts.daemon("b").home.toString());
    } finally {
      limitFiles("unlimited");
    }
    destination.destroy(vm, attempt);
    assertThat(destination.capability(Recovery.class).orElseThrow().neverResumed(vm, attempt))
        .isTrue();
    turnBack(vm);
    source.resume(vm, attempt);
    assertThat(source.guest(vm).orElseThrow().state()).isEqualTo(Guest.State.RUNNING);
  }

  private static void limitFiles(String bytes) throws IOException {
    Programs.run(
        List.of("prlimit", "--fsize=" + bytes + ":", "--pid=" + ProcessHandle.current().pid()));
  }

  @Test
  @EnabledIf(value = "waves.lab.qemu.GuestPartsIT#hasSwtpm", disabledReason = "needs swtpm")
  void aSurveyAsksForTheEmulatorOfATpm() throws IOException {
    boot(
        "sealed",
        DEVICES,
        "<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>" + DEVICES);
    assertThat(terms("sealed")).anyMatch(need -> need.contains("TPM"));
    assertThat(objections(terms("sealed"))).isEmpty();
  }

  @Test
  void anEmulatedGuestIsRefusedUnlessThatIsWaived() throws IOException {
    var careful = new LibvirtDriver(EmulatedGuests.REFUSED);
    URI uri = LibvirtHosts.uri(root, "a");
    source.close();
    try (Hypervisor refusing = careful.attach(uri, "a", () -> {})) {
      await()
          .untilAsserted(() ->
              assertThat(refusing.guests())
                  .filteredOn(guest -> guest.vm().equals("plain"))
                  .singleElement()
                  .matches(guest -> guest.obstacle().contains("--allow-emulation")));
      assertThatThrownBy(() -> handshake(refusing).describe("plain"))
          .hasMessageContaining("--allow-emulation");
    } finally {
      source = careful.allowingEmulation().attach(uri, "a", () -> {});
    }
    assertTaken("plain");
  }

  @Test
  void aDiskOfTheNextBootCountsAsOpen() throws IOException {
    Path later = image("later");
    boot("pending", DEVICES, DEVICES);
    try (Libvirt libvirt = hosts.daemon("a").connect()) {
      String live = libvirt.xml(libvirt.find("pending").orElseThrow(), 0);
      var stored =
          libvirt.define(
              live.replace(DEVICES, DISK.formatted("raw", later, ""))
                  .replace("</os>", "<kernel>/store/kernel</kernel></os>"));
      try {
        assertThat(source.capability(HostStorage.class).orElseThrow().opened("pending").files())
            .contains("/store/kernel");
        assertThat(source.capability(HostStorage.class).orElseThrow().opened("pending").disks())
            .containsExactly(Disk.file(later.toString(), false));
      } finally {
        libvirt.undefine(stored);
      }
    }
  }

  @Test
  void aDomainThatIsShutOffIsNamed() throws IOException {
    try (Libvirt libvirt = hosts.daemon("a").connect()) {
      var _ = libvirt.define(xml("off"));
    }
    assertThat(source.capability(HostStorage.class).orElseThrow().shutOff()).containsExactly("off");
  }

  @Test
  void guestsThatArriveTogetherAreNotPinnedToOneCpu() throws IOException {
    String online = Files.readString(Path.of("/sys/devices/system/cpu/online")).strip();
    // The second is given one of the last core's, which a container may not allow.
    assumeTrue(
        online.matches("0-\\d+")
            && Programs.run(
                    List.of(
                        "taskset", "-c", online, "grep", "Cpus_allowed_list", "/proc/self/status"))
                .endsWith("\t" + online));
    String pin =
        "cpuset='%s'"
            .formatted(
                Files.readString(Path.of("/proc/self/stat"))
                    .replaceFirst(".*\\) ", "")
                    .split(" ", -1)[36]);
    List<String> vms = List.of("pinned-1", "pinned-2");
    attempt++;
    for (String vm : vms) {
      boot(vm, "<features>", "<vcpu %s>1</vcpu><features>".formatted(pin));
      HostParts parts = source.capability(HostParts.class).orElseThrow();
      assertThat(parts.usedBy(vm).getDedicatedMap()).containsEntry("cpus", 1L);
      assertThat(parts.offered().amounts().keySet())
          .containsAll(parts.usedBy(vm).getDedicatedMap().keySet());
      assertThat(objections(terms(vm))).isEmpty();
      var _ = handshake(destination).prepare(vm, attempt, handshake(source).describe(vm));
    }
    Path stored = hosts.daemon("b").home.resolve("etc/libvirt/qemu");
    assertThat(stored.resolve("pinned-1.xml")).content().contains(pin);
    assertThat(stored.resolve("pinned-2.xml")).content().contains("cpuset=").doesNotContain(pin);
    destination.destroy("pinned-1", attempt);
    destination.settle("pinned-1", attempt, Ending.TURNED_BACK);
    turnBack("pinned-2");
  }

  @Test
  void aSurveyFindsTheNamesPortsAndFilesThatADestinationHasTaken() throws IOException {
    Path nvram = root.resolve("twin_VARS.fd");
    int port;
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    String console = "<graphics type='vnc' port='%d' autoport='no'/>".formatted(port);
    String twin = LibvirtDriverIT.withNvram(xml("twin"), nvram);
    assertThat(hosts.boot("a", twin.replace(DEVICES, console + DEVICES)).join()).isTrue();
    // The hosts share one network, so the destination sees the guest's own console.
    String listening = "another console or program listens at its TCP port " + port;
    assertThat(heldAgainst("twin", destination)).containsExactly(listening);
    assertThat(heldAgainst("twin", source)).anyMatch(why -> why.contains("set host_uuid"));

    String uuid = source.guest("twin").orElseThrow().uuid();
    String anyUuid = "<uuid>.*</uuid>";
    try (Libvirt libvirt = hosts.daemon("b").connect()) {
      var namesake = libvirt.define(xml("twin").replaceFirst(anyUuid, ""));
      var renamed =
          libvirt.define(
              LibvirtDriverIT.withNvram(xml("twin-old"), nvram)
                  .replaceFirst(anyUuid, "")
                  .replace("</name>", "</name><uuid>" + uuid + "</uuid>"));
      try {
        assertThat(String.join("\n", heldAgainst("twin", destination)))
            .contains("another domain named twin")
            .contains("twin-old has the same UUID")
            .contains("twin-old uses " + nvram);
      } finally {
        libvirt.undefine(namesake);
        libvirt.undefine(renamed);
      }
    }
  }

  @Test
  void aGuestWhoseRomHasGrownSinceItsBootMovesAndComesBack() throws IOException {
    Path rom = Files.write(root.resolve("card.rom"), new byte[200 << 10]);
    String card = "<interface type='user'><model type='e1000'/><rom file='%s'/></interface>";
    boot("netboot", DEVICES, card.formatted(rom) + DEVICES);
    Files.write(rom, new byte[300 << 10]);
    assertThat(objections(terms("netboot"))).isEmpty();
    List<String> lacking =
        terms("netboot").stream()
            .filter(need -> need.contains("Firmware"))
            .map(need -> need.replace(rom.toString(), "no-such.rom"))
            .toList();
    assertThat(objections(lacking)).containsExactly("its QEMU lacks the ROM no-such.rom");

    move("netboot", source, destination);
    move("netboot", destination, source);

    try (Libvirt libvirt = hosts.daemon("a").connect()) {
      var guest = libvirt.find("netboot").orElseThrow();
      assertThat(libvirt.xml(guest, 0)).containsOnlyOnce("romsize").contains("value='262144'");
      assertThat(libvirt.xml(guest, Libvirt.XML_INACTIVE)).doesNotContain("romsize");
    }
  }

  /** Both hosts see one file, so it grows between the source's look and the destination's. */
  @Test
  void aSnapshotCanBeRevertedToOnAHostWhoseRomIsLarger() throws IOException {
    Path rom = Files.write(root.resolve("old.rom"), new byte[200 << 10]);
    String card = "<interface type='user'><model type='e1000'/><rom file='%s'/></interface>";
    boot("reverter", DEVICES, card.formatted(rom) + DISK.formatted("qcow2", qcow2("states"), ""));
    virsh("a", "snapshot-create-as", "reverter", "before");
    byte[] description = handshake(source).describe("reverter");
    Files.write(rom, new byte[300 << 10]);
    move("reverter", description, source, destination);
    virsh("b", "snapshot-create-as", "reverter", "after");
    for (String snapshot : List.of("after", "before")) {
      virsh("b", "snapshot-revert", "reverter", snapshot);
      assertThat(destination.guest("reverter").orElseThrow().state())
          .isEqualTo(Guest.State.RUNNING);
    }
    virsh("b", "destroy", "reverter");
    virsh("b", "undefine", "reverter", "--snapshots-metadata");
  }

  @Test
  void theBytesOfAShutOffGuestsRawDiskNameNoFile() throws IOException {
    Path disk = root.resolve("holds-an-overlay");
    Programs.run(
        List.of("qemu-img", "create", "-fqcow2", "-uFraw", "-b/inner/base", disk.toString(), "1M"));
    define("nested", DISK.formatted("raw", disk, ""));
    assertThat(source.capability(HostStorage.class).orElseThrow().opened("nested").disks())
        .containsExactly(Disk.file(disk.toString(), false));
    virsh("a", "undefine", "nested");
  }

  @Test
  void aSharedFolderMustBeTheSameFolder() throws IOException {
    Path name = root.resolve("exports");
    Files.createSymbolicLink(name, Files.createDirectory(root.resolve("own-exports")));
    String mount =
        "<filesystem accessmode='mapped'><source dir='%s'/><target dir='data'/></filesystem>";
    define("mounter", mount.formatted(name) + DEVICES);
    List<String> terms =
        terms("mounter").stream().filter(need -> need.contains("SameVolume")).toList();
    assertThat(objections(terms)).isEmpty();
    Files.delete(name);
    Files.createSymbolicLink(name, Files.createDirectory(root.resolve("other-exports")));
    assertThat(objections(terms)).singleElement().asString().contains("exports is another");
    virsh("a", "undefine", "mounter");
  }

  @Test
  void aDiskThatIsGoneAtItsSourceMayNotBeAnothersAtTheDestination() throws IOException {
    boot("forgetful", DEVICES, DEVICES);
    virsh("a", "attach-disk", "forgetful", image("gone").toString(), "vda", "--config");
    Files.delete(root.resolve("gone"));
    List<String> terms = terms("forgetful");
    assertThat(objections(terms)).isEmpty();
    image("gone");
    assertThat(objections(terms)).singleElement().asString().contains("is gone at its source");
  }

  @Test
  void aGuestWithAChainTooLongForLibvirtIsListedAndLeftInItsControl() throws IOException {
    boot("nightly", DEVICES, DISK.formatted("qcow2", qcow2("nights"), ""));
    for (int night = 1; night < 27; night++) {
      virsh("a", "snapshot-create-as", "nightly", "n" + night, "--disk-only", "--no-metadata");
    }
    assertThat(source.guests())
        .filteredOn(guest -> guest.vm().equals("nightly"))
        .singleElement()
        .satisfies(guest -> assertThat(guest.obstacle()).contains("Shorten the chain"));
    virsh("a", "suspend", "nightly");
    virsh("a", "destroy", "nightly");
    virsh("a", "undefine", "nightly");
  }

  private Path qcow2(String name) throws IOException {
    Programs.run(List.of("qemu-img", "create", "-fqcow2", root.resolve(name).toString(), "1M"));
    return root.resolve(name);
  }

  private void define(String vm, String devices) throws IOException {
    try (Libvirt libvirt = hosts.daemon("a").connect()) {
      var _ = libvirt.define(xml(vm).replace(DEVICES, devices));
    }
  }

  private void virsh(String host, String... words) throws IOException {
    String uri = "qemu+unix:///session?socket=" + LibvirtHosts.uri(root, host).getPath();
    Programs.run(Stream.concat(Stream.of("virsh", "-c", uri), Stream.of(words)).toList());
  }

  @Test
  void aFirmwareOfAnotherSizeIsNamed() throws IOException {
    Path firmware = Files.copy(root.resolve("guest-0"), root.resolve("firmware"));
    String own = root.resolve("guest-0").toString();
    boot("updated", own, firmware.toString());
    assertThat(objections(terms("updated"))).isEmpty();
    Files.write(firmware, new byte[1 << 20]);
    assertThat(objections(terms("updated")))
        .singleElement()
        .asString()
        .contains("the firmware " + firmware + " has 1024 KiB and not");
  }

  private void move(String vm, Hypervisor from, Hypervisor to) throws IOException {
    move(vm, handshake(from).describe(vm), from, to);
  }

  private void move(String vm, byte[] description, Hypervisor from, Hypervisor to)
      throws IOException {
    handshake(from).accept(vm, handshake(to).prepare(vm, ++attempt, description));
    var in = to.startReceiving(vm, attempt, MEMORY_BYTES);
    var out = from.startSending(vm, attempt);
    from.stopAndFinish(vm);
    ByteStreams.copy(out, in);
    to.awaitFullState(vm);
    to.resume(vm, attempt);
    from.destroy(vm, attempt);
    from.settle(vm, attempt, Ending.LEFT);
    to.settle(vm, attempt, Ending.ARRIVED);
    assertThat(to.guest(vm).orElseThrow().state()).isEqualTo(Guest.State.RUNNING);
  }

  /** The guest's host is made older by taking a feature out of what it tells. */
  @Test
  void aGuestLikeItsHostWouldGainTheFeaturesOfANewerOne() throws IOException {
    boot("gaining", "<features>", "<cpu mode='maximum'/><features>");
    assertThat(objections(terms("gaining"))).isEmpty();
    assertThat(
            objections(
                terms("gaining").stream().map(need -> need.replace("\"sse2\",", "")).toList()))
        .singleElement()
        .asString()
        .contains("would gain sse2 there");
    assertThat(terms("plain")).noneMatch(need -> need.contains("NoNewerCpu"));
  }

  @Test
  void aDiskFolderAtAnotherPathThanNovasIsRefused() throws IOException {
    assertThat(
            objections(
                List.of(
                    "{\"@type\":\"SameDiskFolder\",\"store\":\"\",\"path\":\"/var/lib/nova/instances\"}")))
        .singleElement()
        .asString()
        .startsWith("Nova would look for the disks in /var/lib/nova/instances");
  }

  /** What a host says of the things that the guest claims. */
  private List<String> heldAgainst(String vm, Hypervisor host) throws IOException {
    List<String> keys =
        source.capability(Compatibility.class).orElseThrow().claims().getClaimsList().stream()
            .filter(claim -> claim.getVm().equals(vm))
            .map(Claim::getKey)
            .toList();
    return host.capability(Compatibility.class).orElseThrow().claims().getHeldList().stream()
        .filter(held -> keys.contains(held.getKey()))
        .map(Held::getObjection)
        .toList();
  }

  private void assertTaken(String vm) throws IOException {
    assertThat(objections(terms(vm))).isEmpty();
    var _ = handshake(destination).prepare(vm, ++attempt, handshake(source).describe(vm));
    turnBack(vm);
  }

  private void assertRefused(String vm, byte[] description, String why) throws IOException {
    assertThatThrownBy(() -> handshake(destination).prepare(vm, ++attempt, description))
        .isInstanceOf(GuestRefusedException.class)
        .hasMessageContaining(why);
    assertThat(destination.guests()).isEmpty();
    turnBack(vm);
  }

  private void turnBack(String vm) throws IOException {
    destination.destroy(vm, attempt);
    destination.settle(vm, attempt, Ending.TURNED_BACK);
    assertThat(destination.capability(HostStorage.class).orElseThrow().shutOff()).isEmpty();
  }

  private byte[] edited(String vm, UnaryOperator<String> edit) throws IOException {
    return edit.apply(new String(handshake(source).describe(vm), UTF_8)).getBytes(UTF_8);
  }

  private List<String> terms(String vm) throws IOException {
    return source.capability(Compatibility.class).orElseThrow().requirements().entrySet().stream()
        .filter(need -> need.getValue().contains(vm))
        .map(need -> need.getKey().terms())
        .toList();
  }

  private List<String> objections(List<String> terms) throws IOException {
    return destination.capability(Compatibility.class).orElseThrow().objections(terms).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private void boot(String vm, String part, String replacement) throws IOException {
    assertThat(hosts.boot("a", xml(vm).replace(part, replacement)).join()).isTrue();
  }

  private String xml(String vm) {
    return new DomainXml(vm, MEMORY_BYTES, root.resolve("witness")).bare(root.resolve("guest-0"));
  }

  private Path image(String name) throws IOException {
    return Files.write(root.resolve(name), new byte[1 << 20]);
  }

  private Hypervisor attach(String host) throws IOException {
    URI uri = LibvirtHosts.uri(root, host);
    return HypervisorDriver.of(uri).attach(uri, host, () -> {});
  }
}
