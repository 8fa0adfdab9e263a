package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;
import static waves.agent.hypervisor.Capable.handshake;

import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.agent.ceph.PoolSettings;
import waves.agent.ceph.RbdPool;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.HostParts;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.hypervisor.LateEdits;
import waves.agent.hypervisor.Leftovers;
import waves.agent.hypervisor.OwnerActedException;
import waves.agent.hypervisor.Recovery;
import waves.agent.hypervisor.ShutOffGuests;
import waves.agent.libvirt.Domain;
import waves.agent.libvirt.Libvirt;
import waves.agent.libvirt.PoolAccess;
import waves.control.proto.SetAside;
import waves.control.proto.UseMark;

/** Moves shut-off and saved domains between two real daemons, while their owner uses virsh. */
@EnabledIf(
    value = "waves.lab.qemu.LibvirtDriverIT#installed",
    disabledReason = "needs libvirt, QEMU 10 and binutils")
@TestInstance(PER_CLASS)
@Timeout(120)
@SuppressWarnings("NullAway.Init") // One pair of hosts serves all tests, each with its own guest.
final class LibvirtShutOffIT {
  private static final String TPM =
      "<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>";

  private interface Step {
    void run() throws IOException;
  }

  private Path root;
  private LibvirtHosts hosts;
  private Hypervisor hostA;
  private Hypervisor hostB;
  private Hypervisor source;
  private Hypervisor destination;
  private long attempt;
  private String vm;
  private CompletableFuture<?> whole;

  @BeforeAll
  void startHosts(@TempDir Path folder, @TempDir Path probes) throws IOException {
    root = folder;
    hosts =
        new LibvirtHosts(root, List.of("a", "b"), Set.of(), probes, root.resolve("log"), _ -> {});
    for (String host : List.of("a", "b")) {
      hosts.daemon(host).connect().close();
      // The lab calls all its files shared, but each daemon's own folders must count as local.
      Files.writeString(
          hosts.daemon(host).home.resolve("etc/libvirt/qemu.conf"),
          "shared_filesystems = [\"%s\"]"
              .formatted(Files.createDirectories(root.resolve("images"))));
    }
    attach();
  }

  @BeforeEach
  void nameGuest() {
    vm = "guest" + ++attempt;
  }

  @AfterAll
  void stopHosts() throws IOException {
    hostA.close();
    hostB.close();
    hosts.close();
  }

  @Test
  void aGuestArrivesWithItsDefinitionAndAutostartAndOnlyOneHostCanEverStartIt() throws IOException {
    define("");
    virsh("a", "autostart", vm);
    String xml = virsh("a", "dumpxml", vm);
    assertThat(state(source)).isEqualTo(Guest.State.SHUT_OFF);
    begin();
    assertBarred("b");
    stop();
    assertBarred("a");
    assertBarred("b");
    assertThat(state(source)).isEqualTo(Guest.State.STOPPED);
    assertThat(state(destination)).isEqualTo(Guest.State.RECEIVED);
    land();
    assertThat(source.guest(vm)).isEmpty();
    assertThat(virsh("b", "dumpxml", vm)).isEqualTo(xml);
    assertThat(virsh("b", "list", "--all", "--autostart", "--name")).contains(vm);
    assertThat(keptDefinitions(hostA)).isEmpty();
    assertStarts("b");
  }

  @Test
  void eachRunChangesTheUseMarkAndANewAgentDoesNot() throws IOException {
    define("");
    for (int run = 0; run < 2; run++) {
      UseMark before = useMark();
      virsh("a", "start", vm);
      virsh("a", "destroy", vm);
      UseMark after = useMark();
      assertThat(after.getLastStart()).isNotIn(0L, before.getLastStart());
      attach();
      assertThat(useMark()).isEqualTo(after);
    }
  }

  private UseMark useMark() throws IOException {
    var _ = source.guests();
    return source.capability(HostParts.class).orElseThrow().usedBy(vm).getUseMark();
  }

  @Test
  void anAbortByLaterAgentsLeavesTheSourceAsItWas() throws IOException {
    define("");
    String xml = virsh("a", "dumpxml", vm);
    begin();
    stop();
    restartAgents();
    assertThat(source.owns(vm, attempt)).isTrue();
    assertThat(source.owns(vm, attempt + 1)).isFalse();
    assertThat(recovery().neverResumed(vm, attempt)).isTrue();
    abort();
    assertThat(virsh("a", "dumpxml", vm)).isEqualTo(xml);
    assertStarts("a");
  }

  @Test
  void anArrivalThatWasGivenToItsOwnerCanBeTakenBackButNotSwornUnused() throws IOException {
    define("");
    begin();
    stop();
    destination.resume(vm, attempt);
    restartAgents();
    assertThat(recovery().unsettledArrivals()).containsAllEntriesOf(Map.of(vm, attempt));
    destination.pause(vm, attempt);
    assertBarred("b");
    assertThat(recovery().neverResumed(vm, attempt)).isFalse();
    abort();
    assertThat(keptDefinitions(hostB)).hasSize(1);
  }

  @Test
  void aStartBeforeTheStopEndsTheAttemptAndTheGuestRunsOn() throws IOException {
    define("");
    begin();
    virsh("a", "start", vm);
    assertThatThrownBy(this::stop).isInstanceOf(OwnerActedException.class);
    abort();
    assertThat(virsh("a", "domstate", vm)).contains("running");
    assertThat(virsh("a", "dumpxml", "--inactive", vm)).doesNotContain("waves");
  }

  /** An arrival looks at every other domain, of which one may be a stand-in that is just saved. */
  @Test
  void aDomainThatStopsAfterItWasListedDoesNotFailALookAtIt() throws IOException {
    define("");
    virsh("a", "start", vm);
    try (Libvirt libvirt = hosts.daemon("a").connect()) {
      Domain listed = libvirt.find(vm).orElseThrow();
      libvirt.destroy(listed);
      assertThat(libvirt.unansweredFor(listed)).isZero();
    }
  }

  @Test
  void aLiveAttemptThatFindsItsGuestShutOffBlamesNobody() throws IOException {
    define("");
    assertThat(hostA.guest(vm)).isEmpty();
    assertThatThrownBy(() -> handshake(hostA).describe(vm)).isInstanceOf(OwnerActedException.class);
  }

  @Test
  void anEditBeforeTheConfirmationEndsTheAttemptAndIsKept() throws IOException {
    define("");
    begin();
    stop();
    virsh("a", "desc", vm, "--config", "edited");
    assertThatThrownBy(this::requireUnchanged).isInstanceOf(OwnerActedException.class);
    abort();
    assertThat(virsh("a", "desc", vm)).contains("edited");
  }

  @Test
  void aLateEditFollowsTheGuest() throws IOException {
    define("");
    virsh("a", "autostart", vm);
    begin();
    stop();
    virsh("a", "desc", vm, "--config", "late");
    virsh("a", "autostart", "--disable", vm);
    land();
    assertThat(virsh("b", "desc", vm)).contains("late");
    assertThat(virsh("b", "list", "--all", "--autostart", "--name")).doesNotContain(vm);
    assertThat(keptDefinitions(hostA)).isEmpty();
    assertStarts("b");
  }

  @Test
  void aLateEditThatCannotFollowIsKeptAsAFile() throws IOException {
    define("");
    begin();
    stop();
    virsh("a", "desc", vm, "--config", "late");
    destination.resume(vm, attempt);
    source.settle(vm, attempt, Ending.LEFT);
    assertThat(source.guest(vm)).isEmpty();
    assertThat(Path.of(keptDefinitions(hostA).getFirst().getPath())).content().contains("late");
  }

  @Test
  void aSourceThatItsOwnerDefinesAnewIsBarredAgain() throws IOException {
    define("");
    Path xml = Files.writeString(root.resolve("own.xml"), virsh("a", "dumpxml", vm));
    begin();
    stop();
    virsh("a", "define", xml.toString());
    assertThat(state(source)).isEqualTo(Guest.State.SHUT_OFF);
    source.pause(vm, attempt);
    assertBarred("a");
    land();
    assertThat(source.guest(vm)).isEmpty();
  }

  /** Its disk is shared, so no lock on an image could do this. */
  @Test
  void noDefinitionStartsTheSourceWhileItsAgentIsDownAndTheNextAgentMovesIt() throws IOException {
    define("");
    virsh("a", "desc", vm, "--config", "old");
    String xml = virsh("a", "dumpxml", vm).replace(">old<", ">new<");
    String own = Files.writeString(root.resolve("own.xml"), xml).toString();
    begin();
    stop();
    hostA.close();
    try {
      virsh("a", "define", own);
      assertBlocked("start", vm);
      assertBlocked("create", own);
    } finally {
      hostA = attach("a");
      source = ShutOffGuests.moverOf(hostA).orElseThrow();
    }
    assertThat(source.owns(vm, attempt)).isTrue();
    land();
    assertThat(source.guest(vm)).isEmpty();
    assertThat(virsh("b", "desc", vm)).contains("new");
    assertThat(virsh("a", "pool-list", "--all", "--name")).isBlank();
    virsh("a", "define", own);
    assertStarts("a");
  }

  @Test
  void aNewAgentBlocksTheSourceAgainIfOnlyItsBarIsLeft() throws IOException {
    define("");
    Path own = Files.writeString(root.resolve("own.xml"), virsh("a", "dumpxml", vm));
    begin();
    stop();
    source.capability(Leftovers.class).orElseThrow().unblock(vm); // As a reboot does.
    restartAgents();
    assertThat(source.owns(vm, attempt)).isTrue();
    assertBlocked("create", own.toString());
    abort();
    assertStarts("a");
  }

  /** A daemon that restarts while the block's pool is defined starts that pool. */
  @Test
  void aBlockIsLiftedThoughItsPoolWasLeftStarted() throws IOException {
    define("");
    begin();
    stop();
    Path folder = hosts.daemon("a").home.resolve("run/libvirt/qemu/run", vm + ".xml.new");
    UUID uuid = UUID.nameUUIDFromBytes(folder.toString().getBytes(UTF_8));
    String pool =
        "<pool type='dir'><name>waves-%1$s</name><uuid>%1$s</uuid><target><path>%2$s</path></target></pool>"
            .formatted(uuid, folder);
    virsh("a", "pool-define", Files.writeString(root.resolve("pool.xml"), pool).toString());
    virsh("a", "pool-start", uuid.toString());
    abort();
    assertStarts("a");
    assertThat(virsh("a", "pool-list", "--all", "--name")).isBlank();
  }

  @Test
  void aGuestThatIsRenamedBehindItsBarCanBeStartedAfterTheAbort() throws IOException {
    define("");
    begin();
    stop();
    virsh("a", "domrename", vm, vm + "-renamed");
    assertThatThrownBy(this::requireUnchanged).isInstanceOf(OwnerActedException.class);
    source.settle(vm, attempt, Ending.STAYED);
    destination.settle(vm, attempt, Ending.TURNED_BACK);
    vm += "-renamed";
    assertStarts("a");
  }

  @Test
  @KnownBug(value = "shut-off-guest-is-changed-in-its-switchover", failsWith = "a fresh boot")
  void aSavedGuestCannotBeBootedFromAnotherDefinitionInItsSwitchover() throws IOException {
    save("");
    Path own = Files.writeString(root.resolve("own.xml"), virsh("a", "dumpxml", vm));
    begin();
    stop();
    Throwable refusal = catchThrowable(() -> virsh("a", "create", own.toString()));
    if (refusal == null) {
      virsh("a", "destroy", vm);
    }
    abort();
    assertThat(refusal).as("the refusal of a fresh boot").isNotNull();
  }

  /** checks/shut-off-guests makes an edit while a living agent has such a folder in place. */
  @Test
  void theFolderThatRefusesEditsBeforeAnUndefineDoesNotOutlastItsAgent() throws IOException {
    define("");
    Files.createDirectory(hosts.daemon("a").home.resolve("etc/libvirt/qemu", vm + ".xml.new"));
    assertThatIOException().isThrownBy(() -> virsh("a", "desc", vm, "--config", "refused"));
    restartAgents();
    virsh("a", "desc", vm, "--config", "taken");
    assertThat(virsh("a", "desc", vm)).contains("taken");
  }

  @Test
  void aDestinationThatHasADefinitionOfItsOwnKeepsIt() throws IOException {
    define("");
    virsh(
        "b", "define", Files.writeString(root.resolve("own.xml"), virsh("a", "dumpxml", vm)) + "");
    assertThatThrownBy(this::begin).isInstanceOf(GuestRefusedException.class);
    assertThat(destination.owns(vm, attempt)).isFalse();
    destination.settle(vm, attempt, Ending.TURNED_BACK);
    assertStarts("b");
  }

  /** A shut-off guest's move starts no QEMU that would show that its new image is out of reach. */
  @Test
  void aHostTakesAnRbdNamespaceForReachableOnlyIfItsQemuWouldBeToldIt() throws IOException {
    Path xml =
        Files.writeString(
            root.resolve("rbd.xml"),
            """
            <domain type='qemu'><name>rbd</name><memory>32768</memory><os><type>hvm</type></os>
            <devices><disk type='network'><source protocol='rbd' name='vms/tenant/db'/>
            <target dev='vda'/></disk></devices></domain>
            """);
    boolean losesIt = virsh("b", "domxml-to-native", "qemu-argv", "" + xml).contains("tenant/db");
    var access = new PoolAccess(LibvirtDaemon.socket(hosts.daemon("b").home));
    assertThat(new RbdPool(PoolSettings.parse("rbd:vms/tenant,mon=m"), access).isOutOfGuestsReach())
        .isEqualTo(losesIt);
    assertThat(new RbdPool(PoolSettings.parse("rbd:vms,mon=m"), access).isOutOfGuestsReach())
        .isFalse();
  }

  @Test
  void aTpmsStateReplacesWhatAnEarlierStayLeft() throws IOException {
    define(TPM);
    Path state = write(tpmFolder("a").resolve("tpm2-00.permall"), "newest");
    Path stale = write(tpmFolder("b").resolve("tpm2-00.savestate"), "stale");
    begin();
    stop();
    land();
    assertThat(stale).doesNotExist();
    assertThat(stale.resolveSibling("tpm2-00.permall")).hasSameBinaryContentAs(state);
    assertThat(virsh("b", "pool-list", "--all", "--name")).isBlank();
  }

  @Test
  void aTpmThatWasWrittenDuringTheCopyEndsTheAttempt() throws IOException {
    define(TPM);
    Path state = write(tpmFolder("a").resolve("tpm2-00.permall"), "old");
    Path copy = tpmFolder("b").resolve("tpm2-00.permall");
    begin();
    Files.writeString(state, "newer");
    assertThatThrownBy(this::stop).isInstanceOf(OwnerActedException.class);
    abort();
    assertThat(state).hasContent("newer");
    assertThat(copy).doesNotExist();
  }

  @Test
  void aGuestStaysWhileAProgramHasOneOfItsFilesOpenForWriting() throws IOException {
    define(TPM);
    Path state = write(tpmFolder("a").resolve("tpm2-00.permall"), "old");
    begin();
    try (var _ = FileChannel.open(state, StandardOpenOption.WRITE)) {
      assertThatIOException().isThrownBy(this::stop).withMessageContaining("open for writing");
      abort();
      assertThat(source.guests())
          .filteredOn(guest -> guest.vm().equals(vm))
          .singleElement()
          .satisfies(guest ->
              assertThat(guest.obstacle()).contains("process " + ProcessHandle.current().pid()));
    }
    assertThat(handshake(source).describe(vm)).isNotEmpty();
  }

  /** Nothing reads the stream until the file is short, so the switchover has to wait for it. */
  @Test
  void aFileThatIsCutShortWhileTheSwitchoverWaitsForItEndsTheAttempt() throws IOException {
    define(TPM);
    Path state = write(tpmFolder("a").resolve("tpm2-00.permall"), "long enough");
    var _ = handshake(source).describe(vm);
    ReadableByteChannel out = source.startSending(vm, attempt);
    CompletableFuture<?> stop = aside(() -> source.stopAndFinish(vm));
    Files.writeString(state, "");
    assertThatThrownBy(() -> out.read(ByteBuffer.allocate(4096)))
        .isInstanceOf(OwnerActedException.class);
    assertThatThrownBy(() -> stop.get(30, TimeUnit.SECONDS))
        .hasRootCauseInstanceOf(OwnerActedException.class);
    abort();
  }

  /** The abort often finds the state still being uploaded, which once deadlocked libvirt. */
  @RepeatedTest(value = 30, failureThreshold = 1)
  void aTpmThatWasOverwrittenWithItsOldTimeAndSizeEndsTheAttempt() throws IOException {
    define(TPM);
    Path state = write(tpmFolder("a").resolve("tpm2-00.permall"), "old");
    FileTime written = Files.getLastModifiedTime(state);
    begin();
    Files.setLastModifiedTime(Files.writeString(state, "new"), written);
    assertThatThrownBy(this::stop).isInstanceOf(OwnerActedException.class);
    abort();
  }

  @Test
  void aSavedGuestArrivesSavedAndNeitherHostRestoresItOnTheWay() throws IOException {
    save("");
    assertThat(state(source)).isEqualTo(Guest.State.SAVED);
    begin();
    assertBarred("b");
    stop();
    assertBarred("a");
    assertBarred("b");
    restartAgents();
    land();
    assertThat(state(destination)).isEqualTo(Guest.State.SAVED);
    assertThat(virsh("b", "managedsave-dumpxml", vm)).doesNotContain("waves");
    virsh("b", "start", vm);
    assertThat(virsh("b", "domstate", vm)).contains("paused");
    assertThat(virsh("b", "qemu-monitor-command", vm, "--hmp", "xp/wx 0x46c"))
        .doesNotContain("0x00000000");
  }

  /**
   * Both hosts have the one file, so it changes between the source's look and the destination's.
   */
  @Test
  void aSavedGuestIsRestoredOnAHostWhoseRomHasAnotherSize() throws IOException {
    Path rom = Files.write(root.resolve("images/card.rom"), new byte[200 << 10]);
    save("<interface type='user'><model type='e1000'/><rom file='%s'/></interface>".formatted(rom));
    byte[] description = handshake(source).describe(vm);
    Files.write(rom, new byte[300 << 10]);
    begin(description);
    stop();
    land();
    virsh("b", "start", vm);
    assertThat(virsh("b", "domstate", vm)).contains("paused");
    assertThat(virsh("b", "dumpxml", "--inactive", vm)).doesNotContain("romsize");
    virsh("b", "destroy", vm);
  }

  @Test
  void aSavedGuestUsesTheDisksOfItsSavedImageThatItsStoredDefinitionLacks() throws IOException {
    save("");
    virsh("a", "detach-disk", vm, "vda", "--config");

    assertThat(hostA.capability(HostStorage.class).orElseThrow().opened(vm).disks())
        .anyMatch(disk -> disk.name().endsWith(vm + ".img"));
  }

  @Test
  void anAbortGivesASavedGuestItsImageBackAsItWas() throws IOException {
    save("");
    byte[] image = Files.readAllBytes(savedImage("a"));
    begin();
    stop();
    abort();
    assertThat(savedImage("a")).hasBinaryContent(image);
    assertThat(savedImage("b")).doesNotExist();
  }

  @Test
  void aGuestThatWasRestoredAndSavedAgainEndsTheAttempt() throws IOException {
    save("");
    begin();
    virsh("a", "start", vm);
    virsh("a", "managedsave", vm);
    assertThatThrownBy(this::stop).isInstanceOf(OwnerActedException.class);
    abort();
    assertStarts("a");
  }

  @Test
  void aForgottenArrivalGoesOnlyIfItCannotBeTheGuestsLastCopy() throws IOException {
    define("");
    begin();
    stop();
    restartAgents();
    Leftovers leftovers = destination.capability(Leftovers.class).orElseThrow();
    assertThat(leftovers.unusedDefinitions()).contains(vm);
    assertThat(leftovers.dropUnused(vm, "")).isFalse();
    assertThat(leftovers.dropUnused(vm, virsh("a", "domuuid", vm).strip())).isTrue();
    assertThat(destination.guest(vm)).isEmpty();
    assertThat(source.guests())
        .filteredOn(guest -> guest.vm().equals(vm))
        .singleElement()
        .satisfies(guest -> assertThat(guest.obstacle()).contains("virsh detach-disk VM sdzzz"));
    Leftovers atSource = source.capability(Leftovers.class).orElseThrow();
    assertThat(atSource.blockedGuests()).contains(vm);
    atSource.unblock(vm);
    assertBarred("a");
    virsh("a", "detach-disk", vm, "sdzzz", "--config");
    assertStarts("a");
  }

  private void define(String device) throws IOException {
    Path disk = Files.write(root.resolve("images", vm + ".img"), new byte[1 << 20]);
    String xml =
        """
        <domain type='qemu'><name>%s</name><memory unit='MiB'>32</memory>
        <os><type arch='x86_64'>hvm</type></os><devices>%s<controller type='usb' model='none'/>
        <disk type='file'><source file='%s'/><target dev='vda'/></disk></devices></domain>
        """
            .formatted(vm, device, disk);
    virsh("a", "define", Files.writeString(root.resolve("new.xml"), xml).toString());
  }

  /** Its BIOS has begun to count clock ticks at 0x46c, which a fresh boot would not have. */
  private void save(String device) throws IOException {
    define(device);
    virsh("a", "start", vm);
    await()
        .until(() ->
            !virsh("a", "qemu-monitor-command", vm, "--hmp", "xp/wx 0x46c").contains("0x00000000"));
    virsh("a", "managedsave", vm, "--paused");
  }

  private void begin() throws IOException {
    begin(handshake(source).describe(vm));
  }

  private void begin(byte[] description) throws IOException {
    handshake(source).accept(vm, handshake(destination).prepare(vm, attempt, description));
    WritableByteChannel in = destination.startReceiving(vm, attempt, 0);
    ReadableByteChannel out = source.startSending(vm, attempt);
    var _ = aside(() -> ByteStreams.copy(out, in));
    whole =
        aside(() -> {
          try (out) { // A failure here ends the source's stream too, as an abort would.
            destination.awaitFullState(vm);
          }
        });
  }

  private void stop() throws IOException {
    try {
      source.stopAndFinish(vm);
    } catch (ClosedChannelException destinationFailed) {
      whole.join();
    }
    whole.join();
    requireUnchanged();
  }

  private void requireUnchanged() throws IOException {
    source.capability(ChangeCheck.class).orElseThrow().requireUnchanged(vm, attempt);
  }

  private void land() throws IOException {
    destination.resume(vm, attempt);
    destination.settle(vm, attempt, Ending.ARRIVED);
    source.destroy(vm, attempt);
    LateEdits taker = destination.capability(LateEdits.class).orElseThrow();
    source
        .capability(LateEdits.class)
        .orElseThrow()
        .forwardEdit(vm, attempt, edit -> taker.takeEdit(vm, attempt, edit));
    source.settle(vm, attempt, Ending.LEFT);
  }

  private void abort() throws IOException {
    source.cancel(vm);
    source.resume(vm, attempt);
    source.settle(vm, attempt, Ending.STAYED);
    destination.destroy(vm, attempt);
    destination.settle(vm, attempt, Ending.TURNED_BACK);
    assertThat(destination.guest(vm)).isEmpty();
  }

  private void assertBarred(String host) {
    assertThatIOException()
        .isThrownBy(() -> virsh(host, "start", vm))
        .withMessageContaining("in attempt " + attempt);
  }

  private void assertBlocked(String... command) {
    assertThatIOException()
        .isThrownBy(() -> virsh("a", command))
        .withMessageContaining(vm + ".xml.new': Is a directory");
  }

  private void assertStarts(String host) throws IOException {
    virsh(host, "start", vm);
    assertThat(virsh(host, "domstate", vm)).containsPattern("running|paused");
    virsh(host, "destroy", vm);
  }

  private Guest.State state(Hypervisor host) throws IOException {
    return host.guest(vm).orElseThrow().state();
  }

  private Recovery recovery() {
    return destination.capability(Recovery.class).orElseThrow();
  }

  private List<SetAside> keptDefinitions(Hypervisor host) {
    return host.capability(DiskMoves.class).orElseThrow().folders().getSetAsideList().stream()
        .filter(kept -> kept.getVm().equals(vm))
        .toList();
  }

  private Path tpmFolder(String host) throws IOException {
    return hosts
        .daemon(host)
        .home
        .resolve("etc/libvirt/qemu/swtpm", virsh("a", "domuuid", vm).strip(), "tpm2");
  }

  private Path savedImage(String host) {
    return hosts.daemon(host).home.resolve("etc/libvirt/qemu/save", vm + ".save");
  }

  private static Path write(Path file, String text) throws IOException {
    MoreFiles.createParentDirectories(file);
    return Files.writeString(file, text);
  }

  private String virsh(String host, String... words) throws IOException {
    String uri = "qemu+unix:///session?socket=" + LibvirtDaemon.socket(hosts.daemon(host).home);
    return Programs.run(Stream.concat(Stream.of("virsh", "-qc", uri), Stream.of(words)).toList());
  }

  private static CompletableFuture<?> aside(Step step) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            step.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private void restartAgents() throws IOException {
    hostA.close();
    hostB.close();
    attach();
  }

  private void attach() throws IOException {
    hostA = attach("a");
    hostB = attach("b");
    source = ShutOffGuests.moverOf(hostA).orElseThrow();
    destination = ShutOffGuests.moverOf(hostB).orElseThrow();
  }

  private Hypervisor attach(String host) throws IOException {
    URI uri = LibvirtHosts.uri(root, host);
    return HypervisorDriver.of(uri).attach(uri, host, () -> {});
  }
}
