package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static waves.lab.qemu.ScriptedLeader.until;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.DeleteDisks;
import waves.control.proto.DiskCopy;
import waves.control.proto.IndexDisks;
import waves.control.proto.Order;
import waves.control.proto.Outcome;
import waves.control.proto.Progress;
import waves.control.proto.SetAside;
import waves.control.proto.Step;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport;
import waves.control.proto.TransferReport.Stage;
import waves.site.Json;

/**
 * Disks move between two real agents and real QEMUs, under either driver. A guest's writes are made
 * through its device by QEMU's monitor, and to a reference image too.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(240)
abstract class DiskMovesContract {
  static final int MIB = 1 << 20;
  static final long MEMORY_BYTES = 16 * MIB;
  static final double FAST = 200 * MIB;
  private static final double SLOW = 2 * MIB;
  private static final int DATA_MIB = 25;

  /** A guest's disks, in order. Each image is named after its format. */
  static final List<String> FORMATS = List.of("qcow2", "raw");

  Path folder;
  ScriptedLeader leader;
  String vm = "";
  private long lastId;
  private int pattern;
  Transfer transfer = Transfer.getDefaultInstance();

  /** Makes a host, and returns its URI without the options that all drivers share. */
  abstract String makeHost(String host) throws IOException;

  abstract void boot(String host) throws IOException;

  /** Gives the guest's QEMU a command, by another way than the agent's. */
  abstract JsonNode call(String host, String command, Map<String, ?> arguments) throws IOException;

  String human(String host, String line) throws IOException {
    return call(host, "human-monitor-command", Map.of("command-line", line)).asText();
  }

  abstract void kill(String host) throws IOException;

  abstract void endHosts() throws IOException;

  @BeforeAll
  void startAgents() throws IOException {
    folder = Files.createTempDirectory("dm");
    leader = new ScriptedLeader(Files.createDirectory(folder.resolve("ca")));
    for (String host : List.of("a", "b")) {
      Path store = Files.createDirectories(folder.resolve(host + "/store"));
      Path disks = Files.createDirectories(folder.resolve(host + "/disks"));
      String options =
          "&disks=%s&store=store-%s:%s&only=%s/"
              .formatted(disks, host, store, folder.resolve(host));
      leader.start(host, URI.create("recorded:" + makeHost(host) + options + "#" + folder));
    }
  }

  @AfterAll
  void endAgents() throws IOException {
    leader.close();
    endHosts();
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** A sparse qcow2 image of 8 GiB over a backing image, and a raw one that looks like qcow2. */
  @BeforeEach
  void bootGuest() throws IOException {
    vm = "vm" + ++lastId;
    Path base = Files.createDirectory(image("a", "qcow2").getParent()).resolve("base");
    run("qemu-img create -q -f raw", base, "8G");
    io("raw", base, "write -P 1 0 16M", "write -P 2 6G 1M");
    run("qemu-img create -q -f qcow2 -F raw -b", base, image("a", "qcow2"));
    io("qcow2", image("a", "qcow2"), "write -P 3 8M 16M", "write -z 1M 1M", "write -P 0 30M 8M");
    run("qemu-img create -q -f qcow2 -F raw -b", base, image("a", "raw"));
    run("truncate -s 64M", image("a", "raw"));
    io("raw", image("a", "raw"), "write -P 4 63M 1M");
    for (String format : FORMATS) {
      run("qemu-img convert -O raw -f", format, image("a", format), reference(format));
    }
    boot("a");
    begin("a", "b", "");
  }

  /** The copy is read through QEMU, which still has the old backing file open. */
  @Test
  void aLocalDiskWhoseBackingFileWasReplacedMovesWithTheDataThatItsGuestSees() throws IOException {
    Path base = image("a", "qcow2").resolveSibling("base");
    Files.delete(base);
    run("qemu-img create -q -f raw", base, "8G");
    assertThat(leader.listing("a").getGuestsList())
        .filteredOn(guest -> guest.getVm().equals(vm))
        .singleElement()
        .matches(guest -> guest.getObstacle().isEmpty());
    land(ready());
    assertWhole("b");
  }

  @Test
  void aSeededGuestMovesWithItsLatestWritesAndComesBack() throws IOException {
    assertThat(seed().getProgress().getCarriedBytes())
        .isBetween(DATA_MIB * 1.0 * MIB, DATA_MIB * 1.1 * MIB);
    write("a");
    Attempt attempt = ready();
    assertThat(leader.attempt("a", attempt.getId()).getProgress().getDiskSentBytes())
        .isBetween(1.0, 1.0 * MIB);
    assertWhole("b");

    leader.log(attempt, Outcome.COMMITTED);
    awaitStep("b", attempt, Step.DONE);
    assertWhole("a");
    land(attempt);
    assertWhole("b");
    assertThat(image("a", "raw")).doesNotExist();
    List<SetAside> aside = setAside("a");
    assertThat(aside).hasSize(2);
    assertThat(aside.getLast().getBytes()).as("of a sparse 64 MiB").isBetween(1L, 16L * MIB);
    run("qemu-img compare -f qcow2 -F raw", aside.getFirst().getPath(), reference("qcow2"));

    write("b");
    begin("b", "a", "");
    land(ready());
    assertWhole("a");
    assertThat(setAside("a")).isEqualTo(aside);
    leader.delete("a", DeleteDisks.newBuilder().setVm(vm).setAttempt(attempt.getId()));
    until(() -> setAside("a"), List::isEmpty);
    assertThat(Path.of(aside.getFirst().getPath())).doesNotExist();
    assertWhole("a");
  }

  @Test
  void aSeedGoesOnAfterBothAgentsRestartAndAfterAnAbort() throws IOException {
    seedSlowly();
    leader.order(transfer.getId(), 0, Order.newBuilder());
    // The stream has stalled in mid-read, and a stop waits for every request on the disks.
    assertThat(human("a", "stop") + human("a", "cont")).isBlank();
    write("a");
    leader.restart("a");
    leader.restart("b");
    write("a");
    assertThat(seed().getProgress().getSentBytes()).isLessThan((DATA_MIB - 0.5) * MIB);

    end(ready(), Outcome.ABORTED);
    assertThat(image("b", "raw")).doesNotExist();
    assertThat(note().path("checkpoint").asText()).isNotEmpty();
    assertThat(leader.transfer("a", transfer.getId()).getStage()).isEqualTo(Stage.UNSTARTED);
    write("a");
    Attempt second = ready();
    assertThat(leader.attempt("a", second.getId()).getProgress().getDiskSentBytes())
        .isLessThan(MIB);
    land(second);
    assertWhole("b");
  }

  @Test
  void aSeedThatItsDestinationHasLostIsNoLongerCalledSeeded() throws IOException {
    seed();
    leader.restart("b");
    for (Path file : seedFiles()) {
      Files.delete(file);
    }
    until(() -> leader.transfer("a", transfer.getId()).getStage(), Stage.SEEDING::equals);
    seed();
    land(ready());
    assertWhole("b");
  }

  @Test
  void writesThatWentUntrackedAreFoundByHashes() throws IOException {
    double seededBytes = seed().getProgress().getSentBytes();
    kill("a");
    for (String format : FORMATS) {
      io(format, image("a", format), "write -P 77 9M 4k", "write -z 12M 1M", "write -P 78 50M 4k");
      io("raw", reference(format), "write -P 77 9M 4k", "write -z 12M 1M", "write -P 78 50M 4k");
    }
    boot("a");
    until(
        () -> leader.transfer("a", transfer.getId()),
        report -> report.getStage() == Stage.UNSTARTED);
    leader.order(transfer.getId(), FAST, Order.newBuilder().setCompress(true));
    assertThat(awaitSeeded().getProgress().getSentBytes() - seededBytes).isBetween(1.0, 1.0 * MIB);
    land(ready());
    assertWhole("b");
  }

  @Test
  void aSeedThatTheLogForgotIsListedUntilItIsUsedAgainOrDeleted() throws IOException {
    var _ = seed();
    assertThat(setAside("b")).isEmpty();
    leader.forget(transfer);
    assertThat(until(() -> setAside("b"), found -> !found.isEmpty())).hasSize(2);
    leader.delete("b", DeleteDisks.newBuilder().setVm(vm).setAttempt(transfer.getId()));
    until(() -> setAside("b"), List::isEmpty);

    begin("a", "b", "");
    assertThat(seed().getProgress().getSentBytes()).isGreaterThan(DATA_MIB * MIB);
    leader.forget(transfer);
    write("a");
    begin("a", "b", "");
    assertThat(seed().getProgress().getSentBytes()).isLessThan(2 * MIB);
    land(ready());
    assertWhole("b");
    assertThat(seedFiles()).isEmpty();
  }

  @Test
  void theCopiesOfAMoveThatTheLogForgotAreSetAsideForTheNext() throws IOException {
    Attempt attempt = ready();
    leader.forget(transfer, attempt.getId());
    until(
        () -> {
          try {
            kill("b");
          } catch (IOException | NoSuchElementException ended) {
            // libvirt ends an unfinished copy by itself.
          }
          return leader.listing("b").getGuestsList();
        },
        guests -> guests.stream().noneMatch(guest -> guest.getVm().equals(vm)));
    kill("a");
    boot("a");

    begin("a", "b", "");
    var _ = seed();
    assertThat(setAside("b")).hasSize(2);
    land(ready());
    assertWhole("b");
  }

  /** QEMU would drop those pages in the pause. */
  @Test
  void aSeedIsOutOfThePageCacheBeforeItsGuestStops() throws IOException {
    assumeThat(Files.getFileStore(folder).type()).isNotEqualTo("tmpfs");
    var _ = seed();
    Attempt attempt = admit();
    awaitStep("b", attempt, Step.PREPARED);
    try (FileChannel copy = FileChannel.open(image("b", "qcow2"))) {
      assertThat(copy.map(FileChannel.MapMode.READ_ONLY, 12 * MIB, MIB).isLoaded()).isFalse();
    } finally {
      end(attempt, Outcome.ABORTED);
      endTransfer();
    }
  }

  @Test
  void aCheckByHashesReadsNoFasterThanItsOrderAllows() throws IOException {
    var _ = seed();
    leader.forget(transfer);
    begin("a", "b", "");
    Stopwatch check = Stopwatch.createStarted();
    leader.order(transfer.getId(), FAST, Order.newBuilder().setDiskBytesPerS(DATA_MIB * MIB / 5.0));
    var _ = awaitSeeded();
    assertThat(check.elapsed()).isGreaterThan(Duration.ofSeconds(4));
    endTransfer();
  }

  @Test
  void aDiskThatHasShrunkAndGrownAgainIsChecked() throws IOException {
    var _ = seed();
    String node = call("a", "query-block", Map.of()).at("/1/inserted/node-name").asText();
    for (int bytes : List.of(MIB, 64 * MIB)) {
      call("a", "block_resize", Map.of("node-name", node, "size", bytes));
      run("truncate -s", bytes, reference("raw"));
    }
    land(ready());
    assertWhole("b");
  }

  /** Nova's rollback may delete the guest's folder before the agent there hears of the revert. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatHasRunIsSetAsideAndNotSeededFrom(boolean rolledBack) throws IOException {
    Attempt attempt = ready();
    leader.log(attempt, Outcome.COMMITTED);
    awaitStep("b", attempt, Step.DONE);
    human("b", "qemu-io -d virtio-disk1/virtio-backend \"write -P 99 20M 4k\"");
    kill("b");
    if (rolledBack) {
      MoreFiles.deleteRecursively(image("b", "raw").resolveSibling(""));
    }
    end(attempt, Outcome.REVERTED);
    io("raw", Path.of(setAside("b").getLast().getPath()), "read -P 99 20M 4k");

    land(ready());
    assertWhole("b");
  }

  /** A limit on the size of files has the kernel refuse the writes. */
  @Test
  void aCopyThatCannotBeWrittenFailsTheAttemptAndLosesNothing() throws IOException {
    Attempt attempt = admit();
    awaitStep("b", attempt, Step.PREPARED);
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      if (child.info().commandLine().orElse("").matches(".*qemu-nbd .*/seed-" + vm + "-.*")) {
        run("prlimit --fsize=1000000 --pid", child.pid());
      }
    }
    leader.order(attempt.getId(), FAST, Order.newBuilder().setCopy(true));
    assertThat(awaitStep("b", attempt, Step.FAILED).getFailure())
        .contains("no space left for the copy " + image("b", "qcow2"));
    end(attempt, Outcome.ABORTED);
    land(ready());
    assertWhole("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesAreReadFromTheSeedIfItOrAnOrderIndexedThem(boolean ordered) throws IOException {
    seedFirmware();
    if (ordered) {
      run("find", folder.resolve("a"), "-name", "virtio-disk?.index", "-delete");
      var order = IndexDisks.newBuilder().setVm(vm).setBytesPerS(FAST).setForS(600);
      assertThat(leader.index("a", order).getFailure()).isEmpty();
    }
    // A source soon stops waiting for a destination that is slow to answer, as on a busy machine.
    until(this::foundInAnAttempt, bytes -> bytes > 0x20000);
    land(ready());
    assertWhole("b");
  }

  @Test
  void aGuestLandsWhileAReadOfItsDiskStillHangs() throws IOException {
    seedFirmware();
    Path hungReads = Files.createFile(folder.resolve(vm + ".b.hang"));
    try {
      // On a busy machine a source may give up its offers before any read has begun.
      Attempt attempt = readyWithReferences();
      while (Files.size(hungReads) == 0) {
        end(attempt, Outcome.ABORTED);
        attempt = readyWithReferences();
      }
      land(attempt);
    } finally {
      Files.delete(hungReads);
    }
    assertWhole("b");
  }

  /** The guest's memory holds its firmware, of which each disk is given a half. */
  private void seedFirmware() throws IOException {
    for (String format : FORMATS) {
      Path half = folder.resolve("a/disks/half");
      long address = 0xfffc0000L + 0x20000L * FORMATS.indexOf(format);
      call("a", "pmemsave", Map.of("val", address, "size", 0x20000, "filename", half.toString()));
      write("a", format, "write -s %s 40M 128k".formatted(half));
      write("a", format, "flush");
    }
    var _ = seed();
    assertThat(leader.index("a", IndexDisks.newBuilder().setVm(vm)).getComplete()).isTrue();
  }

  private Attempt readyWithReferences() throws IOException {
    return ready(Order.newBuilder().setCompress(true).setReferBytesPerS(FAST));
  }

  private double foundInAnAttempt() throws IOException {
    Attempt attempt = readyWithReferences();
    Progress figures = leader.attempt("a", attempt.getId()).getProgress();
    end(attempt, Outcome.ABORTED);
    return figures.getReferredBytes() - figures.getMissedBytes();
  }

  void begin(String source, String destination, String store, String... files) {
    Transfer.Builder begun =
        Transfer.newBuilder()
            .setId(++lastId)
            .setVm(vm)
            .setSource(source)
            .setDestination(destination);
    leader.listing(source).getGuestsList().stream()
        .filter(guest -> guest.getVm().equals(vm) && guest.getObstacle().isEmpty())
        .flatMap(guest -> guest.getDisksList().stream())
        .forEach(disk ->
            begun.addDisks(
                DiskCopy.newBuilder()
                    .setName(disk.getName())
                    .setStore(store)
                    .setSizeBytes(disk.getSizeBytes())));
    assertThat(begun.getDisksList())
        .map(DiskCopy::getName)
        .containsExactlyElementsOf(Lists.asList("virtio-disk0", "virtio-disk1", files));
    transfer = begun.build();
    leader.log(transfer);
  }

  /** Returns early in the first pass, which goes on. */
  void seedSlowly() {
    leader.order(transfer.getId(), SLOW, Order.newBuilder());
    until(() -> note().path("filled_to").asLong(), flushed -> flushed >= 2 * MIB);
  }

  TransferReport seed() {
    leader.order(transfer.getId(), FAST, Order.newBuilder());
    return awaitSeeded();
  }

  private TransferReport awaitSeeded() {
    TransferReport seeded =
        until(
            () -> leader.transfer(transfer.getSource(), transfer.getId()),
            report -> report.getStage() == Stage.SEEDED);
    leader.order(transfer.getId(), 0, Order.newBuilder());
    return seeded;
  }

  /** Takes an attempt as far as {@code READY}, with writes until just before the stop. */
  Attempt admit() {
    return leader.admit(++lastId, transfer, MEMORY_BYTES, false);
  }

  /** Takes the attempt of a guest that is shut off as far as {@code READY}. */
  Attempt readyShutOff() {
    Attempt attempt = leader.admit(++lastId, transfer, 0, true);
    awaitStep(transfer.getDestination(), attempt, Step.PREPARED);
    leader.order(attempt.getId(), FAST, Order.newBuilder().setCopy(true).setStopForS(50));
    awaitStep(transfer.getSource(), attempt, Step.READY);
    return attempt;
  }

  Attempt ready() throws IOException {
    return ready(Order.newBuilder());
  }

  private Attempt ready(Order.Builder order) throws IOException {
    String source = transfer.getSource();
    Attempt attempt = admit();
    awaitStep(transfer.getDestination(), attempt, Step.PREPARED);
    leader.order(attempt.getId(), FAST, order.setCopy(true).clone());
    until(
        () -> leader.attempt(source, attempt.getId()),
        report ->
            report.getProgress().getRound() > 0
                && report.getProgress().getDiskRemainingBytes() < 64 << 10);
    write(source);
    leader.order(attempt.getId(), FAST, order.setStopForS(50));
    awaitStep(source, attempt, Step.READY);
    until(() -> Files.mismatch(folder.resolve(vm + ".a"), folder.resolve(vm + ".b")), at -> at < 0);
    return attempt;
  }

  void land(Attempt attempt) {
    leader.log(attempt, Outcome.COMMITTED);
    awaitStep(attempt.getDestination(), attempt, Step.DONE);
    end(attempt, Outcome.LANDED);
    endTransfer();
  }

  /** A destination takes late edits only once it has settled. */
  void landDestinationFirst(Attempt attempt) {
    leader.log(attempt, Outcome.COMMITTED);
    awaitStep(attempt.getDestination(), attempt, Step.DONE);
    leader.settleAt(attempt.getDestination(), attempt.getId());
    leader.log(attempt, Outcome.LANDED);
    leader.settle(attempt.getId());
    endTransfer();
  }

  void end(Attempt attempt, Outcome outcome) {
    leader.log(attempt, outcome);
    until(
        () -> leader.attempt(attempt.getDestination(), attempt.getId()),
        side -> side.getOutcome() == outcome);
    leader.settle(attempt.getId());
  }

  void endTransfer() {
    leader.log(transfer.toBuilder().setEnded(true).build());
    leader.settle(transfer.getId());
  }

  @CanIgnoreReturnValue
  AttemptReport awaitStep(String host, Attempt attempt, Step step) {
    AttemptReport report =
        until(
            () -> leader.attempt(host, attempt.getId()),
            side -> side.getStep() == step || side.getStep() == Step.FAILED);
    assertThat(report.getStep()).as(report.getFailure()).isEqualTo(step);
    return report;
  }

  void write(String host) throws IOException {
    pattern++;
    for (String format : FORMATS) {
      for (String write :
          List.of(
              "write -P %d 512 1k".formatted(pattern),
              "write -P 9 %dM 100k".formatted(pattern % 32 + 2),
              "write -z %dk 8k".formatted(16 * pattern + 200),
              "flush")) {
        write(host, format, write);
      }
    }
  }

  private void write(String host, String format, String write) throws IOException {
    assertThat(
            human(
                host,
                "qemu-io -d virtio-disk%d/virtio-backend \"%s\""
                    .formatted(FORMATS.indexOf(format), write)))
        .isBlank();
    io("raw", reference(format), write);
  }

  void assertWhole(String host) throws IOException {
    for (String format : FORMATS) {
      assertWhole(format, image(host, format));
    }
  }

  void assertWhole(String format, Path image) throws IOException {
    assertThat(run("qemu-img compare -U -F raw -f", format, image, reference(format)))
        .isEqualTo("Images are identical.");
  }

  List<SetAside> setAside(String host) {
    return leader.listing(host).getSetAsideList().stream()
        .filter(image -> image.getVm().equals(vm) && !image.getIsDefinition())
        .toList();
  }

  List<Path> seedFiles() throws IOException {
    Path hidden = folder.resolve("b/disks/.waves");
    List<Path> files = new ArrayList<>();
    for (Path own : Files.exists(hidden) ? MoreFiles.listFiles(hidden) : List.<Path>of()) {
      files.addAll(MoreFiles.listFiles(own));
    }
    return files.stream().filter(file -> file.toString().contains("/seed-" + vm + "-")).toList();
  }

  private JsonNode note() throws IOException {
    Optional<Path> file =
        seedFiles().stream().filter(each -> each.toString().endsWith(".json")).findAny();
    return Json.MAPPER.readTree(file.isPresent() ? Files.readString(file.get()) : "{}");
  }

  Path image(String host, String format) {
    return folder.resolve(host, "disks", vm, format);
  }

  private Path reference(String format) {
    return folder.resolve(vm + "." + format);
  }

  private static void io(String format, Path image, String... commands) throws IOException {
    for (String command : commands) {
      run("qemu-io -t unsafe -f", format, "-c", command, image);
    }
  }

  @CanIgnoreReturnValue
  static String run(String words, Object... more) throws IOException {
    return Programs.run(
        Stream.concat(Stream.of(words.split(" ")), Stream.of(more).map(String::valueOf)).toList());
  }
}
