package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static waves.agent.hypervisor.Capable.handshake;
import static waves.agent.hypervisor.Capable.recovery;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.bare.QemuDriver;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.SideChannels;
import waves.agent.qemu.Multifd;
import waves.agent.qemu.QemuFolder;
import waves.agent.qemu.QemuProcess;

/** An attempt touches only its own QEMU, and a listing accounts for every one. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
final class QemuOwnershipIT extends OrdinaryQemus {
  @Test
  void aGuestThatWasBootedAgainIsNotTheAttempts() throws IOException {
    Process first = boot(PLAIN, 64 * MIB);
    copy(64 * MIB);
    assertThat(source.owns(VM, 1)).isTrue();
    assertThat(source.owns(VM, 2)).isFalse();
    first.destroyForcibly().onExit().join();
    bootOn("a", source, 64 * MIB);
    monitor("stop", Map.of());

    source = reattach("a");
    assertThat(source.owns(VM, 1)).isFalse();
    assertThatThrownBy(() -> source.destroy(VM, 1)).isInstanceOf(ForeignCopyException.class);
    assertThatThrownBy(() -> source.resume(VM, 1)).isInstanceOf(ForeignCopyException.class);
    assertThat(runState("a")).isEqualTo("paused");
  }

  @Test
  void aRunningCopyIsNotDestroyedButCanBePaused() throws IOException {
    boot(PLAIN, 64 * MIB);
    copy(64 * MIB);
    monitor("cont", Map.of());
    assertThatThrownBy(() -> source.destroy(VM, 1)).isInstanceOf(ForeignCopyException.class);
    source.pause(VM, 1);
    assertThat(runState("a")).isEqualTo("paused");
    source.resume(VM, 1);
    assertThat(runState("a")).isEqualTo("running");
  }

  @Test
  void aGuestThatStaysAfterItsStopIsAnnouncedAtItsSource(@TempDir Path folder) throws IOException {
    String network =
        """
        [netdev "hostnet0"]
          type = "hubport"
          hubid = "0"
        [device "nic"]
          driver = "virtio-net-device"
          netdev = "hostnet0"
        """;
    boot(PLAIN + network, 64 * MIB);
    copy(64 * MIB);
    Path capture = folder.resolve("capture");
    monitor("object-add", capturingTo(capture));

    source.resume(VM, 1);

    awaitAnnouncement(capture);
  }

  static Map<String, String> capturingTo(Path file) {
    return Map.of(
        "qom-type", "filter-dump", "id", "capture", "netdev", "hostnet0", "file", file.toString());
  }

  static void awaitAnnouncement(Path capture) {
    String reverseArp = "803500010800";
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> HexFormat.of().formatHex(Files.readAllBytes(capture)).contains(reverseArp));
  }

  @Test
  void aNewAgentUndoesOnlyTheAttemptsStop() throws IOException {
    boot(PLAIN, 64 * MIB);
    source.startSending(VM, 1).close();
    source.close();
    monitor("stop", Map.of());
    source = reattach("a");
    source.resume(VM, 1);
    assertThat(runState("a")).isEqualTo("paused");

    monitor("cont", Map.of());
    copy(64 * MIB);
    source = reattach("a");
    source.resume(VM, 1);
    assertThat(runState("a")).isEqualTo("running");
  }

  @Test
  void aGuestThatItsOwnerResumesAndPausesWhileNoAgentListensStaysPaused() throws IOException {
    boot(PLAIN, 64 * MIB);
    copy(64 * MIB);
    await().until(() -> runState("a").equals("postmigrate"));
    source.close();
    monitor("cont", Map.of());
    monitor("stop", Map.of());
    source = reattach("a");
    source.resume(VM, 1);
    assertThat(runState("a")).isEqualTo("paused");
  }

  @Test
  void anArrivedGuestThatItsOwnerPausesStaysPaused() throws IOException {
    boot(PLAIN, 64 * MIB);
    copy(64 * MIB);
    assertThat(recovery(destination).neverResumed(VM, 1)).isTrue();
    destination.resume(VM, 1);
    monitor("b", "stop", Map.of());
    destination = reattach("b");
    destination.resume(VM, 1);
    assertThat(runState("b")).isEqualTo("paused");
    assertThat(recovery(destination).neverResumed(VM, 1)).isFalse();
  }

  @Test
  void aGuestThatWasMigratedByHandSinceItsStopIsNotResumed() throws IOException {
    boot(PLAIN, 64 * MIB);
    copy(64 * MIB);
    source.close();
    monitor("cont", Map.of());
    setCapabilities(false, "switchover-ack", "return-path", "pause-before-switchover");
    monitor("migrate", Map.of("uri", "file:" + root.resolve("by-hand")));
    await().until(() -> runState("a").equals("postmigrate"));

    source = reattach("a");
    assertThatThrownBy(() -> source.resume(VM, 1)).isInstanceOf(ForeignCopyException.class);
    assertThat(runState("a")).isEqualTo("postmigrate");
  }

  @Test
  void aNewAgentLeavesAMigrationByHandAlone() throws IOException {
    boot(PLAIN, 1024 * MIB);
    monitor("migrate-set-parameters", Map.of("max-bandwidth", 1000));
    monitor("migrate", Map.of("uri", "file:" + root.resolve("by-hand")));
    source = reattach("a");
    source.cancel(VM);
    assertThat(migration().path("status").asText()).isIn("setup", "active");
  }

  @Test
  void copiesThatAnEarlierReleaseLeftAreKnownByTheirMigration() throws IOException {
    boot(PLAIN, 64 * MIB);
    copy(64 * MIB);
    for (String host : List.of("a", "b")) {
      monitor(host, "object-del", Map.of("id", "waves-attempt"));
    }
    source = reattach("a");
    destination = reattach("b");
    assertThat(recovery(destination).neverResumed(VM, 1)).isFalse();
    destination.resume(VM, 1);
    source.destroy(VM, 1);
    assertThat(states(source)).isEmpty();
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  void anAbortedAttemptPutsTheMigrationSettingsBack() throws IOException {
    boot(PLAIN, 64 * MIB);
    setCapabilities(true, "xbzrle");
    JsonNode parameters = monitor("query-migrate-parameters", Map.of());
    JsonNode capabilities = monitor("query-migrate-capabilities", Map.of());
    source.startSending(VM, 1).close();
    source = reattach("a");
    source.settle(VM, 1, Ending.STAYED);
    assertThat(monitor("query-migrate-parameters", Map.of())).isEqualTo(parameters);
    assertThat(monitor("query-migrate-capabilities", Map.of())).isEqualTo(capabilities);
  }

  /** QEMU would refuse a snapshot, and a migration by hand to an ordinary destination. */
  @Test
  void aGuestThatArrivedOnSeveralChannelsIsNotLeftWithMultifdOn() throws IOException {
    boot(PLAIN, 64 * MIB);
    moveOnTwoChannels();
    assertThat(monitor("b", "query-migrate-capabilities", Map.of()))
        .noneMatch(QemuOwnershipIT::isMultifdOn);
  }

  @Test
  void anEmptyPageKeepsNothingOfItsDestinationsMemoryFileOnSeveralChannels() throws IOException {
    var old = new byte[64 * (int) MIB];
    Arrays.fill(old, (byte) 1);
    Path file = Files.write(root.resolve("b.ram"), old);
    for (String host : List.of("a", "b")) {
      Files.writeString(
          root.resolve(host + ".late"),
          "-object memory-backend-file,id=ram,size=64M,share=on,mem-path=%s/%s.ram -machine memory-backend=ram"
              .formatted(root, host));
    }
    boot(PLAIN, 64 * MIB);
    moveOnTwoChannels();
    assertThat(Files.readAllBytes(file)[32 * (int) MIB]).isZero();
  }

  private void moveOnTwoChannels() throws IOException {
    var offer = handshake(source).describe(VM, 1);
    handshake(source).accept(VM, handshake(destination).prepare(VM, 1, offer));
    WritableByteChannel in = destination.startReceiving(VM, 1, 64 * MIB);
    ReadableByteChannel out = source.startSending(VM, 1);
    Thread.ofPlatform()
        .start(
            new FutureTask<>(() ->
                ByteStreams.copy(
                    SideChannels.ofSending(out).getFirst(),
                    SideChannels.ofReceiving(in).getFirst())));
    source.stopAndFinish(VM);
    ByteStreams.copy(out, in);
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    destination.settle(VM, 1, Ending.ARRIVED);
  }

  static boolean isMultifdOn(JsonNode capability) {
    return capability.path("capability").asText().equals(Multifd.CAPABILITY)
        && capability.path("state").asBoolean();
  }

  @Test
  void anArrivedGuestWhoseSocketsWereDeletedIsStillThere() throws IOException {
    boot(PLAIN, 64 * MIB);
    copy(64 * MIB);
    destination.resume(VM, 1);
    Files.delete(root.resolve("b/web.qmp"));
    Files.delete(root.resolve("b/web.fence"));
    assertThat(destination.guests()).extracting(Guest::vm).containsExactly(VM);

    destination = reattach("b");
    assertThat(states(destination)).containsExactly(Guest.State.UNDRIVEN);
    assertThat(destination.guest(VM)).isPresent();
  }

  @Test
  void aGuestInAFolderThatAnAgentOnceUsedIsListed() throws IOException {
    boot(PLAIN, 64 * MIB);
    source.close();
    Path folder = Files.createDirectory(root.resolve("new"));
    URI uri = QemuDriver.uri(folder, root.resolve("a.start"), root + "/a");
    source = new QemuDriver().attach(uri, "a", () -> {});
    assertThat(states(source)).containsExactly(Guest.State.UNDRIVEN);
  }

  @Test
  void aSecondQemuOfOneNameIsListedToo() throws IOException {
    Process first = boot(PLAIN, 64 * MIB);
    source.close();
    Files.delete(root.resolve("a/web.qmp"));
    Files.delete(root.resolve("a/web.fence"));
    source = reattach("a");
    launch("a", VM, 64 * MIB);
    await()
        .untilAsserted(() ->
            assertThat(source.guests())
                .extracting(Guest::vm)
                .containsExactly(VM, "QEMU process " + first.pid()));
  }

  @Test
  void theQemuOfAStartProgramThatOutlivesItsAgentIsWaitedForAndEnded() throws Exception {
    Files.writeString(root.resolve("b.cfg"), PLAIN);
    Path start = root.resolve("b.start");
    String wait =
        "cd '%s'; : >begun; until [ -e go ]; do sleep 0.05; [ -e begun ] || exit; done"
            .formatted(root);
    String service = Files.readString(start).replace("shift 2", "shift 2; { " + wait) + "} &\n";
    Files.writeString(start, service);
    Hypervisor dying = destination;
    Thread.startVirtualThread(
        () -> assertThatIOException().isThrownBy(() -> dying.startReceiving(VM, 1, 64 * MIB)));
    await().until(() -> Files.exists(root.resolve("begun")));
    destination = reattach("b");

    assertThat(states(destination)).containsExactly(Guest.State.RECEIVING);
    assertThat(destination.owns(VM, 1)).isTrue();
    assertThatIOException().isThrownBy(() -> destination.startReceiving(VM, 2, 64 * MIB));
    Files.createFile(root.resolve("go"));
    await().until(() -> Files.exists(root.resolve("b/web.fence")));
    await().ignoreExceptions().untilAsserted(() -> destination.destroy(VM, 1));
    await().until(() -> QemuProcess.all(root + "/b").isEmpty());
    assertThat(destination.guests()).isEmpty();
  }

  /** An agent of an earlier release left no file, and had yet to tell this QEMU anything. */
  @Test
  void anEmptyQemuThatNobodyHasNotedIsDroppedUnlessItHasSinceBeenPutToUse() throws IOException {
    Files.writeString(root.resolve("b.cfg"), PLAIN);
    Files.writeString(root.resolve("b.late"), "-S -incoming defer");
    launch("b", VM, 64 * MIB);
    await().ignoreExceptions().until(() -> runState("b").equals("inmigrate"));
    assertThat(destination.owns(VM, 1)).isTrue();
    destination.destroy(VM, 1);
    assertThat(destination.guests()).isEmpty();

    launch("b", VM, 64 * MIB);
    await().ignoreExceptions().until(() -> destination.owns(VM, 2));
    monitor("b", "migrate-incoming", Map.of("uri", "unix:" + root.resolve("by-hand")));
    assertThat(destination.owns(VM, 2)).isFalse();
    assertThatThrownBy(() -> destination.destroy(VM, 2)).isInstanceOf(ForeignCopyException.class);
  }

  @Test
  void aQemuThatEndsAsItStartsIsNotWaitedFor() throws IOException {
    Files.writeString(root.resolve("b.cfg"), PLAIN);
    Files.writeString(root.resolve("b.late"), "-device no-such-device");
    assertThatIOException().isThrownBy(() -> destination.startReceiving(VM, 1, 64 * MIB));
    assertThat(destination.guest(VM)).isEmpty();
  }

  @Test
  void aHungQemuHoldsUpNoOther() throws IOException {
    boot(PLAIN, 64 * MIB);
    Process hung = launch("a", "hung", 64 * MIB);
    await().until(() -> states(source).equals(List.of(Guest.State.RUNNING, Guest.State.RUNNING)));
    source.close();
    run("kill", "-STOP", "" + hung.pid());
    source = reattach("a");
    assertThat(states(source)).containsExactly(Guest.State.UNDRIVEN, Guest.State.RUNNING);
    run("kill", "-CONT", "" + hung.pid());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> states(source).equals(List.of(Guest.State.RUNNING, Guest.State.RUNNING)));
  }

  @Test
  void aClientThatHoldsTheSecondMonitorDoesNotKeepAnAgentOut() throws IOException {
    boot(PLAIN, 64 * MIB);
    source.close();
    try (var _ = SocketChannel.open(UnixDomainSocketAddress.of(root.resolve("a/web.fence")))) {
      source = reattach("a");
      assertThat(source.guest(VM).orElseThrow().state()).isEqualTo(Guest.State.RUNNING);
    }
  }

  @ParameterizedTest
  @CsvSource({"web 1,web%201", "a~b,a~b", "büro,b%c3%bcro"})
  void aSocketsNameMayBeEncodedInAnyWay(String vm, String spelt) throws IOException {
    Files.writeString(root.resolve("a.cfg"), PLAIN);
    List<String> command = new ArrayList<>(List.of(root + "/a.start", "x", "" + 64 * MIB));
    for (String option : new QemuFolder(root.resolve("a")).monitorOptions("NAME")) {
      command.add(option.replace("NAME", spelt));
    }
    new ProcessBuilder(command).start();
    await().until(() -> states(source).equals(List.of(Guest.State.RUNNING)));
    assertThat(source.guests()).extracting(Guest::vm).containsExactly(vm);
  }

  private void setCapabilities(boolean on, String... names) throws IOException {
    var each = Stream.of(names).map(name -> Map.of("capability", name, "state", on)).toList();
    monitor("migrate-set-capabilities", Map.of("capabilities", each));
  }
}
