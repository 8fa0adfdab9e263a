package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Handshake;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorContract;
import waves.agent.libvirt.Domain;
import waves.agent.libvirt.Libvirt;
import waves.audit.evidence.Event;
import waves.lab.hypervisor.Traps;
import waves.world.GuestLoad;

/** The contract on real libvirt daemons, and what is particular to them. */
@EnabledIf(value = "installed", disabledReason = "needs libvirt, QEMU 10 and binutils")
final class LibvirtDriverIT extends HypervisorContract {
  private static final long MEMORY_BYTES = 32 << 20;
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @TempDir static Path probes;
  @TempDir Path root;
  private final List<Event> events = new CopyOnWriteArrayList<>();
  private final BlockingQueue<List<String>> trapped = new LinkedBlockingQueue<>();
  private final Traps traps = new Traps(trapped::add);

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
  protected boolean keepsReceivedCopies() {
    return false;
  }

  @Test
  @Execution(CONCURRENT)
  void theDefinitionMovesWithTheGuestAndNeverAutostartsInTwoPlaces() throws IOException {
    QemuDriverIT.assertSamplesPages(source);
    copyWhole(source, destination);
    assertThat(definition(SOURCE)).isEqualTo("manual");
    destination.resume(VM);
    assertThat(definition(DESTINATION)).isEqualTo("autostart");
    source.destroy(VM);
    assertThat(definition(SOURCE)).isEqualTo("none");
    await().atMost(LIMIT).until(() -> of(Event.Running.class).size() == 2);
    assertThat(of(Event.Running.class)).allMatch(run -> run.state() == 0);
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
    source.cancel(VM);
    destination.destroy(VM);
    assertThat(migrationSettings()).isEqualTo(before);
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
    Future<?> resume = beside(() -> destination.resume(VM));
    trapped.take();
    destination = restartLibvirt(DESTINATION);
    assertFails(resume);
    assertThat(destinationLost).isTrue();
    assertThat(destination.guests()).isEmpty();
    assertThat(destination.neverResumed(VM, 1)).isTrue();

    source.cancel(VM);
    source.resume(VM);
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    await().atMost(LIMIT).until(() -> of(Event.Running.class).size() == 2);
    assertThat(of(Event.Running.class)).allMatch(e -> e.host().equals(SOURCE) && e.state() == 0);
  }

  @Test
  @Execution(CONCURRENT)
  void aFinishedCopyOutlivesItsDaemonAndItsSourceIsDroppedWithNoJob() throws Exception {
    traps.arm(Traps.Step.RESUME);
    copyWhole(source, destination);
    Future<?> resume = beside(() -> destination.resume(VM));
    trapped.take();
    traps.arm(Traps.Step.RESUME);
    traps.release(VM);
    trapped.take();
    destination = restartLibvirt(DESTINATION);
    assertFails(resume);
    assertThat(destination.neverResumed(VM, 1)).isFalse();
    source = restartLibvirt(SOURCE);
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);

    destination.resume(VM);
    source.destroy(VM);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
    assertThat(definition(DESTINATION)).isEqualTo("autostart");
    assertThat(definition(SOURCE)).isEqualTo("none");
  }

  @Test
  @Execution(CONCURRENT)
  void aGuestWhoseDaemonDiesInItsFinalCopyRunsOnAtItsSource() throws IOException {
    shakeHands(source, destination);
    try (var _ = source.startSending(VM, 1)) {
      source.stopAndFinish(VM);
      source = restartLibvirt(SOURCE);
    }
    source.cancel(VM);
    source.resume(VM);
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    destination.destroy(VM);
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
    destination.resume(VM);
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

  @Test
  @Execution(CONCURRENT)
  void aGuestThatWasChangedSinceItsDescriptionIsNotSent() throws IOException {
    Handshake sender = source.handshake().orElseThrow();
    byte[] earlier = new String(sender.describe(VM), UTF_8).replace("<acpi/>", "").getBytes(UTF_8);
    sender.accept(VM, destination.handshake().orElseThrow().prepare(VM, 1, earlier));
    assertThatIOException()
        .isThrownBy(() -> source.startSending(VM, 1))
        .withMessageContaining("was changed");
    source.cancel(VM);
    assertThat(definition(SOURCE)).isEqualTo("autostart");
    assertThat(source.guests().getFirst().obstacle()).isEmpty();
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
      assertThat(source.addresses("with-local-disk")).containsExactly("52:54:00:00:00:0a");
    } finally {
      Files.delete(disk);
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aDestinationSaysWhatItLacksOfACpu() throws IOException {
    bootAnother("like-host", "<features>", "<cpu mode='maximum'/><features>");
    var byCpu = source.guestsByCpu();
    assertThat(byCpu.values()).containsExactlyInAnyOrder(List.of(VM), List.of("like-host"));
    for (String cpu : byCpu.keySet()) {
      assertThat(destination.cpuObjection(cpu)).isEmpty();
      assertThat(destination.cpuObjection(needingAvx512(cpu)).orElseThrow()).contains("avx512f");
    }
    String description = new String(source.handshake().orElseThrow().describe(VM), UTF_8);
    byte[] greedy = needingAvx512(description).getBytes(UTF_8);
    assertThatIOException()
        .isThrownBy(() -> destination.handshake().orElseThrow().prepare(VM, 1, greedy))
        .withMessageContainingAll("cannot give vm-1 its CPU", "avx512f");
  }

  /** Emulation has no AVX-512. */
  private static String needingAvx512(String text) {
    return text.replace("</cpu>", "<feature policy='require' name='avx512f'/></cpu>");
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
      return domain == null ? "none" : libvirt.autostarts(domain) ? "autostart" : "manual";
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
