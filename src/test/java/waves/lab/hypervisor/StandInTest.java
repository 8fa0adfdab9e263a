package waves.lab.hypervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;
import static waves.agent.hypervisor.Capable.monitoring;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.compression.CompressionStage;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.HypervisorContract;
import waves.agent.hypervisor.ReplaceableCodecs;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceWriter;
import waves.world.Defects;
import waves.world.GuestLoad;
import waves.world.GuestMemory;
import waves.world.Steps;

class StandInTest extends HypervisorContract {
  private static final long MEMORY_BYTES = 256L << 20;
  private static final double SCALE = 100;

  @TempDir Path folder;
  private final List<Event> evidence = new CopyOnWriteArrayList<>();
  private final List<String> told = new CopyOnWriteArrayList<>();

  @SuppressWarnings("NullAway.Init") // Set by startHosts.
  private Console console;

  @Override
  protected void startHosts() throws IOException {
    Consumer<List<String>> tell = words -> told.add(ConsoleLine.of(words));
    var standIn =
        new StandIn(
            folder.resolve("socket"),
            List.of(SOURCE, DESTINATION),
            SCALE,
            evidence::add,
            new Traps(tell));
    console = new Console(standIn, tell);
    console.obey("create vm-1 host-a " + MEMORY_BYTES + " 1e8 3e7 1");
    beside(standIn::serve);
  }

  @Override
  protected void stopHosts() throws IOException {
    console.standIn().close();
  }

  @Override
  protected URI uri(String host) {
    return StandInDriver.uri(folder.resolve("socket"));
  }

  @Override
  protected long memoryBytes() {
    return MEMORY_BYTES;
  }

  @Test
  void eachDefectFailsTheStepThatItWouldOnARealHost() throws Exception {
    give(Defects.Kind.NO_START, DESTINATION);
    assertThatIOException()
        .isThrownBy(() -> destination.startReceiving(VM, 1, memoryBytes()))
        .withMessage(Defects.Kind.NO_START.words);

    give(Defects.Kind.UNMIGRATABLE, VM);
    assertThat(source.guests().getFirst().obstacle()).isEqualTo(Defects.Kind.UNMIGRATABLE.words);
    assertThatIOException().isThrownBy(() -> source.startSending(VM, 1));

    give(Defects.Kind.MISMATCHED, VM);
    assertThatIOException()
        .isThrownBy(() -> copyWhole(source, destination))
        .withMessageContaining(Defects.Kind.MISMATCHED.words);
  }

  @Test
  void aHostThatCannotResumeSaysThatTheGuestHasNotRun() throws Exception {
    give(Defects.Kind.NO_RESUME, DESTINATION);
    copyWhole(source, destination);
    assertThatIOException()
        .isThrownBy(() -> destination.resume(VM, 1))
        .isInstanceOf(ResumeRefusedException.class);
    assertThat(states(destination)).containsExactly(Guest.State.RECEIVED);
  }

  private void give(Defects.Kind defect, String target) {
    console
        .standIn()
        .workloads
        .setDefects(new Defects(Map.of(new Defects.Defect(defect, target), 1e6)));
  }

  @Test
  void recordsThatTheDestinationStartsFromTheSourcesLastState() throws IOException {
    move(source, destination);
    Event.Running boot = events(Event.Running.class).getFirst();
    Event.Stopped stop = events(Event.Stopped.class).getFirst();
    Event.Running resume = events(Event.Running.class).getLast();
    assertThat(destination.turnedAt(VM).orElseThrow().toEpochMilli() / 1e3)
        .isCloseTo(resume.atS(), within(0.002));
    assertThat(stop.state()).isNotEqualTo(boot.state()).isEqualTo(resume.state());
    assertThat(List.of(boot.run(), stop.run(), resume.run())).containsExactly(0L, 0L, 1L);
    assertThat(events(Event.Sent.class).getFirst().bytes()).isGreaterThan(MEMORY_BYTES);
  }

  @Test
  void remainingIsWhatTheFinalCopySends() throws IOException {
    try (ReadableByteChannel stream = source.startSending(VM, 1)) {
      assertThat(stream.read(ByteBuffer.allocate(100_000))).isEqualTo(100_000);
      assertThat(source.progress(VM).sentBytes()).isEqualTo(10_000_000);
      source.stopAndFinish(VM);
      long remaining = source.progress(VM).remainingBytes();
      int pageBytes = Channels.newInputStream(stream).readAllBytes().length - Paging.END_BYTES;
      assertThat(remaining).isEqualTo(Math.round(pageBytes * SCALE));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0.44", "1, 0.93", "16, 0.1", "128, 0.2", "128, 0.44", "128, 0.93", "1024, 0.3"})
  void aStreamCompressesAsItsMemoryShouldAtAnyScale(int scale, double packed) throws IOException {
    var stage = new CompressionStage(scale);
    var stream = ByteBuffer.allocate(2 * stage.sampleBytes());
    new StandInPreCopy(Paging.of(4L << 30, scale), 0, 0, 0).fill(stream, packed, 0);
    assertThat(stage.sample(stream.array(), new ModelledCodecs(() -> 1e12)).packed())
        .isCloseTo(packed, withinPercentage(2));
  }

  @Test
  void aSampleCompressesAsTheGuestDoesNowAndNoFaster() throws IOException {
    var later = new Steps.Change<>(1000, new GuestMemory(0.8, 100e6));
    Workloads workloads = console.standIn().workloads;
    workloads.setMemories(Map.of(VM, new Steps<>(new GuestMemory(0.4, 200e6), List.of(later))));
    assertThat(sample().packed()).isCloseTo(0.4, withinPercentage(3));
    workloads.beginNight(EvidenceWriter.nowS() - 2000);
    assertThat(sample().packed()).isCloseTo(0.8, withinPercentage(3));
    assertThat(sample().coreBytesPerS()).isLessThanOrEqualTo(100e6);
  }

  private CompressionStage.Sample sample() throws IOException {
    var stage = new CompressionStage((int) SCALE);
    return stage.sample(
        monitoring(source).samplePages(VM, stage.sampleBytes()).filled().toByteArray(),
        ReplaceableCodecs.of(source, VM));
  }

  @Test
  void aBrokenStreamEndsTheThrottleAndNoStopFollows() throws IOException {
    try (ReadableByteChannel _ = source.startSending(VM, 1)) {
      source.throttle(VM, 100);
      assertThat(monitoring(source).sampleDirtyBytes(VM, 0.02)).isZero();
    }
    await().until(() -> events(Event.Throttled.class).getLast().throttle() == 0);
    assertThatIOException().isThrownBy(() -> source.stopAndFinish(VM));
    assertThat(monitoring(source).sampleDirtyBytes(VM, 0.02)).isPositive();
  }

  @Test
  void aThrottleRestsWhileItsAgentIsSilent() throws IOException {
    try (ReadableByteChannel _ = source.startSending(VM, 1)) {
      source.throttle(VM, 50);
      await().until(() -> events(Event.Throttled.class).getLast().throttle() == 0);
      var _ = source.progress(VM);
      assertThat(events(Event.Throttled.class))
          .extracting(Event.Throttled::throttle)
          .startsWith(0.5, 0.0, 0.5);
    }
  }

  @Test
  void refusesAStreamThatWasChanged() throws IOException {
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    byte[] stream = Channels.newInputStream(out).readAllBytes();
    stream[20] ^= 1;
    destination.startReceiving(VM, 1, MEMORY_BYTES).write(ByteBuffer.wrap(stream));
    assertThatIOException()
        .isThrownBy(() -> destination.awaitFullState(VM))
        .withMessageContaining("damaged");
  }

  @Test
  void aHostDiesAfterConfirmingAndComesBackEmpty() throws IOException {
    console.obey("trap confirmed");
    copyWhole(source, destination);
    Future<?> resume = beside(() -> destination.resume(VM, 1));
    await().until(() -> told.contains("trapped confirmed vm-1 host-b"));
    console.obey("die host-b 1000");
    assertFails(resume);
    await().untilTrue(destinationLost);
    assertThatIOException().isThrownBy(() -> attach(DESTINATION, () -> {}));
    console.obey("die host-b 0");
    destination = attach(DESTINATION, () -> {});
    assertThat(destination.guests()).isEmpty();
    assertThat(events(Event.Crashed.class)).hasSize(1);
    assertThat(events(Event.Running.class)).hasSize(1);
  }

  @Test
  void aResumeThatWasHeldDoesNotOutliveItsAgent() throws IOException {
    console.obey("trap resume");
    copyWhole(source, destination);
    Future<?> resume = beside(() -> destination.resume(VM, 1));
    await().until(() -> told.contains("trapped resume vm-1 host-b"));
    destination = attach(DESTINATION, () -> {});
    console.obey("go vm-1");
    assertFails(resume);
    assertThat(states(destination)).containsExactly(Guest.State.RECEIVED);
  }

  @Test
  void obeysTheLab() throws IOException {
    copyAndHold(source, destination);
    console.obey("busy");
    assertThat(told).containsExactly("busy-sources host-a", "busy-destinations host-b");
    console.obey("shutdown vm-1");
    assertThat(source.guests()).isEmpty();
    console.obey("delete vm-1");
    assertThat(destination.guests()).isEmpty();
    console.obey("die nowhere 1");
    assertThat(told.getLast()).startsWith("refused ").contains("nowhere");
  }

  @Test
  void writesFollowTheLoadOfTheNight() {
    var workloads = new Workloads();
    var idle = new GuestLoad(0, 0);
    var busy = new GuestLoad(1e8, 100_000_000);
    workloads.set(VM, 1, new Steps<>(idle, List.of(new Steps.Change<>(1000, busy))));
    Map<GuestLoad, Double> seconds = new HashMap<>();
    workloads.over(VM, 0, 3000, seconds::put);
    assertThat(seconds).containsOnlyKeys(idle);
    workloads.beginNight(EvidenceWriter.nowS() + 500);
    workloads.over(VM, 0, 3000, seconds::put);
    assertThat(seconds.get(busy)).isCloseTo(1500, withinPercentage(5));
  }

  @Test
  void writesFallUniformlyOnTheHotSet() {
    Paging paging = Paging.of(4L << 30, SCALE);
    var written = new BitSet();
    new Writer(VM, paging, new Workloads(), written::set)
        .write(new GuestLoad(1e9, 2_000_000_000), 2);
    assertThat(written.cardinality() * paging.pageBytes())
        .isCloseTo(2e9 * (1 - Math.exp(-1)), withinPercentage(3));
  }

  @Test
  void aTailFallsOnEveryPageThatIsNotHot() {
    Paging paging = Paging.of(4L << 30, SCALE);
    var hot = new BitSet();
    var tail = new BitSet();
    new Writer(VM, paging, new Workloads(), hot::set).write(new GuestLoad(1e9, 1_300_000_000), 100);
    var writer = new Writer(VM, paging, new Workloads(), tail::set);
    writer.write(new GuestLoad(0, 1_300_000_000, 1e9), 3);
    assertThat(tail.cardinality() * paging.pageBytes())
        .isCloseTo(2.995e9 * (1 - Math.exp(-1)), withinPercentage(3));
    writer.write(new GuestLoad(0, 1_300_000_000, 1e9), 100);
    assertThat(tail.intersects(hot)).isFalse();
    assertThat(tail.cardinality() + hot.cardinality()).isEqualTo(paging.pages());
  }

  private <E extends Event> List<E> events(Class<E> kind) {
    return evidence.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
