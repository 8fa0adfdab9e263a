package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static waves.agent.hypervisor.Capable.autostarts;
import static waves.agent.hypervisor.Capable.changeCheck;
import static waves.agent.hypervisor.Capable.handshake;
import static waves.agent.hypervisor.Capable.lateEdits;
import static waves.agent.hypervisor.Capable.monitoring;
import static waves.agent.hypervisor.Capable.recovery;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.agent.DeadAgent;
import waves.agent.disk.Nvram;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Handshake;
import waves.agent.hypervisor.HostParts;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorContract;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.hypervisor.Leftovers;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.agent.libvirt.Autostart;
import waves.agent.libvirt.Checkpoints;
import waves.agent.libvirt.Domain;
import waves.agent.libvirt.Libvirt;
import waves.agent.libvirt.LibvirtDriver;
import waves.agent.qemu.Idle;
import waves.agent.qemu.OutgoingMigration;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuProcess;
import waves.agent.qemu.RunState;
import waves.agent.qemu.Watchdog;
import waves.agent.reference.ImageChain.Image;
import waves.audit.evidence.Event;
import waves.control.proto.DeleteDisks;
import waves.control.proto.SetAside;
import waves.lab.hypervisor.Traps;
import waves.world.GuestLoad;

/** The contract on real libvirt daemons, and what is particular to them. */
@EnabledIf(value = "installed", disabledReason = "needs libvirt, QEMU 10 and binutils")
final class LibvirtDriverIT extends HypervisorContract implements IdleGuestsContract {
  private static final long MEMORY_BYTES = 32 << 20;
  private static final Duration LIMIT = Duration.ofMinutes(1);

  private static final String WITH_IMAGE = "db";

  @TempDir static Path probes;
  private static final String SLEEP = "0x2400";
  private static final String POWER_OFF = "0x2000";

  @TempDir Path root;
  private final List<Event> events = new CopyOnWriteArrayList<>();
  private final BlockingQueue<List<String>> trapped = new LinkedBlockingQueue<>();
  private final Traps traps = new Traps(trapped::add);
  private boolean hasIdleGuest;

  @SuppressWarnings("NullAway.Init") // The contract calls startHosts before each test.
  private LibvirtHosts hosts;

  static boolean installed() throws IOException {
    return new Emulation(0, true, Set.of()).missing().isEmpty();
  }

  @Override
  protected void startHosts() throws IOException {
    hosts =
        new LibvirtHosts(
            root, List.of(SOURCE, DESTINATION), Set.of(), probes, root.resolve("log"), events::add);
    hosts.tap(traps);
    assertThat(hosts.boot(VM, SOURCE, MEMORY_BYTES, 0.5, new GuestLoad(8e6, 8 << 20)).join())
        .isTrue();
  }

  @Override
  protected void stopHosts() throws IOException {
    if (hasIdleGuest) { // Its witness would wait a minute for it to check its memory.
      QemuProcess.all(root + "/")
          .forEach(qemu -> ProcessHandle.of(qemu.pid()).ifPresent(ProcessHandle::destroyForcibly));
    }
    hosts.close();
  }

  @Override
  protected URI uri(String host) {
    return LibvirtHosts.uri(root, host);
  }

  @Override
  protected long memoryBytes() {
    return MEMORY_BYTES;
  }

  @Override
  protected String uuid() throws IOException {
    return xml(SOURCE, 0).replaceFirst("(?s).*<uuid>(.*)</uuid>.*", "$1");
  }

  @Override
  protected boolean keepsReceivedCopies() {
    return false;
  }

  @Test
  @Execution(CONCURRENT)
  void theDefinitionMovesWithTheGuestAndNeverAutostartsInTwoPlaces() throws IOException {
    QemuDriverIT.assertSamplesPages(source);
    copyWhole(source, destination);
    assertThat(definition(SOURCE)).isEqualTo("manual");
    destination.resume(VM, 1);
    assertThat(definition(DESTINATION)).isEqualTo("manual");
    land();
    assertThat(definition(DESTINATION)).isEqualTo("autostart");
    assertThat(xml(DESTINATION, 0) + xml(DESTINATION, Libvirt.XML_INACTIVE))
        .doesNotContain("urn:waves");
    assertThat(definition(SOURCE)).isEqualTo("none");
    await().atMost(LIMIT).until(() -> of(Event.Running.class).size() == 2);
    assertThat(of(Event.Running.class)).allMatch(run -> run.state() == 0);
  }

  @Test
  @Execution(CONCURRENT)
  void theConnectionsOfAbsentGuestsAreClosed() throws IOException {
    int absent = 20;
    Path files = Path.of("/proc/%d/fd".formatted(process(SOURCE, "/libvirtd").pid()));
    int before = MoreFiles.listFiles(files).size();
    for (int i = 0; i < absent; i++) {
      assertThat(source.guest("absent-" + i)).isEmpty();
    }
    await()
        .atMost(LIMIT)
        .until(() ->
            source.guests().size() == 1 && MoreFiles.listFiles(files).size() < before + absent / 2);
  }

  @Test
  @Execution(CONCURRENT)
  void anAbortedMoveLeavesTheGuestAsItWas() throws IOException {
    String before = migrationSettings();
    source.expectThrottle(VM);
    copyAndHold(source, destination);
    source.throttle(VM, 60);
    await()
        .atMost(LIMIT)
        .until(() -> of(Event.Throttled.class).stream().anyMatch(e -> e.throttle() == 0.6));
    source.throttle(VM, 0); // QEMU now refuses the command with which libvirt would tidy up.
    turnBack();
    assertThat(migrationSettings()).isEqualTo(before);
    assertThat(xml(SOURCE, 0) + xml(SOURCE, Libvirt.XML_INACTIVE)).doesNotContain("urn:waves");
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    assertThat(definition(DESTINATION)).isEqualTo("none");
  }

  @Test
  @Execution(CONCURRENT)
  void aThrottledCopyThatStandsStillIsEndedBeforeItFreezesTheGuest() throws IOException {
    source.expectThrottle(VM);
    shakeHands(source, destination);
    try (ReadableByteChannel out = source.startSending(VM, 1)) {
      await().atMost(LIMIT).until(() -> !out.isOpen());
      assertThatIOException()
          .isThrownBy(() -> source.progress(VM))
          .withMessageContaining("stood still");
    }
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  @Execution(CONCURRENT)
  void nothingIsConfirmedWhileLibvirtCouldStillResumeTheSource() throws Exception {
    traps.arm(Traps.Step.RECEIVED);
    copyAndHold(source, destination);
    source.stopAndFinish(VM);
    Future<?> confirmed = beside(() -> destination.awaitFullState(VM));
    trapped.take();
    await().during(Duration.ofMillis(300)).until(() -> !confirmed.isDone());
    assertThat(states(destination)).containsExactly(Guest.State.RECEIVING);
    traps.release(VM);
    assertThat(confirmed).succeedsWithin(LIMIT);
  }

  @Test
  @Execution(CONCURRENT)
  void aCopyThatItsDaemonDropsAfterTheCommitIsProvedNeverToHaveRun() throws Exception {
    traps.arm(Traps.Step.RESUME);
    copyWhole(source, destination);
    Future<?> resume = beside(() -> destination.resume(VM, 1));
    trapped.take();
    destination = restartLibvirt(DESTINATION);
    assertThat(resume)
        .failsWithin(LIMIT)
        .withThrowableThat()
        .withCauseInstanceOf(ResumeRefusedException.class);
    assertThat(destinationLost).isTrue();
    await().atMost(LIMIT).until(() -> destination.guests().isEmpty());
    assertThat(recovery(destination).neverResumed(VM, 1)).isTrue();

    turnBack();
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    await().atMost(LIMIT).until(() -> of(Event.Running.class).size() == 2);
    assertThat(of(Event.Running.class)).allMatch(e -> e.host().equals(SOURCE) && e.state() == 0);
  }

  @Test
  @Execution(CONCURRENT)
  @EnabledIf(value = "waves.lab.qemu.GuestAgentImage#installed", disabledReason = "needs qemu-ga")
  void aGuestWithAGuestAgentIsGivenTheTimeThatItLost() throws IOException {
    administer(SOURCE, Libvirt::destroy);
    String xml = GuestAgentImage.build(root).replacing(xml(SOURCE, 0));
    administer(SOURCE, (libvirt, _) -> libvirt.start(libvirt.define(xml)));
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .untilAsserted(() -> GuestAgentImage.setClock(hosts.daemon(SOURCE), VM));
    Duration pause = Duration.ofSeconds(3);

    copyWhole(source, destination);
    Uninterruptibles.sleepUninterruptibly(pause);
    source.close();
    source = attach(SOURCE, () -> {});
    source.resume(VM, 1);
    source.close(); // As a deputy does.
    awaitClock(SOURCE, pause);
    source = attach(SOURCE, () -> {});
    turnBack();

    copyWhole(source, destination);
    Uninterruptibles.sleepUninterruptibly(pause);
    destination.resume(VM, 1);
    awaitClock(DESTINATION, pause);
  }

  private void awaitClock(String host, Duration pause) {
    await()
        .atMost(LIMIT)
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(GuestAgentImage.lag(hosts.daemon(host), VM))
                .isBetween(Duration.ZERO, pause.dividedBy(2)));
  }

  @Test
  @Execution(CONCURRENT)
  void aFlashThatIsWrittenAfterItWasSentIsSentAgain() throws IOException {
    Path nvram = restartWithNvram();
    copyAndHold(source, destination);
    writeSentFlash();
    source.stopAndFinish(VM);
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    assertThat(Files.readAllBytes(nvram)).startsWith(7);
  }

  private void writeSentFlash() throws IOException {
    await().atMost(LIMIT).until(() -> source.progress(VM).round() > 1);
    String write = "qemu-io -d /machine/system.flash1 \"write -P 7 0 512\"";
    var _ = qemu("human-monitor-command", Map.of("command-line", write));
  }

  @Test
  @Execution(CONCURRENT)
  void aCopyWhoseWrittenFlashCannotBeSentAgainIsNeverWhole() throws IOException {
    Files.copy(root.resolve("template"), restartWithNvram(), StandardCopyOption.REPLACE_EXISTING);
    shakeHands(source, destination);
    ReadableByteChannel out = source.startSending(VM, 1);
    Future<?> sent = beside(() -> ByteStreams.exhaust(Channels.newInputStream(out)));
    writeSentFlash();
    source.stopAndFinish(VM);
    assertThat(sent).failsWithin(LIMIT).withThrowableThat().withMessageContaining("UEFI variable");
    turnBack();
    assertThat(runState()).isEqualTo("running");
  }

  @Test
  @Execution(CONCURRENT)
  void anNvramIsSyncedAtItsLanding() throws IOException {
    Path nvram = restartWithNvram();
    copyWhole(source, destination);
    assertThat(Syncs.during(() -> destination.resume(VM, 1))).contains(nvram, root);
    land();
    assertThat(nvram).as("the file of both hosts").exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void aGuestThatIsLostAsItLandsFindsItsVariablesUnlessItHasNewerOnes(
      boolean newer, @TempDir Path local) throws IOException {
    Path nvram = copyWithLocalNvram(local);
    assertThat(Syncs.during(() -> destination.awaitFullState(VM)))
        .as("the syncs of the pause")
        .noneMatch(path -> path.startsWith(root));
    if (newer) {
      Files.write(nvram, variables(8));
    }
    destination = reboot(DESTINATION);
    assertThat(nvram).hasBinaryContent(variables(newer ? 8 : 7));
  }

  @Test
  @Execution(CONCURRENT)
  void aLostGuestFindsItsVariablesAtADestinationThatHadDefinedIt(@TempDir Path local)
      throws IOException {
    try (Libvirt libvirt = hosts.daemon(DESTINATION).connect()) {
      var _ = libvirt.define(xml(SOURCE, Libvirt.XML_INACTIVE));
    }
    Path nvram = copyWithLocalNvram(local);
    destination.awaitFullState(VM);
    destination = reboot(DESTINATION);
    assertThat(nvram).hasBinaryContent(variables(7));
  }

  @Test
  @Execution(CONCURRENT)
  void aReaderOfALandingGuestsDefinitionLearnsNoVariables(@TempDir Path local) throws IOException {
    Path nvram = copyWithLocalNvram(local);
    destination.awaitFullState(VM);

    // The variables leave the definition at the resume, and until then libvirt holds it back.
    Path stored = hosts.daemon(DESTINATION).home.resolve("etc/libvirt/qemu/" + VM + ".xml");
    String flash = Files.readString(stored).replaceFirst("(?s).*\"flash\":\"([^\"]+).*", "$1");
    String bare = flash.substring(flash.indexOf(':') + 1);
    assertThat(Base64.getDecoder().decode(bare)).isNotEmpty();
    assertThatIOException()
        .isThrownBy(() -> Nvram.unpack(new Image(nvram.toString(), "raw"), bare));
    Path key = hosts.daemon(DESTINATION).home.resolve("var/lib/waves-agent/uefi-variables.key");
    assertThat(Files.getPosixFilePermissions(key))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  /** A link to itself fails the agent's sync, and not QEMU, which has the file open. */
  @Test
  @Execution(CONCURRENT)
  void theDefinitionKeepsTheVariablesUntilTheirFileIsSynced(@TempDir Path local)
      throws IOException {
    var _ = copyWithLocalNvram(local);
    destination.awaitFullState(VM);
    Files.delete(local.resolve("own"));
    Files.createSymbolicLink(local.resolve("own"), local.resolve("own"));
    assertThatIOException()
        .isThrownBy(() -> destination.resume(VM, 1))
        .isNotInstanceOf(ResumeRefusedException.class);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
    assertThatIOException().isThrownBy(() -> destination.settle(VM, 1, Ending.ARRIVED));
    assertThat(xml(DESTINATION, Libvirt.XML_INACTIVE)).contains("\"flash\":");
    actAs(DESTINATION, local);
    destination.settle(VM, 1, Ending.ARRIVED);
    assertThat(xml(DESTINATION, Libvirt.XML_INACTIVE)).doesNotContain("urn:waves");
    assertThat(definition(DESTINATION)).isEqualTo("autostart");
  }

  /** QEMU writes an arriving NVRAM only when the guest runs. */
  @Test
  @Execution(CONCURRENT)
  void aGuestThatArrivesPausedHasItsVariablesWithoutRunning(@TempDir Path local)
      throws IOException {
    hasIdleGuest = true;
    Path nvram = copyWithLocalNvram(local, Libvirt::suspend);
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    assertThat(runState(Side.SECOND)).isEqualTo("paused");
    assertThat(nvram).hasBinaryContent(variables(7));
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestLeavesItsVariablesToNoNamesake(@TempDir Path local) throws IOException {
    Path nvram = copyWithLocalNvram(local);
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    assertThat(nvram).hasBinaryContent(variables(7));
    assertThat(xml(DESTINATION, Libvirt.XML_INACTIVE)).doesNotContain("opt/waves/fence");
    assertThat(destination.capability(HostParts.class).orElseThrow().usedBy(VM).getHasLocalState())
        .isTrue();
    actAs(SOURCE, local);
    land();
    assertThat(nvram).hasBinaryContent(variables(0));
    assertThat(Path.of(nvram + ".left")).hasBinaryContent(variables(7));
  }

  @Test
  @Execution(CONCURRENT)
  void aLostGuestCannotBeBootedUntilItsAgentHasWrittenItsVariables(@TempDir Path local)
      throws IOException {
    Path nvram = copyWithLocalNvram(local);
    destination.awaitFullState(VM);
    destination.close();
    await()
        .atMost(LIMIT)
        .until(() -> {
          try (Libvirt libvirt = hosts.daemon(DESTINATION).connect()) {
            return !libvirt.find(VM).orElseThrow().isActive();
          }
        });
    assertThatIOException()
        .isThrownBy(() -> administer(DESTINATION, Libvirt::start))
        .withMessageContaining("Start or restart waves-agent");

    destination = loseNotes(DESTINATION);
    assertThat(nvram).hasBinaryContent(variables(7));
    administer(DESTINATION, Libvirt::start);
  }

  @Test
  @Execution(CONCURRENT)
  void aSourceThatRebootsInALandingLeavesNoVariables(@TempDir Path local) throws IOException {
    Path nvram = copyWithLocalNvram(local);
    destination.awaitFullState(VM);
    assertResetAfterAReboot(nvram, local);
  }

  @Test
  @Execution(CONCURRENT)
  void aSourceThatRebootsLeavesNoVariablesOfATransientGuest(@TempDir Path local)
      throws IOException {
    Path nvram = copyWithLocalNvram(local, Libvirt::undefine);
    destination.awaitFullState(VM);
    assertResetAfterAReboot(nvram, local);
    assertThat(hosts.daemon(SOURCE).home.resolve("var/lib/waves-agent")).isEmptyDirectory();
  }

  @Test
  @Execution(CONCURRENT)
  void aTransientGuestThatStaysKeepsItsVariablesThroughAReboot(@TempDir Path local)
      throws IOException {
    Path nvram = copyWithLocalNvram(local, Libvirt::undefine);
    actAs(SOURCE, local);
    source = reboot(SOURCE);
    source.settle(VM, 1, Ending.STAYED);
    source.settle(VM, 1, Ending.LEFT); // Wiped schedulers count attempts from 1 again.
    assertThat(nvram).hasBinaryContent(variables(7));
  }

  private void assertResetAfterAReboot(Path nvram, Path local) throws IOException {
    destination.resume(VM, 1);
    actAs(SOURCE, local);
    source = reboot(SOURCE);
    land();
    assertThat(nvram).as("the source's NVRAM").hasBinaryContent(variables(0));
    assertThat(Path.of(nvram + ".left")).hasBinaryContent(variables(7));
  }

  private static byte[] variables(int value) {
    return ByteBuffer.allocate(64 << 10).put(5000, (byte) value).array();
  }

  private Path copyWithLocalNvram(Path local) throws IOException {
    return copyWithLocalNvram(local, (_, _) -> {});
  }

  private Path copyWithLocalNvram(Path local, Administration first) throws IOException {
    allow(local);
    Path nvram = local.resolve("own/nvram");
    actAs(SOURCE, local);
    restartWithNvram(Files.write(nvram, variables(7)));
    administer(SOURCE, first);
    byte[] description = handshake(source).describe(VM);
    actAs(DESTINATION, local);
    Files.write(nvram, variables(0));
    handshake(source).accept(VM, handshake(destination).prepare(VM, 1, description));
    actAs(SOURCE, local);
    ReadableByteChannel out = source.startSending(VM, 1);
    Future<?> stop =
        beside(() -> source.stopAndFinish(VM)); // A paused guest's waits for its memory.
    var stream = ByteBuffer.wrap(Channels.newInputStream(out).readAllBytes());
    assertThat(stop).succeedsWithin(LIMIT);
    actAs(DESTINATION, local);
    assertThat(Syncs.during(() -> destination.startReceiving(VM, 1, MEMORY_BYTES).write(stream)))
        .contains(hosts.daemon(DESTINATION).home.resolve("etc/libvirt/qemu"));
    return nvram;
  }

  /** Both hosts have one name for the socket, which here leads to each one's swtpm in turn. */
  @Test
  @Execution(CONCURRENT)
  @EnabledIf(value = "waves.lab.qemu.GuestPartsIT#hasSwtpm", disabledReason = "needs swtpm")
  void aGuestWithAnExternalTpmMoves(@TempDir Path local) throws IOException {
    allow(local);
    Process there = GuestPartsIT.startTpm(local, SOURCE, true);
    Process here = there;
    try {
      String tpm =
          "<tpm><backend type='external'><source type='unix' mode='connect'"
              + " path='%s'/></backend></tpm></devices>";
      Files.move(local.resolve(SOURCE + ".tpm"), local.resolve("own.tpm"));
      restartWith("</devices>", tpm.formatted(local.resolve("own.tpm")));
      Files.delete(local.resolve("own.tpm"));
      here = GuestPartsIT.startTpm(local.resolve("own.tpm"), local.resolve("arrived"), true);
      assertThat(Syncs.during(() -> copyWhole(source, destination)))
          .contains(local.resolve("arrived/tpm2-00.permall"));
      destination.resume(VM, 1);
      assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
    } finally {
      there.destroyForcibly().onExit().join();
      here.destroyForcibly().onExit().join();
    }
  }

  private void allow(Path folder) throws IOException {
    Files.writeString(
        Files.createDirectories(hosts.daemon(DESTINATION).home.resolve("etc/waves"))
            .resolve("libvirt-allowed"),
        folder + "\ndevices/tpm/backend[external]");
  }

  /** The hosts share all paths here, so a link leads to the folder of the one that acts. */
  private static void actAs(String host, Path local) throws IOException {
    Files.deleteIfExists(local.resolve("own"));
    Files.createSymbolicLink(local.resolve("own"), Files.createDirectories(local.resolve(host)));
  }

  private Path restartWithNvram() throws IOException {
    Path nvram = root.resolve("nvram");
    restartWithNvram(nvram);
    return nvram;
  }

  private void restartWithNvram(Path nvram) throws IOException {
    administer(SOURCE, Libvirt::destroy);
    String xml = withNvram(xml(SOURCE, 0), nvram);
    administer(SOURCE, (libvirt, _) -> libvirt.start(libvirt.define(xml)));
  }

  static String withNvram(String xml, Path nvram) throws IOException {
    Path template = Files.write(nvram.resolveSibling("template"), new byte[64 << 10]);
    return xml.replace("<loader type='rom'", "<loader readonly='yes' type='pflash'")
        .replace(
            "</loader>", "</loader><nvram template='%s'>%s</nvram>".formatted(template, nvram));
  }

  @Test
  void aCopyIsNotConfirmedWhileItsDaemonCouldNotRunIt() throws Exception {
    copyWhole(source, destination);
    ProcessHandle daemon = process(DESTINATION, "/libvirtd");
    signal("STOP", daemon);
    Future<?> confirmation = beside(() -> destination.awaitFullState(VM));
    try {
      await().during(Duration.ofSeconds(1)).until(() -> !confirmation.isDone());
    } finally {
      signal("CONT", daemon);
    }
    confirmation.get();
  }

  @Test
  @Execution(CONCURRENT)
  void aFinishedCopyOutlivesItsDaemonAndItsSourceIsDroppedWithNoJob() throws Exception {
    assertFails(loseDaemonInTheResume());
    assertThat(recovery(destination).neverResumed(VM, 1)).isFalse();
    source = restartLibvirt(SOURCE);
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);

    destination.resume(VM, 1);
    land();
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
    assertThat(definition(DESTINATION)).isEqualTo("autostart");
    assertThat(definition(SOURCE)).isEqualTo("none");
  }

  /** The order never reaches the daemon here, and the agent would have to know that. */
  @Test
  @Execution(CONCURRENT)
  @KnownBug(value = "long-pause-beside-a-killed-daemon", failsWith = "the end of the resume")
  void aGuestDoesNotWaitForADaemonThatDiedInItsResume() throws Exception {
    assertThat(loseDaemonInTheResume())
        .failsWithin(LIMIT)
        .withThrowableThat()
        .as("the end of the resume")
        .withCauseInstanceOf(ResumeRefusedException.class);
  }

  private Future<?> loseDaemonInTheResume() throws Exception {
    traps.arm(Traps.Step.RESUME);
    copyWhole(source, destination);
    Future<?> resume = beside(() -> destination.resume(VM, 1));
    trapped.take();
    traps.arm(Traps.Step.RESUME);
    traps.release(VM);
    trapped.take();
    destination = restartLibvirt(DESTINATION);
    return resume;
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestWhoseDaemonDiesInItsFinalCopyRunsOnAtItsSource() throws IOException {
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      source.stopAndFinish(VM);
      source = restartLibvirt(SOURCE);
    }
    turnBack();
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    move(source, destination);
    await().atMost(LIMIT).until(() -> of(Event.Running.class).size() == 3);
    assertThat(of(Event.Running.class)).allMatch(run -> run.state() == 0);
  }

  @Test
  @Execution(CONCURRENT)
  void aStreamCanBeReadAFewBytesAtATime() throws IOException {
    var in = receive(source, destination);
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    var buffer = ByteBuffer.allocate(1 << 16);
    for (int i = 0; out.read(buffer.clear().limit(i < 5000 ? 1 + i % 9 : 1 << 16)) >= 0; i++) {
      in.write(buffer.flip());
    }
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    await().atMost(LIMIT).until(() -> of(Event.Running.class).size() == 2);
    assertThat(of(Event.Running.class).getLast().state()).isZero();
  }

  @Test
  @Execution(CONCURRENT)
  void aDestinationThatCannotLoadTheStreamGivesQemusWords() throws IOException {
    receive(source, destination).write(ByteBuffer.wrap("M\0\0\0\bnonsense".getBytes(UTF_8)));
    assertThatIOException()
        .isThrownBy(() -> destination.awaitFullState(VM))
        .withMessageContaining("load of migration failed");
    assertThat(destination.guests()).isEmpty();
  }

  /** The daemon then gets QEMU's news and the agent's question together. */
  @Test
  @Execution(CONCURRENT)
  void soDoesOneWhoseDaemonHasYetToHearOfIt() throws IOException {
    WritableByteChannel in = receive(source, destination);
    ProcessHandle daemon = process(DESTINATION, "/libvirtd");
    signal("STOP", daemon);
    Future<?> confirmation = beside(() -> destination.awaitFullState(VM));
    try {
      in.write(ByteBuffer.wrap("M\0\0\0\bnonsense".getBytes(UTF_8)));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
    } finally {
      signal("CONT", daemon);
    }
    assertThat(confirmation)
        .failsWithin(LIMIT)
        .withThrowableThat()
        .withMessageContaining("load of migration failed");
    assertThat(destination.guests()).isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestThatWasChangedSinceItsDescriptionIsNotSent() throws IOException {
    Handshake sender = handshake(source);
    byte[] earlier = new String(sender.describe(VM), UTF_8).replace("<acpi/>", "").getBytes(UTF_8);
    sender.accept(VM, handshake(destination).prepare(VM, 1, earlier));
    assertThatIOException()
        .isThrownBy(() -> source.startSending(VM, 1))
        .withMessageContaining("was changed");
    source.cancel(VM);
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    assertThat(source.guests().getFirst().obstacle()).isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void theJobOfARefusedSendingIsNoObstacleEvenIfTheDaemonEndsItLate() throws IOException {
    Path home = hosts.daemon(SOURCE).home;
    Path socket = home.resolve("late");
    URI uri = LibvirtDriver.uri(socket, home, home + "/");
    source.close();
    try (var _ =
        QemuRecorders.serve(socket, agent -> hangUpLate(agent, LibvirtDaemon.socket(home)))) {
      source = new LibvirtDriver().attach(uri, SOURCE, () -> {});
      aGuestThatWasChangedSinceItsDescriptionIsNotSent();
    }
  }

  /** Relays a connection, whose end the daemon sees a second late, as a busy daemon would. */
  private static void hangUpLate(SocketChannel agent, Path daemonSocket) {
    try (agent;
        var daemon = SocketChannel.open(UnixDomainSocketAddress.of(daemonSocket))) {
      var _ = beside(() -> ByteStreams.copy(daemon, agent));
      ByteStreams.copy(agent, daemon);
      Polling.sleep(Duration.ofSeconds(1));
    } catch (IOException ended) {
      // The test is over.
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aListingDryRunsEachGuestAndGivesItsAddresses() throws IOException {
    Path disk = Files.write(root.resolveSibling(root.getFileName() + ".disk"), new byte[1 << 20]);
    try {
      String local =
          """
          <disk type='file'><source file='%s'/><target dev='vda' bus='virtio'/></disk>
          <interface type='user'><mac address='52:54:00:00:00:0A'/><model type='e1000'/></interface>
          </devices>
          """;
      bootAnother("with-local-disk", "</devices>", local.formatted(disk));
      assertThat(source.guests())
          .extracting(Guest::obstacle)
          .satisfiesExactly(
              none -> assertThat(none).isEmpty(),
              why -> assertThat(why).contains("without shared storage"));
      assertThat(monitoring(source).addresses("with-local-disk"))
          .containsExactly("52:54:00:00:00:0a");
    } finally {
      Files.delete(disk);
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aDaemonThatIsRestartedInASwitchoverLeavesTheSourceStopped() throws IOException {
    copyWhole(source, destination);
    // A daemon resumes a guest only for a job that it finds.
    administer(SOURCE, (libvirt, domain) -> assertThat(libvirt.hasJob(domain)).isFalse());
    signal("TERM", process(SOURCE, "/libvirtd"));
    await().untilTrue(sourceLost);
    source = restartLibvirt(SOURCE);
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
    assertThat(source.owns(VM, 1)).isTrue();
  }

  @Test
  @Execution(CONCURRENT)
  void aRevertAfterTheResumeLeavesNothingAtTheDestination() throws IOException {
    String before = migrationSettings();
    copyWhole(source, destination);
    destination.resume(VM, 1);
    destination = reboot(DESTINATION);
    assertThat(definition(DESTINATION)).isEqualTo("manual");
    turnBack();
    assertThat(definition(DESTINATION)).isEqualTo("none");
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    assertThat(migrationSettings()).isEqualTo(before);
  }

  @Test
  @Execution(CONCURRENT)
  void autostartOnceIsHeldBackAndTravels() throws IOException {
    administer(
        SOURCE, (libvirt, domain) -> new Autostart(true, false).turn(libvirt, domain, false));
    administer(SOURCE, (libvirt, domain) -> new Autostart(false, true).turn(libvirt, domain, true));
    copyWhole(source, destination);
    assertThat(definition(SOURCE)).isEqualTo("manual");
    destination.resume(VM, 1);
    land();
    assertThat(definition(DESTINATION)).isEqualTo("once");
  }

  @Test
  @Execution(CONCURRENT)
  void aSourceThatRebootsInASwitchoverLeavesTheStartToItsOperator() throws IOException {
    copyAndHold(source, destination);
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    source.stopAndFinish(VM);
    destination.awaitFullState(VM);
    source = reboot(SOURCE);
    assertThat(definition(SOURCE)).isEqualTo("manual");
    source.settle(VM, 1, Ending.STAYED);
    assertThat(states(source)).as("the guests, on the outcome alone").isEmpty();
    assertThat(definition(SOURCE)).isEqualTo("manual");
    autostarts(source).reviewAutostart(VM, true);
    assertThat(states(source)).as("the guests, on the leader's word").isEmpty();
    assertThat(autostarts(source).withheldAutostarts()).containsExactly(VM);
    administer(SOURCE, Libvirt::start);
    autostarts(source).reviewAutostart(VM, true);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    assertThat(autostarts(source).withheldAutostarts()).isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void aCopyThatWasEndedByHandGetsItsAutostartBackOnlyWhereItRunsAndBelongs() throws IOException {
    copyWhole(source, destination);
    administer(SOURCE, Libvirt::destroy);
    source.settle(VM, 1, Ending.STAYED);
    autostarts(source).reviewAutostart(VM, true);
    assertThat(definition(SOURCE)).isEqualTo("manual");
    assertThat(states(source)).isEmpty();

    source = loseNotes(SOURCE);
    assertThat(autostarts(source).withheldAutostarts()).containsExactly(VM);
    autostarts(source).reviewAutostart(VM, true);
    assertThat(states(source)).as("the guests, after a later boot").isEmpty();

    administer(SOURCE, Libvirt::startPaused);
    autostarts(source).reviewAutostart(VM, false);
    assertThat(definition(SOURCE)).isEqualTo("manual");
    autostarts(source).reviewAutostart(VM, true);
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    assertThat(autostarts(source).withholdsAutostart(VM)).isFalse();
  }

  @Test
  @Execution(CONCURRENT)
  void hostsThatRebootAfterTheLandingStillSettle() throws IOException {
    copyWhole(source, destination);
    destination.resume(VM, 1);
    source = reboot(SOURCE);
    destination = reboot(DESTINATION);
    assertThat(recovery(destination).unsettledArrivals()).containsExactly(Map.entry(VM, 1L));
    land();
    assertThat(states(destination)).as("the guests, on the outcome alone").isEmpty();
    autostarts(destination).reviewAutostart(VM, true);
    assertThat(states(destination)).as("the guests, on the leader's word").isEmpty();
    administer(DESTINATION, Libvirt::start);
    autostarts(destination).reviewAutostart(VM, true);
    assertThat(definition(SOURCE)).isEqualTo("none");
    assertThat(definition(DESTINATION)).isEqualTo("autostart");
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
    assertThat(recovery(destination).unsettledArrivals()).isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(
      value = "power-cut-strands-autostart-guest",
      failsWith = "the guests after the power cut")
  void anAutostartGuestRunsAgainAfterBothHostsLosePowerInItsSwitchover() throws IOException {
    copyWhole(source, destination);
    source = reboot(SOURCE);
    destination = reboot(DESTINATION);
    destination.settle(VM, 1, Ending.TURNED_BACK);
    source.settle(VM, 1, Ending.STAYED);
    autostarts(source).reviewAutostart(VM, true);
    assertThat(states(source)).as("the guests after the power cut").isNotEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void anOwnerWhoDestroysAGuestThatIsReadyCannotBootItUntilItsMoveIsSettled() throws IOException {
    copyWhole(source, destination);
    source.capability(ChangeCheck.class).orElseThrow().keepFromBooting(VM, 1);
    source = reboot(SOURCE);
    assertThatIOException()
        .isThrownBy(() -> administer(SOURCE, Libvirt::start))
        .withMessageContaining("switching over");
    destination.destroy(VM, 1);
    source.settle(VM, 1, Ending.STAYED);
    administer(SOURCE, Libvirt::start);
  }

  @Test
  @Execution(CONCURRENT)
  void aSourceThatIsKeptFromBootingTurnsBackAsItWas() throws IOException {
    String stored = xml(SOURCE, Libvirt.XML_INACTIVE);
    ChangeCheck check = source.capability(ChangeCheck.class).orElseThrow();
    copyWhole(source, destination);
    check.keepFromBooting(VM, 1);
    turnBack();
    check.keepFromBooting(VM, 1);
    assertThat(xml(SOURCE, Libvirt.XML_INACTIVE)).isEqualTo(stored);
    assertThat(definition(SOURCE)).isEqualTo("autostart");
  }

  /** On btrfs no other file's sync would make the removal of the link outlast a power cut. */
  @Test
  void aSourceSyncsItsAutostartFolderBeforeItsDestinationCanConfirm() throws IOException {
    Path syncs = root.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      copyWhole(source, destination);
      recording.dump(syncs);
    }
    assertThat(RecordingFile.readAllEvents(syncs))
        .map(event -> event.getString("path"))
        .contains(hosts.daemon(SOURCE).home.resolve("etc/libvirt/qemu/autostart").toString());
  }

  @Test
  @Execution(CONCURRENT)
  void anEditDuringTheCopyTravelsAndOneAfterTheStopIsKept() throws IOException {
    copyAndHold(source, destination);
    edit(SOURCE, "</name>", "</name><title>in the copy</title>");
    source.stopAndFinish(VM);
    destination.awaitFullState(VM);
    edit(SOURCE, "in the copy", "after the stop");
    destination.resume(VM, 1);
    land();
    assertThat(xml(DESTINATION, Libvirt.XML_INACTIVE)).contains("in the copy");
    assertThat(xml(SOURCE, Libvirt.XML_INACTIVE)).contains("after the stop");
    assertThat(definition(SOURCE)).isEqualTo("manual");
    assertThat(definition(DESTINATION)).isEqualTo("autostart");
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestMovesOnSideChannelsAfterATurnBackAndReturnsWithMultifdOffAgain() throws IOException {
    sideChannels = 3;
    copyAndHold(source, destination);
    source.cancel(VM);
    turnBack();
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    move(source, destination);
    source.settle(VM, 1, Ending.LEFT);
    destination.settle(VM, 1, Ending.ARRIVED);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
    sideChannels = 2;
    move(destination, source);
    source.settle(VM, 1, Ending.ARRIVED);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    assertThat(qemu("query-migrate-capabilities", Map.of()))
        .noneMatch(QemuOwnershipIT::isMultifdOn);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  @Execution(CONCURRENT)
  void aGuestThatItsOwnerSuspendsInTheCopyStaysSoAndKeepsItsAutostart(int sides)
      throws IOException {
    sideChannels = sides;
    Future<?> relay = copyAndHold(source, destination);
    administer(SOURCE, Libvirt::suspend);
    source.cancel(VM);
    assertThat(relay).succeedsWithin(LIMIT);
    turnBack();
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
  }

  @Test
  @Execution(CONCURRENT)
  void aNamesakeAtTheDestinationIsLeftAlone() throws IOException {
    String other = xml(SOURCE, Libvirt.XML_INACTIVE).replaceFirst("<uuid>.*</uuid>", "");
    try (Libvirt libvirt = hosts.daemon(DESTINATION).connect()) {
      Domain namesake = libvirt.define(other);
      assertThatIOException().isThrownBy(() -> shakeHands(source, destination));
      libvirt.startPaused(namesake);
    }
    assertThat(destination.owns(VM, 1)).isFalse();
    assertThatThrownBy(() -> destination.destroy(VM, 1)).isInstanceOf(ForeignCopyException.class);
    assertThatThrownBy(() -> destination.resume(VM, 1)).isInstanceOf(ForeignCopyException.class);
    destination.settle(VM, 1, Ending.TURNED_BACK);
    assertThat(states(destination)).containsExactly(Guest.State.STOPPED);
    assertThat(definition(DESTINATION)).isEqualTo("manual");
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestThatWasStartedAnewIsNoLongerTheAttempts() throws IOException {
    copyWhole(source, destination);
    for (String host : List.of(SOURCE, DESTINATION)) {
      Hypervisor hypervisor = host.equals(SOURCE) ? source : destination;
      assertThat(hypervisor.owns(VM, 1)).isTrue();
      assertThat(hypervisor.owns(VM, 2)).isFalse();
      administer(host, Libvirt::destroy);
      administer(host, Libvirt::startPaused);
      assertThatThrownBy(() -> hypervisor.destroy(VM, 1)).isInstanceOf(ForeignCopyException.class);
      assertThat(states(hypervisor)).containsExactly(Guest.State.STOPPED);
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aDefinitionThatTheDestinationAlreadyHadOutlivesAnAbort() throws IOException {
    try (Libvirt libvirt = hosts.daemon(DESTINATION).connect()) {
      String same = xml(SOURCE, Libvirt.XML_INACTIVE);
      Domain twin = libvirt.define(same.replace("</name>", "</name><title>its own</title>"));
      copyAndHold(source, destination);
      turnBack();
      assertThat(xml(DESTINATION, Libvirt.XML_INACTIVE)).contains("its own");
      new Autostart(true, false).turn(libvirt, twin, true);
    }
    assertThatIOException()
        .isThrownBy(() -> shakeHands(source, destination))
        .withMessageContaining("would autostart a second copy");
  }

  @Test
  @Execution(CONCURRENT)
  void aDefinitionThatTheDestinationWillNotTakeIsRefusedBeforeTheCopy() throws IOException {
    Handshake receiver = handshake(destination);
    String description = new String(handshake(source).describe(VM), UTF_8);
    int stored = description.indexOf("\"definition\"");
    String unknown =
        description.substring(0, stored)
            + description.substring(stored).replace("<acpi/>", "<acpi/><unheard-of/>");
    assertThatIOException()
        .isThrownBy(() -> receiver.prepare(VM, 1, unknown.getBytes(UTF_8)))
        .withMessageContainingAll("cannot store", "unheard-of");

    Path own = Files.writeString(probes.resolve("hosts-own-file"), "x".repeat(512));
    String disk = "<disk type='file'><source file='%s'/><target dev='vdb'/></disk></devices>";
    byte[] reaching = description.replace("</devices>", disk.formatted(own)).getBytes(UTF_8);
    assertThatIOException()
        .isThrownBy(() -> receiver.prepare(VM, 1, reaching))
        .withMessageContainingAll("would reach into this host", own.toString());
    assertThat(definition(DESTINATION)).isEqualTo("none");
  }

  @Test
  @Execution(CONCURRENT)
  void anOrdinaryGuestWithALongNameMoves() throws IOException {
    String name = "web-of-the-accounting-" + "データベース".repeat(5);
    String ordinary =
        """
        <disk type='file'><source file='%s'/><target dev='vda' bus='virtio'/></disk>
        <disk type='file' device='cdrom'><target dev='hdc'/></disk>
        <interface type='user'><model type='virtio'/></interface>
        <serial type='pty'/>
        <channel type='unix'><target type='virtio' name='ga'/></channel>
        <rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>
        </devices>
        """
            .formatted(Files.write(root.resolve("disk"), new byte[1 << 20]));
    bootAnother(name, "</devices>", ordinary);
    assertThat(source.guests()).extracting(Guest::obstacle).containsExactly("", "");
    Handshake sender = handshake(source);
    sender.accept(name, handshake(destination).prepare(name, 1, sender.describe(name)));
    var in = destination.startReceiving(name, 1, MEMORY_BYTES);
    ReadableByteChannel out = source.startSending(name, 1);
    source.stopAndFinish(name);
    ByteStreams.copy(out, in);
    destination.awaitFullState(name);
    destination.resume(name, 1);
    source.destroy(name, 1);
    assertThat(destination.guests()).extracting(Guest::vm).containsExactly(name);
    assertThat(source.guests()).extracting(Guest::vm).containsExactly(VM);
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestThatStaysAfterItsStopIsAnnouncedAtItsSource() throws IOException {
    String name = "networked";
    bootAnother(
        name, "</devices>", "<interface type='user'><model type='virtio'/></interface></devices>");
    Handshake sender = handshake(source);
    sender.accept(name, handshake(destination).prepare(name, 1, sender.describe(name)));
    var in = destination.startReceiving(name, 1, MEMORY_BYTES);
    ReadableByteChannel out = source.startSending(name, 1);
    source.stopAndFinish(name);
    ByteStreams.copy(out, in);
    destination.awaitFullState(name);
    Path capture = root.resolve("capture");
    administer(
        SOURCE,
        (libvirt, _) ->
            libvirt
                .monitor(libvirt.find(name).orElseThrow())
                .call("object-add", QemuOwnershipIT.capturingTo(capture)));

    source.cancel(name);
    source.resume(name, 1);

    QemuOwnershipIT.awaitAnnouncement(capture);
  }

  @Test
  @Execution(CONCURRENT)
  void checkpointsTravel() throws IOException {
    String checkpoint =
        "<domaincheckpoint><name>%s</name>%s<creationTime>1</creationTime></domaincheckpoint>";
    List<String> chain =
        List.of(
            checkpoint.formatted("monday", ""),
            checkpoint.formatted("friday", "<parent><name>monday</name></parent>"));
    administer(SOURCE, (libvirt, domain) -> new Checkpoints(libvirt).store(domain, chain));
    copyWhole(source, destination);
    destination.resume(VM, 1);
    land();
    administer(
        DESTINATION,
        (libvirt, domain) ->
            assertThat(new Checkpoints(libvirt).read(domain))
                .hasSize(2)
                .last()
                .asString()
                .contains("friday", "monday"));
  }

  /** libvirt deletes the TPM state of an arriving domain that it drops, if that is transient. */
  @Test
  @Execution(CONCURRENT)
  void evenATransientGuestIsDefinedWhileItArrives() throws IOException {
    administer(SOURCE, Libvirt::undefine);
    copyWhole(source, destination);
    administer(DESTINATION, (libvirt, domain) -> assertThat(libvirt.isStored(domain)).isTrue());
    destination.resume(VM, 1);
    land();
    administer(DESTINATION, (libvirt, domain) -> assertThat(libvirt.isStored(domain)).isFalse());
    assertThat(definition(SOURCE)).isEqualTo("none");
    assertThat(xml(DESTINATION, Libvirt.XML_INACTIVE)).doesNotContain("urn:waves:move");
  }

  @Test
  @Execution(CONCURRENT)
  void aDefinitionThatHasInheritedTheLabelOfAStandInIsKept() throws IOException {
    edit(
        SOURCE,
        "</uuid>",
        """
        </uuid><metadata><waves:mark xmlns:waves="urn:waves:move">{"attempt":9,"origin":"STAND_IN",
        "owed":{"always":false,"once":false},"digest":"","resumed":true}</waves:mark></metadata>
        """);
    copyWhole(source, destination);
    destination.resume(VM, 1);
    land();
    administer(DESTINATION, (libvirt, domain) -> assertThat(libvirt.isStored(domain)).isTrue());
  }

  @Test
  @Execution(CONCURRENT)
  void anAgentThatIsToldToEndLeavesNoDefinitionOfAnUnfinishedCopy() throws IOException {
    var _ = copyAndHold(source, destination);
    destination.capability(Leftovers.class).orElseThrow().dropUnconfirmed();
    assertThat(definition(DESTINATION)).isEqualTo("none");
    assertThatIOException().isThrownBy(() -> destination.awaitFullState(VM));
  }

  @Test
  @Execution(CONCURRENT)
  void libvirtGuestsStartsNeitherCopyOfASwitchover() throws IOException {
    copyWhole(source, destination);
    leftovers(destination).dropUnconfirmed();
    String step = stepOf("waves-libvirt-guests.conf");
    for (String host : List.of(SOURCE, DESTINATION)) {
      Path list = root.resolve("libvirt-guests");
      administer(host, (_, domain) -> Files.writeString(list, "default other " + domain.uuid()));
      OrdinaryQemus.run(
          "sh",
          "-c",
          step.replace("/etc/", hosts.daemon(host).home + "/etc/")
              .replace("/var/lib/libvirt", root.toString()));
      assertThat(list).hasContent("default other ");
    }
  }

  /** The test makes the link that libvirt makes as its host shuts down. */
  @Test
  @Execution(CONCURRENT)
  void libvirtItselfRestoresNoSourceOfASwitchover() throws IOException {
    copyWhole(source, destination);
    virsh("autostart --once");
    Path home = hosts.daemon(SOURCE).home;
    OrdinaryQemus.run(
        "sh",
        "-c",
        stepOf("waves-autostart.conf")
            .replace("/run/", root + "/")
            .replace("/etc/", home + "/etc/"));
    assertThat(home.resolve("etc/libvirt/qemu/autostart")).isEmptyDirectory();
  }

  private static String stepOf(String dropIn) throws IOException {
    return Files.readString(Path.of("packaging/libvirt", dropIn))
        .replaceFirst("(?s).* -c \"(.*)\".*", "$1");
  }

  @Test
  @Execution(CONCURRENT)
  void aCopyThatLibvirtIsSlowToFinishKeepsNoAgentOutAndIsResumedLater() throws IOException {
    copyWhole(source, destination);
    ProcessHandle qemu = process(DESTINATION, "/qemu-system-x86_64");
    Path home = hosts.daemon(DESTINATION).home;
    Path status =
        Path.of("/proc/%d/root%s/run/libvirt/qemu/run/vm-1.xml".formatted(qemu.pid(), home));
    signal("STOP", qemu);
    try {
      Future<?> resume = beside(() -> destination.resume(VM, 1));
      await().atMost(LIMIT).until(() -> Files.readString(status).contains("finish3"));
      destination.close();
      assertFails(resume);

      destination = attach(DESTINATION, () -> {});
      assertThat(states(destination)).containsExactly(Guest.State.RECEIVING);
      assertThat(destination.owns(VM, 1)).isTrue();
    } finally {
      signal("CONT", qemu);
    }
    await().atMost(LIMIT).until(() -> states(destination).equals(List.of(Guest.State.RECEIVED)));
    destination.resume(VM, 1);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  @Execution(CONCURRENT)
  void whatTheFirstReleasesAgentLeftIsTakenOver() throws IOException {
    administer(
        SOURCE, (libvirt, domain) -> new Autostart(true, false).turn(libvirt, domain, false));
    edit(
        SOURCE,
        "</name>",
        "</name><metadata><waves:autostart xmlns:waves='urn:waves:move'/></metadata>");
    source.settle(VM, 7, Ending.STAYED);
    autostarts(source).reviewAutostart(VM, true);
    assertThat(definition(SOURCE)).isEqualTo("autostart");

    destination.close();
    Files.writeString(
        hosts.daemon(DESTINATION).home.resolve("notes/vm-1.unrun"),
        "7 " + Files.readString(Path.of("/proc/sys/kernel/random/boot_id")));
    destination = attach(DESTINATION, () -> {});
    assertThat(recovery(destination).neverResumed(VM, 7)).isTrue();
  }

  @Test
  @Execution(CONCURRENT)
  void aThrottledCopyThatStandsStillIsEndedEvenIfTheDaemonIsFrozen() throws IOException {
    source.expectThrottle(VM);
    shakeHands(source, destination);
    ProcessHandle daemon = process(SOURCE, "/libvirtd");
    ReadableByteChannel out = source.startSending(VM, 1);
    signal("STOP", daemon);
    try {
      await().atMost(Duration.ofSeconds(30)).until(() -> !out.isOpen());
    } finally {
      signal("CONT", daemon);
    }
    turnBack();
    move(source, destination);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  @Execution(CONCURRENT)
  void aGuestThatIsSuspendedWhileItsStreamStandsStillStaysSo(int sides) throws IOException {
    sideChannels = sides;
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      administer(SOURCE, Libvirt::suspend);
      turnBack();
    }
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
  }

  /** A guest that has shut down to reboot is killed if the copy keeps its job for 30 s. */
  @Test
  @Execution(CONCURRENT)
  void aGuestThatQemuNoLongerRunsEndsEvenACopyThatStandsStill() throws IOException {
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      await().atMost(LIMIT).until(() -> source.progress(VM).remainingBytes() < MEMORY_BYTES);
      enterPowerState(SLEEP);
      await().atMost(LIMIT).until(() -> !runState().equals("running"));
      assertThatIOException().isThrownBy(() -> source.progress(VM));
      turnBack();
    }
    assertThat(runState()).isEqualTo("suspended");
  }

  @Test
  @Execution(CONCURRENT)
  void anAutostartThatNoLogWillSettleComesBackOnceTheGuestBelongsHere() throws IOException {
    copyWhole(source, destination);
    assertThat(autostarts(destination).owedAutostarts()).isEmpty();
    assertThat(autostarts(source).owedAutostarts()).isEqualTo(Map.of(VM, 1L));
    autostarts(source).withholdAutostart(VM, 1);
    autostarts(source).reviewAutostart(VM, false);
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
    assertThat(definition(SOURCE)).isEqualTo("manual");
    autostarts(source).reviewAutostart(VM, true);
    assertThat(definition(SOURCE)).isEqualTo("autostart");
  }

  @Test
  @Execution(CONCURRENT)
  void theDefinitionOfACopyThatNoLogWillSettleIsDropped() throws IOException {
    Leftovers leftovers = forgetAnArrival();
    assertThat(leftovers.dropUnused(VM, "")).isTrue();
    assertThat(definition(DESTINATION)).isEqualTo("none");
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    assertThat(leftovers(source).unusedDefinitions()).isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void aForgottenDefinitionThatSomebodyHasStartedStaysForGood() throws IOException {
    Leftovers leftovers = forgetAnArrival();
    administer(SOURCE, Libvirt::destroy);
    traps.release(VM);
    administer(DESTINATION, Libvirt::start);
    assertThat(leftovers.dropUnused(VM, "")).isTrue();
    administer(DESTINATION, Libvirt::destroy);
    assertThat(leftovers.dropUnused(VM, "")).isTrue();
    assertThat(definition(DESTINATION)).isEqualTo("manual");
  }

  @Test
  @Execution(CONCURRENT)
  void aLateAbortLeavesADefinitionThatWasMovedCold() throws IOException {
    copyAndHold(source, destination);
    destination.destroy(VM, 1);
    administer(SOURCE, Libvirt::destroy);
    String saved = xml(SOURCE, Libvirt.XML_INACTIVE);
    assertThat(saved).contains("urn:waves:move");
    administer(DESTINATION, (libvirt, _) -> libvirt.define(saved));
    destination.settle(VM, 1, Ending.TURNED_BACK);
    assertThat(definition(DESTINATION)).isEqualTo("manual");
    assertThat(xml(DESTINATION, Libvirt.XML_INACTIVE)).doesNotContain("urn:waves:move");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void orOneFromWhichSomebodyHasStartedTheGuest(boolean agentHears) throws IOException {
    startAtDestinationByHand(agentHears);
    if (!agentHears) {
      destination = attach(DESTINATION, () -> {});
    }
    await().atMost(LIMIT).until(() -> xml(DESTINATION, Libvirt.XML_INACTIVE).contains("FOUND"));
    administer(DESTINATION, Libvirt::destroy);
    destination.settle(VM, 1, Ending.TURNED_BACK);
    assertThat(definition(DESTINATION)).isEqualTo("manual");
  }

  @Test
  @Execution(CONCURRENT)
  void aLateSourceKeepsTheDefinitionAndVariablesOfAGuestThatWasStartedThere(@TempDir Path local)
      throws IOException {
    Path nvram = copyWithLocalNvram(local);
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    administer(DESTINATION, Libvirt::destroy);
    actAs(SOURCE, local);
    administer(SOURCE, Libvirt::destroy);
    administer(SOURCE, Libvirt::start);
    await().atMost(LIMIT).until(() -> xml(SOURCE, Libvirt.XML_INACTIVE).contains("\"started\""));
    administer(SOURCE, Libvirt::destroy);
    assertThatIOException().isThrownBy(this::forwardEdit);
    source.settle(VM, 1, Ending.LEFT);
    assertThat(definition(SOURCE)).isEqualTo("manual");
    assertThat(nvram).hasBinaryContent(variables(7));
  }

  @Test
  @Execution(CONCURRENT)
  void aLateAbortKeepsADefinitionWhoseStartNoAgentSaw() throws IOException {
    startAtDestinationByHand(false);
    administer(DESTINATION, Libvirt::destroy);
    destination = attach(DESTINATION, () -> {});
    destination.settle(VM, 1, Ending.TURNED_BACK);
    assertThat(definition(DESTINATION)).isEqualTo("none");
    SetAside kept = setAside(destination).getFirst();
    assertThat(kept.getVm()).isEqualTo(VM);
    try (Libvirt libvirt = hosts.daemon(DESTINATION).connect()) {
      libvirt.start(libvirt.define(Files.readString(Path.of(kept.getPath()))));
    }

    DiskMoves disks = destination.capability(DiskMoves.class).orElseThrow();
    DeleteDisks.Builder order = DeleteDisks.newBuilder().setVm(VM).setPath(kept.getPath());
    disks.deleteSetAside(order.build());
    assertThat(setAside(destination)).containsExactly(kept);
    disks.deleteSetAside(order.setEvenIfKept(true).build());
    assertThat(setAside(destination)).isEmpty();
  }

  @Test
  @Execution(CONCURRENT)
  void anAgentThatWatchedAWholeMoveKeepsNoDefinition() throws IOException {
    shakeHands(source, destination);
    administer(DESTINATION, Libvirt::destroy);
    destination.settle(VM, 1, Ending.TURNED_BACK);
    assertThat(definition(DESTINATION)).isEqualTo("none");
    assertThat(setAside(destination)).isEmpty();
  }

  private static List<SetAside> setAside(Hypervisor host) {
    return host.capability(DiskMoves.class).orElseThrow().folders().getSetAsideList();
  }

  private void startAtDestinationByHand(boolean agentHears) throws IOException {
    var _ = forgetAnArrival();
    administer(SOURCE, Libvirt::destroy);
    if (!agentHears) {
      destination.close();
    }
    administer(DESTINATION, Libvirt::start);
  }

  @Test
  @Execution(CONCURRENT)
  void afterARebootAForgottenDefinitionGoesOnceItsGuestRunsElsewhere() throws IOException {
    var _ = forgetAnArrival();
    destination = loseNotes(DESTINATION);
    for (String namesake : List.of("", new UUID(1, 1).toString())) {
      assertThat(leftovers(destination).dropUnused(VM, namesake)).isFalse();
    }
    assertThat(definition(DESTINATION)).isEqualTo("manual");
    assertThat(leftovers(destination).dropUnused(VM, uuid())).isTrue();
    assertThat(definition(DESTINATION)).isEqualTo("none");
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestWhoseDiskGrowsWhileItsDestinationStartsIsNotSent() throws IOException {
    var _ = bootWithImage();
    virsh(WITH_IMAGE, "blockresize vda 2M");
    assertThatIOException()
        .isThrownBy(() -> source.startSending(WITH_IMAGE, 1))
        .withMessageContaining("was changed");
  }

  /** No event tells of this command, which older daemons use for an internal snapshot. */
  @Test
  @Execution(CONCURRENT)
  void aPausedGuestThatASnapshotHasMadeUnresumableGoesBack() throws IOException {
    sendPausedWithImage();
    virsh(WITH_IMAGE, "qemu-monitor-command --hmp savevm");
    sendRest(WITH_IMAGE, 1, Side.FIRST, Side.SECOND);
    assertThatThrownBy(() -> destination.resume(WITH_IMAGE, 1))
        .isInstanceOf(ResumeRefusedException.class)
        .hasMessageContaining("a snapshot was tried");
    assertThat(recovery(destination).neverResumed(WITH_IMAGE, 1)).isTrue();
    destination.destroy(WITH_IMAGE, 1); // Finish has given it the disk's lock.
    abort(WITH_IMAGE, 1);
    virsh(WITH_IMAGE, "resume");
  }

  @Test
  @Execution(CONCURRENT)
  void aPausedGuestsMoveGivesWayToItsOwnersBackup() throws IOException {
    sendPausedWithImage();
    Path backup =
        Files.writeString(
            root.resolve("backup.xml"),
            "<domainbackup mode='pull'><server transport='unix' socket='%s/nbd'/></domainbackup>"
                .formatted(root));
    virsh(WITH_IMAGE, "backup-begin " + backup);
    await()
        .atMost(LIMIT)
        .untilAsserted(() ->
            assertThatIOException()
                .isThrownBy(() -> source.progress(WITH_IMAGE))
                .withMessageContaining("block job"));
    abort(WITH_IMAGE, 1);
    virsh(WITH_IMAGE, "backup-dumpxml");
    virsh(WITH_IMAGE, "resume");
  }

  /** Its owner may wake or resume it between the driver's look and its first command. */
  @Test
  @Execution(CONCURRENT)
  void aGuestThatRunsIsNeitherStoppedNorSentAsIdle() throws IOException {
    try (Libvirt libvirt = hosts.daemon(SOURCE).connect()) {
      var qmp = libvirt.monitor(libvirt.find(VM).orElseThrow());
      assertThatIOException()
          .isThrownBy(() -> Idle.keepFromWaking(qmp))
          .withMessageContaining("woke up");
      try (OutgoingMigration copy =
          OutgoingMigration.startIdle(qmp, root.resolve("idle"), MEMORY_BYTES)) {
        assertThatIOException()
            .isThrownBy(copy::progress)
            .withMessageContaining(OutgoingMigration.RESUMED);
      }
    }
    assertThat(runState()).isEqualTo("running");
  }

  private Leftovers forgetAnArrival() throws IOException {
    shakeHands(source, destination);
    destination.close();
    destination = attach(DESTINATION, () -> {});
    await().atMost(LIMIT).until(() -> states(destination).isEmpty());
    assertThat(leftovers(destination).unusedDefinitions()).containsExactly(VM);
    return leftovers(destination);
  }

  private static Leftovers leftovers(Hypervisor host) {
    return host.capability(Leftovers.class).orElseThrow();
  }

  /** Any later call could time out on the busy QEMU, and libvirt would then resume the guest. */
  @Test
  @Execution(CONCURRENT)
  void aDrainThatOutlastsOneWaitIsStillWaitedFor() throws IOException {
    ProcessHandle qemu = process(SOURCE, "/qemu-system-x86_64");
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      administer(SOURCE, Libvirt::suspend);
      signal("STOP", qemu);
      try {
        Thread.currentThread().interrupt();
        assertThatIOException().isThrownBy(() -> source.cancel(VM));
        assertThat(Thread.interrupted()).isTrue();
        assertThatIOException()
            .isThrownBy(() -> source.progress(VM))
            .withMessageContaining("suspended");
      } finally {
        signal("CONT", qemu);
      }
      turnBack();
    }
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
  }

  /** libvirt then waits for ever to hear that the guest has stopped, and keeps the job. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void aGuestThatRebootsNearTheEndOfItsCopyRunsAgain(boolean stored) throws IOException {
    restartWith(
        "<on_reboot>destroy", "<on_reboot>restart", "<on_poweroff>destroy", "<on_poweroff>restart");
    if (stored) {
      edit(SOURCE, "</name>", "</name><title>for its next start</title>");
    } else {
      administer(SOURCE, Libvirt::undefine);
    }
    shakeHands(source, destination);
    try (ReadableByteChannel out = source.startSending(VM, 1)) {
      var _ = beside(() -> ByteStreams.exhaust(Channels.newInputStream(out)));
      enterPowerState(POWER_OFF);
      await().atMost(LIMIT).until(() -> migrationStatus().equals("pre-switchover"));
      assertThatIOException().isThrownBy(() -> source.progress(VM));
      source.cancel(VM);
      assertThat(states(source)).containsExactly(Guest.State.RUNNING);
      source.settle(VM, 1, Ending.STAYED);
    }
    assertThat(runState()).isEqualTo("running");
    assertThat(definition(SOURCE)).isEqualTo(stored ? "autostart" : "manual");
    administer(SOURCE, (libvirt, domain) -> assertThat(libvirt.isStored(domain)).isEqualTo(stored));
    assertThat(xml(SOURCE, 0)).doesNotContain("urn:waves", "for its next start");
    assertThat(xml(SOURCE, Libvirt.XML_INACTIVE).contains("for its next start")).isEqualTo(stored);
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestThatRebootsNearTheEndOfItsCopyRunsAgainThoughItsAgentDies() throws IOException {
    rebootAsTheAgentDies(() -> {});
    await().atMost(LIMIT).ignoreExceptions().until(() -> runState().equals("running"));
  }

  /** libvirt kills the guest after 30 s, and a keeper takes about 4 to restart it. */
  @Test
  @Execution(CONCURRENT)
  @KnownBug(value = "reboot-in-throttled-copy-kills-guest", failsWith = "the rebooting guest")
  void andThoughItsKeeperDiesToo() throws IOException {
    rebootAsTheAgentDies(this::killKeeper);
    var patient = await().atMost(Duration.ofSeconds(6)).ignoreExceptions();
    assertThatCode(() -> patient.until(() -> runState().equals("running")))
        .as("the rebooting guest")
        .doesNotThrowAnyException();
  }

  private void rebootAsTheAgentDies(Runnable first) throws IOException {
    restartWith(
        "<on_reboot>destroy", "<on_reboot>restart", "<on_poweroff>destroy", "<on_poweroff>restart");
    shakeHands(source, destination);
    ReadableByteChannel out = source.startSending(VM, 1);
    first.run();
    var _ = beside(() -> ByteStreams.exhaust(Channels.newInputStream(out)));
    enterPowerState(POWER_OFF);
    await().atMost(LIMIT).until(() -> migrationStatus().equals("pre-switchover"));
    source.close();
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestThatRebootsInItsCopyRunsAgainThoughItsAgentIsFrozen() throws IOException {
    restartWith(
        "<on_reboot>destroy", "<on_reboot>restart", "<on_poweroff>destroy", "<on_poweroff>restart");
    byte[] answer = handshake(destination).prepare(VM, 1, handshake(source).describe(VM));
    source.close();
    Process agent =
        new ProcessBuilder(Watchdog.java(SendingAgent.class, List.of(uri(SOURCE).toString())))
            .start();
    try {
      try (var input = agent.getOutputStream()) {
        input.write(answer);
      }
      assertThat(agent.inputReader().lines().anyMatch("sending"::equals)).isTrue();
      signal("STOP", agent.toHandle());
      enterPowerState(POWER_OFF);
      await()
          .atMost(LIMIT)
          .ignoreExceptions()
          .until(() -> !migrationStatus().equals("active") && runState().equals("running"));
    } finally {
      agent.destroyForcibly();
    }
  }

  /** Begins a copy by the answer on its input, and reads none of it. */
  static final class SendingAgent {
    private SendingAgent() {}

    @SuppressWarnings("SystemOut")
    public static void main(String[] args) throws Exception {
      URI uri = URI.create(args[0]);
      Hypervisor host = HypervisorDriver.of(uri).attach(uri, SOURCE, () -> {});
      handshake(host).accept(VM, System.in.readAllBytes());
      var _ = host.startSending(VM, 1);
      System.out.println("sending");
      Thread.sleep(LIMIT);
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aDeputyWaitsForADaemonThatRestarts() throws Exception {
    copyWhole(source, destination);
    source.close();
    Path socket = root.resolve("late");
    Path home = hosts.daemon(SOURCE).home;
    Future<?> rescue;
    try (var dying = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      dying.bind(UnixDomainSocketAddress.of(socket));
      rescue =
          beside(
              () -> DeadAgent.leaves(LibvirtDriver.uri(socket, home, home + "/"), SOURCE, VM, 1));
      dying.accept().close();
    }
    Files.delete(socket);
    Files.createSymbolicLink(socket, LibvirtDaemon.socket(home));
    assertThat(rescue).succeedsWithin(LIMIT);
    assertThat(runState()).isEqualTo("running");
  }

  /** libvirt waits only 30 s for the job, and a large guest's drain takes longer. */
  @Test
  @Execution(CONCURRENT)
  void aGuestThatPanicsInItsCopyIsRestartedWithoutADrain() throws IOException {
    restartWith(
        "<on_reboot>destroy",
        "<on_reboot>restart",
        "<on_crash>destroy",
        "<on_crash>restart",
        "</devices>",
        "<panic model='isa'/></devices>");
    shakeHands(source, destination);
    try (ReadableByteChannel out = source.startSending(VM, 1)) {
      await().atMost(LIMIT).until(() -> source.progress(VM).remainingBytes() < MEMORY_BYTES);
      writePort("b 0x505 1");
      await().atMost(LIMIT).until(() -> !out.isOpen());
      turnBack();
    }
    await().atMost(LIMIT).until(() -> states(source).equals(List.of(Guest.State.RUNNING)));
    assertThat(runState()).isEqualTo("running");
    assertThat(migrationStatus()).as("the copy of a panicked guest").isNotEqualTo("completed");
  }

  /** The job ends though the agent does nothing, and libvirt then does as the definition says. */
  @ParameterizedTest
  @ValueSource(strings = {"destroy", "coredump-destroy"})
  @Execution(CONCURRENT)
  void anyOtherCrashActionIsCarriedOutToo(String action) throws IOException {
    restartWith(
        "<on_crash>destroy", "<on_crash>" + action, "</devices>", "<panic model='isa'/></devices>");
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      writePort("b 0x505 1");
      await().atMost(LIMIT).until(() -> source.guest(VM).isEmpty());
    }
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(value = "long-drain-outlasts-crash-action", failsWith = "the panicked guest's log")
  void aGuestThatPanicsInItsCopyNeverRunsAgain() throws IOException {
    restartWith("</devices>", "<panic model='isa'/></devices>");
    var _ = qemu("trace-event-set-state", Map.of("name", "runstate_set", "enable", true));
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      writePort("b 0x505 1");
      await().atMost(LIMIT).until(() -> source.guest(VM).isEmpty());
    }
    String log =
        Files.readString(
            hosts.daemon(SOURCE).home.resolve("cache/libvirt/qemu/log/" + VM + ".log"));
    assertThat(log.substring(log.indexOf("(guest-panicked)")))
        .as("the panicked guest's log")
        .doesNotContain("(running)");
  }

  /** Only the source's daemon would know that the guest is to be restarted. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void aGuestThatWasAskedToRebootMovesOnlyOnceItHas(boolean agentHears) throws IOException {
    restartWith("<on_reboot>destroy", "<on_reboot>restart");
    if (agentHears) {
      virsh("reboot");
      await().atMost(LIMIT).until(() -> source.guests().getFirst().obstacle().contains("reboot"));
      source.close();
    } else {
      source.close();
      virsh("reboot");
    }
    source = attach(SOURCE, () -> {});
    assertThatIOException()
        .isThrownBy(() -> shakeHands(source, destination))
        .withMessageContaining("asked to shut down or reboot");
    for (Path note : MoreFiles.listFiles(hosts.daemon(SOURCE).home.resolve("notes"))) {
      Files.setLastModifiedTime(note, FileTime.fromMillis(0));
    }
    assertThat(source.guests().getFirst().obstacle()).contains("has yet to obey");
    enterPowerState(POWER_OFF);
    await().atMost(LIMIT).until(() -> source.guests().getFirst().obstacle().isEmpty());
    await().atMost(LIMIT).until(() -> runState().equals("running"));
    move(source, destination);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "reboot",
        "reset",
        "resume",
        "autostart",
        "desc --config late",
        "desc --live late"
      })
  @Execution(CONCURRENT)
  void aGuestThatIsActedOnInItsPauseIsNotReady(String command) throws IOException {
    restartWith("<on_reboot>destroy", "<on_reboot>restart");
    copyWhole(source, destination);
    changeCheck(source).requireUnchanged(VM, 1);
    virsh(command);
    await()
        .atMost(Duration.ofSeconds(10))
        .untilAsserted(() ->
            assertThatIOException().isThrownBy(() -> changeCheck(source).requireUnchanged(VM, 1)));
    turnBack();
    assertThat(runState()).isEqualTo("running");
    assertThat(definition(SOURCE)).isEqualTo("autostart");
  }

  /** The destination would write to the image beneath it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void aSnapshotIsKeptOutOfThePause(boolean lands) throws IOException {
    var _ = bootWithImage();
    WritableByteChannel in = destination.startReceiving(WITH_IMAGE, 1, MEMORY_BYTES);
    ReadableByteChannel out = source.startSending(WITH_IMAGE, 1);
    source.stopAndFinish(WITH_IMAGE);
    ByteStreams.copy(out, in);
    destination.awaitFullState(WITH_IMAGE);
    String snapshot = "snapshot-create-as --disk-only --no-metadata";
    assertThatIOException()
        .isThrownBy(() -> virsh(WITH_IMAGE, snapshot))
        .withMessageContaining("is busy");
    changeCheck(source).requireUnchanged(WITH_IMAGE, 1);
    if (lands) {
      destination.resume(WITH_IMAGE, 1);
      assertThat(destination.guest(WITH_IMAGE).orElseThrow().state())
          .isEqualTo(Guest.State.RUNNING);
    } else {
      source.resume(WITH_IMAGE, 1);
      assertThat(nodesOfImage()).noneMatch(node -> node.startsWith("waves"));
      virsh(WITH_IMAGE, snapshot);
    }
  }

  /** libvirt lets a stop by a disk error lead to a final copy, which such a bitmap fails. */
  @Test
  @Execution(CONCURRENT)
  void aGuestWithAStoredBitmapAndAnotherImageIsListedAndNotSent() throws IOException {
    var disks = new StringBuilder();
    for (String name : List.of("vda", "vdb")) {
      Programs.run(List.of("qemu-img", "create", "-fqcow2", root + "/" + name, "1M"));
      disks.append(
          "<disk type='file'><driver type='qcow2'/><source file='%s/%s'/><target dev='%s'/></disk>"
              .formatted(root, name, name));
    }
    bootAnother(WITH_IMAGE, "</devices>", disks + "</devices>");
    assertThat(source.guests()).extracting(Guest::obstacle).containsExactly("", "");
    virsh(WITH_IMAGE, "checkpoint-create-as --name monday");
    assertThatIOException()
        .isThrownBy(() -> handshake(source).describe(WITH_IMAGE))
        .withMessageContaining("stores a bitmap");
    assertThat(source.guests().getFirst().obstacle()).contains("stores a bitmap");
    virsh(WITH_IMAGE, "checkpoint-delete --checkpointname monday");
    assertThat(source.guests()).extracting(Guest::obstacle).containsExactly("", "");
  }

  /** libvirt's clean-up after a copy leaves a sleeping guest so. */
  @Test
  @Execution(CONCURRENT)
  void aSleepingGuestThatLibvirtCallsRunningMovesAsleep() throws IOException {
    hasIdleGuest = true;
    shakeHands(source, destination);
    try (ReadableByteChannel out = source.startSending(VM, 1)) {
      var _ = beside(() -> ByteStreams.exhaust(Channels.newInputStream(out)));
      enterPowerState(SLEEP);
      await().atMost(LIMIT).until(() -> runState().equals("finish-migrate"));
      turnBack();
    }
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    assertThat(source.guests().getFirst().obstacle()).isEmpty();
    move(source, destination);
    assertThat(runState(Side.SECOND)).isEqualTo("suspended");
  }

  /** Its next start would put that memory on the disks as they are by then. */
  @Test
  @Execution(CONCURRENT)
  void aDestinationThatHasASavedImageOfTheGuestRefusesIt() throws IOException {
    Path saved = hosts.daemon(DESTINATION).home.resolve("etc/libvirt/qemu/save/" + VM + ".save");
    try (Libvirt libvirt = hosts.daemon(DESTINATION).connect()) {
      var _ = libvirt.define(xml(SOURCE, Libvirt.XML_INACTIVE));
    }
    Files.createFile(saved);
    destination = restartLibvirt(DESTINATION);
    assertThatIOException()
        .isThrownBy(() -> shakeHands(source, destination))
        .withMessageContaining("managedsave-remove");
  }

  @Test
  @Execution(CONCURRENT)
  void aDefinitionThatIsLeftAtTheSourceNeverAutostarts() throws IOException {
    copyWhole(source, destination);
    edit(SOURCE, "</name>", "</name><title>after the stop</title>");
    administer(SOURCE, (libvirt, domain) -> new Autostart(true, true).turn(libvirt, domain, true));
    destination.resume(VM, 1);
    land();
    assertThat(definition(SOURCE)).isEqualTo("manual");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void anEditAfterTheStopTravels(boolean keepsLabel) throws IOException {
    String own = xml(SOURCE, Libvirt.XML_INACTIVE);
    copyWhole(source, destination);
    String edited =
        (keepsLabel ? xml(SOURCE, Libvirt.XML_INACTIVE) : own)
            .replace("</name>", "</name><title>after the stop</title>");
    administer(
        SOURCE,
        (libvirt, domain) ->
            new Autostart(false, true).turn(libvirt, libvirt.define(edited), true));
    destination.resume(VM, 1);
    source.destroy(VM, 1);
    forwardEdit();
    land();
    assertThat(xml(DESTINATION, Libvirt.XML_INACTIVE))
        .as("the destination's definition")
        .contains("after the stop")
        .doesNotContain("urn:waves");
    administer(
        DESTINATION,
        (libvirt, domain) ->
            assertThat(Autostart.of(libvirt, domain)).isEqualTo(new Autostart(true, true)));
    assertThat(definition(SOURCE)).isEqualTo("none");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Execution(CONCURRENT)
  void aLateEditThatTheDestinationMustRefuseStaysAtTheSource(boolean editedThere)
      throws IOException {
    copyWhole(source, destination);
    destination.resume(VM, 1);
    source.destroy(VM, 1);
    edit(SOURCE, "</name>", "</name><title>after the stop</title>");
    if (editedThere) {
      edit(DESTINATION, "</name>", "</name><title>its own</title>");
    } else {
      edit(
          SOURCE,
          "</devices>",
          "<filesystem><source dir='%s'/><target dir='t'/></filesystem></devices>"
              .formatted(probes));
    }
    assertThatIOException()
        .isThrownBy(this::forwardEdit)
        .withMessageContaining(editedThere ? "here too" : "reach into this host");
    land();
    assertThat(xml(DESTINATION, Libvirt.XML_INACTIVE)).doesNotContain("after the stop");
    assertThat(xml(SOURCE, Libvirt.XML_INACTIVE)).contains("after the stop");
    assertThat(Path.of(setAside(source).getFirst().getPath())).content().contains("after the stop");
  }

  private void forwardEdit() throws IOException {
    lateEdits(source).forwardEdit(VM, 1, edit -> lateEdits(destination).takeEdit(VM, 1, edit));
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestThatIsSuspendedInItsCopyStaysSoThoughItsDaemonDies() throws IOException {
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      administer(SOURCE, Libvirt::suspend);
      source = restartLibvirt(SOURCE);
      await().atMost(LIMIT).ignoreExceptions().untilAsserted(this::turnBack);
    }
    assertThat(states(source)).as("the suspended guest").containsExactly(Guest.State.PAUSED);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 2", "true, 2"})
  void aGuestThatIsSuspendedInItsCopyStaysSoThoughItsAgentDies(boolean throttled, int sides)
      throws IOException {
    sideChannels = sides;
    if (throttled) {
      source.expectThrottle(VM);
    }
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      administer(SOURCE, Libvirt::suspend);
      source.close();
      source = attach(SOURCE, () -> {});
      await().atMost(LIMIT).ignoreExceptions().untilAsserted(this::turnBack);
    }
    assertThat(states(source)).as("the suspended guest").containsExactly(Guest.State.STOPPED);
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(value = "libvirt-resumes-suspended-guest", failsWith = "the suspended guest")
  void aGuestThatIsSuspendedInItsCopyStaysSoThoughItsKeeperDiesWithItsAgent() throws IOException {
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      administer(SOURCE, Libvirt::suspend);
      killKeeper();
      source.close();
      source = attach(SOURCE, () -> {});
      await().atMost(LIMIT).ignoreExceptions().untilAsserted(this::turnBack);
    }
    assertThat(states(source)).as("the suspended guest").containsExactly(Guest.State.STOPPED);
  }

  @Test
  @Execution(CONCURRENT)
  @KnownBug(value = "late-edit-stays-at-source", failsWith = "the destination's autostart")
  void autostartThatIsTurnedOffInThePauseStaysOff() throws IOException {
    copyWhole(source, destination);
    virsh("autostart --disable");
    destination.resume(VM, 1);
    source.destroy(VM, 1);
    forwardEdit();
    land();
    assertThat(definition(DESTINATION)).as("the destination's autostart").isEqualTo("manual");
  }

  /** A slow one would lengthen the pause by all of its time. */
  @Test
  @Execution(CONCURRENT)
  @KnownBug(value = "held-command-runs-inside-the-pause", failsWith = "the call that was held back")
  void aCallThatLibvirtHoldsBackInTheCopyDoesNotRunInThePause() throws IOException {
    copyAndHold(source, destination);
    Future<?> held =
        beside(() ->
            administer(
                SOURCE,
                (libvirt, domain) -> new Autostart(true, false).turn(libvirt, domain, false)));
    source.stopAndFinish(VM);
    assertThat(held).as("the call that was held back").failsWithin(LIMIT);
  }

  /** Finish takes the disks, and succeeds even if QEMU has dropped one. */
  @Test
  @Execution(CONCURRENT)
  void aDestinationThatDropsADiskInFinishNeverRunsTheGuest() throws IOException {
    Path image = bootWithImage();
    WritableByteChannel in = destination.startReceiving(WITH_IMAGE, 1, MEMORY_BYTES);
    ReadableByteChannel out = source.startSending(WITH_IMAGE, 1);
    source.stopAndFinish(WITH_IMAGE);
    ByteStreams.copy(out, in);
    destination.awaitFullState(WITH_IMAGE);
    QemuHazardsIT.flip(image);
    assertRefusesForItsDisk(destination);
    QemuHazardsIT.flip(image);
    assertRefusesForItsDisk(destination);
    assertThat(recovery(destination).neverResumed(WITH_IMAGE, 1)).isTrue();
    destination.destroy(WITH_IMAGE, 1);
    source.resume(WITH_IMAGE, 1);
    assertThat(source.guest(WITH_IMAGE).orElseThrow().state()).isEqualTo(Guest.State.RUNNING);
  }

  /** libvirt resumes the guest of a broken copy by itself. */
  @Test
  @Execution(CONCURRENT)
  void aSourceThatLibvirtHasResumedWithoutItsDiskIsStoppedUntilItHasItBack() throws IOException {
    Path image = bootWithImage();
    List<String> nodes = nodesOfImage();
    source.expectThrottle(WITH_IMAGE);
    ReadableByteChannel out = source.startSending(WITH_IMAGE, 1);
    source.stopAndFinish(WITH_IMAGE);
    Channels.newInputStream(out).readNBytes(4 << 20);
    QemuHazardsIT.readUntilReleased(out, image);
    QemuHazardsIT.flip(image);
    killWatchdog();
    assertWaitsForStorage(() -> source.resume(WITH_IMAGE, 1));
    QemuHazardsIT.flip(image);
    source.resume(WITH_IMAGE, 1);
    assertRunsWithItsImage(nodes, image);
  }

  @Test
  @Execution(CONCURRENT)
  void aDroppedImageUnderAFilterIsGivenBack() throws IOException {
    Path image = bootWithImage("copy_on_read='on'");
    List<String> nodes = nodesOfImage();
    ReadableByteChannel out = source.startSending(WITH_IMAGE, 1);
    source.stopAndFinish(WITH_IMAGE);
    ByteStreams.exhaust(Channels.newInputStream(out));
    QemuHazardsIT.flip(image);
    assertThatIOException().isThrownBy(() -> qemu(WITH_IMAGE, "cont", Map.of()));
    assertWaitsForStorage(() -> source.resume(WITH_IMAGE, 1));
    QemuHazardsIT.flip(image);
    source.resume(WITH_IMAGE, 1);
    assertRunsWithItsImage(nodes, image);
  }

  /** The agent never stopped it, so it is asked only to settle. */
  @Test
  @Execution(CONCURRENT)
  void aGuestThatStoppedByItselfDoesNotRunOnWithoutItsDisk() throws IOException {
    Path image = bootWithImage();
    List<String> nodes = nodesOfImage();
    source.expectThrottle(WITH_IMAGE);
    ReadableByteChannel out = source.startSending(WITH_IMAGE, 1);
    var _ = qemu(WITH_IMAGE, "stop", Map.of());
    QemuHazardsIT.readUntilReleased(out, image);
    QemuHazardsIT.flip(image);
    killWatchdog();
    await()
        .atMost(LIMIT)
        .until(() -> source.guest(WITH_IMAGE).orElseThrow().state() == Guest.State.RUNNING);
    source.cancel(WITH_IMAGE);
    assertWaitsForStorage(() -> source.settle(WITH_IMAGE, 1, Ending.STAYED));
    QemuHazardsIT.flip(image);
    source.settle(WITH_IMAGE, 1, Ending.STAYED);
    assertRunsWithItsImage(nodes, image);
  }

  private void killKeeper() {
    ProcessHandle keeper =
        await()
            .atMost(LIMIT)
            .until(
                () ->
                    ProcessHandle.current()
                        .children()
                        .filter(child ->
                            QemuProcess.commandLine(child.pid())
                                .matches(
                                    "(?s)bash.*waves-stream-keeper.*"
                                        + Pattern.quote(root + "/")
                                        + ".*"))
                        .findAny(),
                Optional::isPresent)
            .orElseThrow();
    keeper.destroyForcibly();
  }

  private void killWatchdog() {
    ProcessHandle.current()
        .descendants()
        .filter(child -> child.info().commandLine().orElse("").contains("socket=" + root + "/"))
        .forEach(ProcessHandle::destroyForcibly);
  }

  private void assertWaitsForStorage(ThrowingCallable order) throws IOException {
    assertThatThrownBy(order)
        .isInstanceOf(ResumeRefusedException.class)
        .hasMessageContaining("once the storage is back");
    assertThat(source.guest(WITH_IMAGE).orElseThrow().state()).isEqualTo(Guest.State.STOPPED);
  }

  /** libvirt knows a disk's nodes by their names. */
  private void assertRunsWithItsImage(List<String> nodes, Path image) throws IOException {
    assertThat(source.guest(WITH_IMAGE).orElseThrow().state()).isEqualTo(Guest.State.RUNNING);
    assertThat(nodesOfImage()).containsExactlyInAnyOrderElementsOf(nodes);
    String write = "qemu-io -d virtio-disk0/virtio-backend \"write -P 7 0 4k\"";
    var _ = qemu(WITH_IMAGE, "human-monitor-command", Map.of("command-line", write));
    var _ = qemu(WITH_IMAGE, "stop", Map.of()); // That flushes it.
    Programs.run(List.of("qemu-io", "-rU", "-cread -P 7 0 4k", image.toString()));
  }

  private List<String> nodesOfImage() throws IOException {
    return QemuHazardsIT.givenNames(qemu(WITH_IMAGE, "query-named-block-nodes", Map.of()));
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestIsNoticedOnlyOnceItHasStarted() throws IOException {
    for (int boot = 0; boot < 3; boot++) {
      administer(SOURCE, Libvirt::destroy);
      Future<?> started = beside(() -> administer(SOURCE, Libvirt::start));
      assertThat(monitoring(source).awaitGuestsOtherThan(Set.of())).containsExactly(VM);
      assertThat(source.guest(VM).orElseThrow().state()).isEqualTo(Guest.State.RUNNING);
      assertThat(started).succeedsWithin(LIMIT);
    }
  }

  @Test
  void noticesAGuestThatArrivesOnlyOnceItRuns() throws Exception {
    copyAndHold(source, destination);
    assertThat(monitoring(destination).awaitGuestsOtherThan(Set.of("other"))).isEmpty();
    source.stopAndFinish(VM);
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    assertThat(monitoring(destination).awaitGuestsOtherThan(Set.of())).containsExactly(VM);
  }

  @Test
  void aTransientSourceThatDiesAfterTheLandingGivesItsImageBack() throws IOException {
    Path image = bootWithImage();
    ReadableByteChannel out = source.startSending(WITH_IMAGE, 1);
    source.stopAndFinish(WITH_IMAGE);
    ByteStreams.copy(out, destination.startReceiving(WITH_IMAGE, 1, MEMORY_BYTES));
    destination.awaitFullState(WITH_IMAGE);
    destination.resume(WITH_IMAGE, 1);
    try (Libvirt libvirt = hosts.daemon(SOURCE).connect()) {
      Domain old = libvirt.find(WITH_IMAGE).orElseThrow();
      if (libvirt.isStored(old)) {
        libvirt.undefine(old);
      }
      libvirt.destroy(old);
    }
    source.settle(WITH_IMAGE, 1, Ending.LEFT);
    assertThat(helpersLog()).as("the files that were given back").contains(image.toString());
  }

  private String helpersLog() throws IOException {
    try (var logs =
        Files.find(
            hosts.daemon(SOURCE).home,
            5,
            (file, _) -> file.endsWith("waves-ownership-helper.log"))) {
      return logs.findAny().orElse(null) instanceof Path log ? Files.readString(log) : "";
    }
  }

  /** These daemons change no owners, so the image stays closed until the test opens it. */
  @Test
  void aSourceThatIsLockedOutOfItsImageHasLibvirtTakeItAgain() throws IOException {
    Path image = bootWithImage();
    ReadableByteChannel out = source.startSending(WITH_IMAGE, 1);
    source.stopAndFinish(WITH_IMAGE);
    ByteStreams.exhaust(Channels.newInputStream(out));
    Files.setAttribute(image, "unix:mode", 0400);
    assertThatIOException()
        .isThrownBy(() -> source.resume(WITH_IMAGE, 1))
        .withMessageContaining("Permission denied");
    assertThat(helpersLog()).contains(image.toString(), "-incoming");
    Files.setAttribute(image, "unix:mode", 0600);
    source.resume(WITH_IMAGE, 1);
    assertThat(source.guests()).extracting(Guest::state).containsOnly(Guest.State.RUNNING);
  }

  /** Its destination is prepared too. */
  private Path bootWithImage() throws IOException {
    return bootWithImage("");
  }

  private Path bootWithImage(String options) throws IOException {
    Path image = bootOnChain(options);
    Handshake sender = handshake(source);
    Handshake receiver = handshake(destination);
    sender.accept(WITH_IMAGE, receiver.prepare(WITH_IMAGE, 1, sender.describe(WITH_IMAGE)));
    return image;
  }

  /** Leaves a paused guest with a disk where it waits for the order to make its final copy. */
  private void sendPausedWithImage() throws IOException {
    hasIdleGuest = true;
    var _ = bootOnChain("");
    virsh(WITH_IMAGE, "suspend");
    sendMemory(WITH_IMAGE, 1, Side.FIRST, Side.SECOND);
    try (Libvirt libvirt = hosts.daemon(SOURCE).connect()) {
      var qmp = libvirt.monitor(libvirt.find(WITH_IMAGE).orElseThrow());
      await().atMost(LIMIT).until(() -> RunState.of(qmp).equals("finish-migrate"));
    }
  }

  private Path bootOnChain(String options) throws IOException {
    Path image = root.resolve("image");
    Programs.run(List.of("qemu-img", "create", "-fqcow2", root + "/base", "1M"));
    Programs.run(List.of("qemu-img", "create", "-fqcow2", "-Fqcow2", "-bbase", image.toString()));
    String disk =
        """
        <disk type='file'><driver type='qcow2' %s/><source file='%s'/>
        <target dev='vda'/></disk>
        """;
    bootAnother(WITH_IMAGE, "</devices>", disk.formatted(options, image) + "</devices>");
    return image;
  }

  private static void assertRefusesForItsDisk(Hypervisor host) {
    assertThatThrownBy(() -> host.resume(WITH_IMAGE, 1))
        .isInstanceOf(ResumeRefusedException.class)
        .hasMessageContaining("dropped a disk");
  }

  @Test
  @Execution(CONCURRENT)
  void aHungQemuIsListedAsOutOfReachAndHoldsUpNoOther() throws Exception {
    ProcessHandle qemu = process(SOURCE, "/qemu-system-x86_64");
    bootAnother("other", "", "");
    signal("STOP", qemu);
    try {
      var _ = beside(this::runState);
      Thread.sleep(Duration.ofSeconds(12));
      assertThat(source.guests())
          .extracting(Guest::state, Guest::obstacle)
          .containsExactlyInAnyOrder(
              tuple(Guest.State.RUNNING, ""),
              tuple(Guest.State.UNDRIVEN, "its QEMU does not answer"));
    } finally {
      signal("CONT", qemu);
    }
    await().atMost(LIMIT).until(() -> !states(source).contains(Guest.State.UNDRIVEN));
  }

  /** Turns on the chipset's sleep register, and writes to it. */
  @Override
  public String idleGuest(Idle idle) throws IOException {
    hasIdleGuest = true;
    if (idle == Idle.PAUSED) {
      pauseAsOwner(Side.FIRST);
    } else {
      enterPowerState(SLEEP);
      await().atMost(LIMIT).until(() -> runState().equals("suspended"));
    }
    return VM;
  }

  @Override
  public Hypervisor agent(Side side) {
    return side == Side.FIRST ? source : destination;
  }

  @Override
  public void replaceFirstAgent() throws IOException {
    source.close();
    source = attach(SOURCE, () -> {});
  }

  @Override
  public String runState(Side side) throws IOException {
    try (Libvirt libvirt = hosts.daemon(host(side)).connect()) {
      return RunState.of(libvirt.monitor(libvirt.find(VM).orElseThrow()));
    }
  }

  @Override
  public void resumeAsOwner(Side side) throws IOException {
    administer(host(side), Libvirt::resume);
  }

  @Override
  public void pauseAsOwner(Side side) throws IOException {
    administer(host(side), Libvirt::suspend);
  }

  private static String host(Side side) {
    return side == Side.FIRST ? SOURCE : DESTINATION;
  }

  private void enterPowerState(String value) throws IOException {
    String writes = "w 0xcf8 0x80000b40,w 0xcfc 0x601,w 0xcf8 0x80000b80,b 0xcfc 1,h 0x604 ";
    for (String write : Splitter.on(',').split(writes + value)) {
      writePort(write);
    }
  }

  private void virsh(String command) throws IOException {
    virsh(VM, command);
  }

  private void virsh(String vm, String command) throws IOException {
    String uri = "qemu+unix:///session?socket=" + LibvirtDaemon.socket(hosts.daemon(SOURCE).home);
    Programs.run(List.of("virsh", "-c", uri, command.replaceFirst("^\\S+", "$0 --domain " + vm)));
  }

  private void writePort(String write) throws IOException {
    var _ = qemu("human-monitor-command", Map.of("command-line", "o /" + write));
  }

  private String migrationStatus() throws IOException {
    return qemu("query-migrate", Map.of()).path("status").asText();
  }

  /** Boots the guest again, with each part of its definition replaced by the string after it. */
  private void restartWith(String... edits) throws IOException {
    for (int i = 0; i < edits.length; i += 2) {
      edit(SOURCE, edits[i], edits[i + 1]);
    }
    administer(SOURCE, Libvirt::destroy);
    administer(SOURCE, Libvirt::start);
  }

  private JsonNode qemu(String command, Map<String, ?> arguments) throws IOException {
    return qemu(VM, command, arguments);
  }

  private JsonNode qemu(String vm, String command, Map<String, ?> arguments) throws IOException {
    try (Libvirt libvirt = hosts.daemon(SOURCE).connect()) {
      return libvirt.monitor(libvirt.find(vm).orElseThrow()).call(command, arguments);
    }
  }

  private String runState() throws IOException {
    return qemu("query-status", Map.of()).path("status").asText();
  }

  private void bootAnother(String vm, String part, String replacement) throws IOException {
    String xml =
        new DomainXml(vm, MEMORY_BYTES, root.resolve("witness")).bare(root.resolve("guest-0"));
    assertThat(hosts.boot(SOURCE, xml.replace(part, replacement)).join()).isTrue();
  }

  private Hypervisor restartLibvirt(String host) throws IOException {
    hosts.daemon(host).kill();
    await().untilTrue(host.equals(SOURCE) ? sourceLost : destinationLost);
    traps.release(VM);
    hosts.daemon(host).start();
    hosts.daemon(host).connect().close();
    return attach(host, () -> {});
  }

  private String definition(String host) throws IOException {
    try (Libvirt libvirt = hosts.daemon(host).connect()) {
      Domain domain = libvirt.find(VM).orElse(null);
      return domain == null ? "none" : flags(Autostart.of(libvirt, domain));
    }
  }

  private static String flags(Autostart autostart) {
    return autostart.always() ? "autostart" : autostart.once() ? "once" : "manual";
  }

  private ProcessHandle process(String host, String program) {
    return hosts
        .daemon(host)
        .processes(info -> info.command().orElse("").endsWith(program))
        .getFirst();
  }

  private static void signal(String name, ProcessHandle process) throws IOException {
    Programs.run(List.of("sh", "-c", "kill -%s %d".formatted(name, process.pid())));
  }

  /** What the agents do once the log says that the guest has landed. */
  private void land() throws IOException {
    source.destroy(VM, 1);
    source.settle(VM, 1, Ending.LEFT);
    destination.settle(VM, 1, Ending.ARRIVED);
  }

  /** What they do after an abort or a revert. */
  private void turnBack() throws IOException {
    source.cancel(VM);
    source.resume(VM, 1);
    source.settle(VM, 1, Ending.STAYED);
    destination.destroy(VM, 1);
    destination.settle(VM, 1, Ending.TURNED_BACK);
  }

  /** Leaves a host as a boot would, before any autostart: with no guest, and no notes. */
  private Hypervisor reboot(String host) throws IOException {
    administer(host, Libvirt::destroy);
    return loseNotes(host);
  }

  private Hypervisor loseNotes(String host) throws IOException {
    (host.equals(SOURCE) ? source : destination).close();
    MoreFiles.deleteDirectoryContents(hosts.daemon(host).home.resolve("notes"));
    return attach(host, () -> {});
  }

  /** What another client of the daemon does. */
  private interface Administration {
    void apply(Libvirt libvirt, Domain domain) throws IOException;
  }

  private void administer(String host, Administration step) throws IOException {
    try (Libvirt libvirt = hosts.daemon(host).connect()) {
      step.apply(libvirt, libvirt.find(VM).orElseThrow());
    }
  }

  private void edit(String host, String part, String replacement) throws IOException {
    String edited = xml(host, Libvirt.XML_INACTIVE).replace(part, replacement);
    administer(host, (libvirt, _) -> assertThat(libvirt.define(edited).name()).isEqualTo(VM));
  }

  private String xml(String host, int flags) throws IOException {
    try (Libvirt libvirt = hosts.daemon(host).connect()) {
      return libvirt.xml(libvirt.find(VM).orElseThrow(), flags);
    }
  }

  private String migrationSettings() throws IOException {
    try (Libvirt libvirt = hosts.daemon(SOURCE).connect()) {
      var monitor = libvirt.monitor(libvirt.find(VM).orElseThrow());
      return monitor.call("query-migrate-parameters").toPrettyString()
          + monitor.call("query-migrate-capabilities").toPrettyString();
    }
  }

  private <T extends Event> List<T> of(Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
