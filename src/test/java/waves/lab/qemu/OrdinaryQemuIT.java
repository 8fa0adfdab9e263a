package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static waves.agent.hypervisor.Capable.monitoring;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.bare.QemuDriver;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.HostParts;
import waves.agent.qemu.EmulatedGuests;

/** Guests and hosts of the kinds that a site has. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
final class OrdinaryQemuIT extends OrdinaryQemus {
  @Test
  void aPluggedDimmIsCountedApartAndKeepsAnEmulatedGuestFromMoving() throws IOException {
    boot(
        """
        [machine]
        type = "pc"
        [memory]
        size = "64M"
        slots = "2"
        maxmem = "1G"
        [object "extra"]
        qom-type = "memory-backend-ram"
        size = "128M"
        [device "dimm"]
        driver = "pc-dimm"
        memdev = "extra"
        """,
        64 * MIB);
    Guest guest = source.guests().getFirst();
    assertThat(guest.withObstacle(""))
        .isEqualTo(new Guest(VM, Guest.State.RUNNING, 192 * MIB, 128 * MIB, 1, ""));
    assertThat(guest.obstacle()).contains("needs KVM");

    assertThatIOException()
        .isThrownBy(() -> copy(guest.memoryBytes() - guest.pluggedBytes()))
        .withMessageContaining("needs KVM");
    assertThat(source.guests()).containsExactly(guest);
  }

  @Test
  void anEmulatedGuestIsRefusedUnlessThatIsWaived() throws IOException {
    boot(PLAIN, 64 * MIB);
    var careful = new QemuDriver(EmulatedGuests.REFUSED);
    source.close();
    source = careful.attach(uri("a"), "a", () -> {});
    assertThat(source.guests().getFirst().obstacle())
        .contains("--allow-emulation", "WAVES_ALLOW_EMULATION=1");
    assertThatIOException()
        .isThrownBy(() -> copy(64 * MIB))
        .withMessageContaining("--allow-emulation");

    source.close();
    source = careful.allowingEmulation().attach(uri("a"), "a", () -> {});
    assertThat(source.guests().getFirst().obstacle()).isEmpty();
  }

  @Test
  void aGuestIsKnownByItsProcessWhicheverAgentAsks() throws Exception {
    Process qemu = boot(PLAIN, 64 * MIB);
    long first = processHash();
    source.close();
    source = reattach("a");
    assertThat(processHash()).isEqualTo(first);

    qemu.destroyForcibly().waitFor();
    await().until(() -> states(source).isEmpty());
    boot(PLAIN, 64 * MIB);
    assertThat(processHash()).isNotEqualTo(first);
  }

  private long processHash() throws IOException {
    return source.capability(HostParts.class).orElseThrow().usedBy(VM).getProcessHash();
  }

  @Test
  void aListingGivesWhatQemuKnowsAgainstAMove() throws IOException {
    boot(PLAIN, 64 * MIB);
    String disk = root.resolve("disk.vdi").toString();
    Files.createFile(Path.of(disk));
    monitor("blockdev-add", Map.of("driver", "file", "node-name", "f", "filename", disk));
    var options = Map.of("driver", "vdi", "file", "f", "size", MIB);
    monitor("blockdev-create", Map.of("job-id", "j", "options", options));
    await()
        .ignoreExceptions()
        .untilAsserted(
            () -> monitor("blockdev-add", Map.of("driver", "vdi", "node-name", "d", "file", "f")));
    assertThat(source.guests().getFirst().obstacle())
        .contains("The vdi format used by node 'd' does not support live migration");

    monitor("blockdev-del", Map.of("node-name", "d"));
    assertThat(source.guests().getFirst().obstacle()).isEmpty();
    monitor("stop", Map.of());
    monitor("system_reset", Map.of());
    await()
        .untilAsserted(() ->
            assertThat(source.guests().getFirst().obstacle())
                .endsWith("has not run since its start or reset"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "-name web | web",
        "-name guest=web,,1,debug-threads=on | web,1",
        "-chardev socket,id=waves-qmp,path=ROOT/web.qmp,server=on,wait=off | web",
        "-serial null | QEMU process PID"
      })
  void aQemuWithoutTheAgentsMonitorsIsListed(String options, String name) throws IOException {
    Files.writeString(root.resolve("a.cfg"), PLAIN);
    List<String> command = new ArrayList<>(List.of(root + "/a.start", VM, "" + 64 * MIB));
    command.addAll(List.of(options.replace("ROOT", root.toString()).split(" ")));
    Process qemu = new ProcessBuilder(command).start();
    try {
      await().until(() -> !source.guests().isEmpty());
      Guest guest = source.guests().getFirst();
      assertThat(guest.vm()).isEqualTo(name.replace("PID", "" + qemu.pid()));
      assertThat(guest.state()).isEqualTo(Guest.State.UNDRIVEN);
      assertThat(guest.obstacle()).contains(qemu.pid() + " has no monitor for the agent");
      assertThat(destination.guests()).isEmpty();
    } finally {
      qemu.destroyForcibly().onExit().join();
    }
    assertThat(source.guests()).isEmpty();
  }

  @Test
  void aQemuWhoseSocketsWereDeletedIsStillListed() throws IOException {
    boot(PLAIN, 64 * MIB);
    for (String socket : List.of("web.qmp", "web.fence")) {
      Files.move(root.resolve("a").resolve(socket), root.resolve(socket));
    }
    assertThat(source.guests()).extracting(Guest::vm).containsExactly(VM);
    for (String socket : List.of("web.qmp", "web.fence")) {
      Files.move(root.resolve(socket), root.resolve("a").resolve(socket));
    }
  }

  @Test
  void aQemuWithItsMonitorsInAConfigurationFileIsListedOnce() throws IOException {
    var config = new StringBuilder(PLAIN);
    for (String kind : List.of("qmp", "fence")) {
      config.append(
          """
          [chardev "waves-KIND"]
          backend = "socket"
          path = "ROOT/a/web.KIND"
          server = "on"
          wait = "off"
          [mon]
          chardev = "waves-KIND"
          mode = "control"
          """
              .replace("KIND", kind)
              .replace("ROOT", root.toString()));
    }
    Files.writeString(root.resolve("a.cfg"), config);
    new ProcessBuilder(root + "/a.start", VM, "" + 64 * MIB).start();
    await().ignoreExceptions().until(() -> source.guest(VM).isPresent());
    assertThat(source.guests()).extracting(Guest::vm).containsExactly(VM);
  }

  @Test
  void givesTheAddressOfEachNetworkCard() throws IOException {
    boot(
        """
        [machine]
        type = "pc"
        [device]
        driver = "e1000"
        mac = "52:54:00:00:00:0A"
        [device]
        driver = "virtio-net-pci"
        mac = "52:54:00:00:00:0b"
        """,
        64 * MIB);
    assertThat(monitoring(source).addresses(VM))
        .containsExactly("52:54:00:00:00:0a", "52:54:00:00:00:0b");
  }

  @Test
  void aGuestIsListedWithItsUuid() throws IOException {
    String uuid = "0b5e1c52-7c0d-4a52-9d6e-000000000001";
    Files.writeString(root.resolve("a.late"), "-uuid " + uuid);
    boot(PLAIN, 64 * MIB);
    assertThat(source.guests()).extracting(Guest::uuid).containsExactly(uuid);
  }

  @Test
  void aDestinationThatLacksADeviceSaysWhich() throws IOException {
    boot(PLAIN, 64 * MIB);
    Files.writeString(root.resolve("b.cfg"), PLAIN.replace("\"on\"", "\"off\""));
    assertThatIOException().isThrownBy(() -> copy(64 * MIB)).withMessageContaining("'serial'");
    source.resume(VM, 1);
    assertThat(source.guests().getFirst().state()).isEqualTo(Guest.State.RUNNING);
  }

  /** Its untouched memory is sent as 9 bytes a page, and at this rate would take hours if full. */
  @Test
  void aLargeGuestsSlowCopyIsNotTakenForAStalledOne() throws Exception {
    boot(PLAIN, 8192 * MIB);
    source.expectThrottle(VM);
    var buffer = ByteBuffer.allocate(8192);
    try (ReadableByteChannel out = source.startSending(VM, 1)) {
      for (int i = 0; i < 700; i++) {
        assertThat(out.read(buffer.clear())).isPositive();
        Thread.sleep(10);
      }
      assertThat(source.progress(VM).round()).isEqualTo(1);
    }
  }

  @Test
  void aDestinationMayTakeLongerToAnswerThanARunningGuestMay() throws Exception {
    Files.writeString(root.resolve("b.cfg"), PLAIN);
    // QEMU opens its monitors first, and answers on them once this pipe has a reader.
    Path pipe = root.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Files.writeString(root.resolve("b.late"), "-chardev file,id=late,path=" + pipe);
    var started =
        CompletableFuture.supplyAsync(() -> {
          try {
            return destination.startReceiving(VM, 1, 64 * MIB);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    await().until(() -> Files.exists(root.resolve("b/web.fence")));
    assertThat(destination.guests().getFirst().state()).isEqualTo(Guest.State.RECEIVING);
    Thread.sleep(Duration.ofSeconds(11));
    try (var _ = Files.newInputStream(pipe)) {
      assertThat(started.join().isOpen()).isTrue();
    }
  }
}
