package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;
import static waves.agent.disk.DiskPair.setAside;

import com.google.common.collect.Iterables;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.hypervisor.Ending;
import waves.agent.qemu.Polling;
import waves.agent.storage.Disk;
import waves.control.proto.DeleteDisks;
import waves.control.proto.SetAside;

/** No copy of a disk is reused or deleted on the strength of its name, nor left out of reach. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
@Timeout(240)
final class DiskIdentityIT {
  private static final DeleteDisks DELETION =
      DeleteDisks.newBuilder().setVm(DiskPair.VM).setAttempt(2).build();

  @TempDir Path folder;
  private DiskPair pair;

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "waves");
    }
  }

  @BeforeEach
  void bootGuest() throws IOException {
    pair = new DiskPair(folder, folder, "qcow2", "qcow2");
    pair.write();
  }

  @AfterEach
  void endGuest() throws IOException {
    pair.close();
  }

  @Test
  void aCopyHasTheOptionsOfItsOriginal(@TempDir Path other) throws IOException {
    pair.close();
    pair = new DiskPair(other, other, "qcow2", "qcow2");
    pair.kill();
    List<String> options =
        List.of(
            "cluster_size=4k,compat=0.10",
            "cluster_size=2M,extended_l2=on,lazy_refcounts=on,refcount_bits=64,compression_type=zstd");
    for (int disk = 0; disk < options.size(); disk++) {
      DiskPair.run(
          "qemu-img create -f qcow2 -o",
          options.get(disk),
          pair.image("a", disk),
          DiskPair.DISK_BYTES);
    }
    pair.boot();
    pair.write();
    pair.seed();
    pair.write();
    pair.copy(2);
    pair.assertWhole("b");
    assertThat(DiskPair.run("qemu-img info", pair.image("b", 0)))
        .contains("cluster_size: 4096", "compat: 0.10");
    assertThat(DiskPair.run("qemu-img info", pair.image("b", 1)))
        .contains("cluster_size: 2097152", "l2: true", "refcounts: true", "bits: 64", "zstd");
  }

  @Test
  void disksThatChangePlacesAfterTheirSeedKeepTheirOwnData() throws IOException {
    pair.seed();
    pair.qmp().call("device_del", Map.of("id", "disk0"));
    pair.qmp().call("device_del", Map.of("id", "disk1"));
    Polling.await(
        Duration.ofMinutes(1), "QEMU", "unplug", () -> pair.qmp().call("query-block").isEmpty());
    pair.qmp().call("device_add", Map.of("driver", "scsi-hd", "id", "disk0", "drive", "node1"));
    pair.qmp().call("device_add", Map.of("driver", "scsi-hd", "id", "disk1", "drive", "node0"));
    pair.copy(2);
    pair.assertWhole("b");
  }

  @Test
  void aDiskThatShrinksAndGrowsAgainJustBeforeTheStopFailsTheAttempt() {
    assertFailsAttempt(() -> {
      for (int bytes : List.of(512, DiskPair.DISK_BYTES)) {
        pair.qmp().call("block_resize", Map.of("node-name", "node0", "size", bytes));
      }
    });
  }

  @Test
  void aSnapshotThatWouldBeLeftBehindFailsTheAttempt() {
    assertFailsAttempt(() ->
        pair.qmp().call("blockdev-snapshot-internal-sync", Map.of("device", "node0", "name", "s")));
  }

  private void assertFailsAttempt(Workers.Task change) {
    assertThatIOException()
        .isThrownBy(() -> pair.stream(2, change))
        .withMessageContaining("disk0 was changed");
  }

  @Test
  void aCopyThatAnEarlierServerStillHasOpenGetsNoSecondWriter() throws IOException {
    pair.seed();
    try (Closeable _ =
        locked(pair.destination.folders.hidden("").resolve(SeedNote.prefix(pair.transfer) + 1))) {
      assertThatIOException()
          .isThrownBy(() -> pair.copy(2))
          .withMessageContaining("still has the copies");
    }
  }

  /** By another process, since this one's lock would end as soon as the agent closed the file. */
  private static Closeable locked(Path image) throws IOException {
    String hold =
        "import fcntl, sys; f = open(sys.argv[1]); fcntl.lockf(f, fcntl.LOCK_SH, 1, 100);"
            + " print(flush=True); sys.stdin.read()";
    Process holder = new ProcessBuilder("python3", "-c", hold, image.toString()).start();
    assertThat(holder.inputReader(UTF_8).readLine()).isEmpty();
    return () -> holder.destroyForcibly().onExit().join();
  }

  @Test
  void copiesOnWhichAForgottenCommitMayHaveRunTheGuestAreSetAside() throws IOException {
    pair.copy(2);
    pair.restartAgents();
    pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, false);
    pair.destination.end(pair.transfer.toBuilder().setMayHaveRun(true).build());
    pair.assertWhole(setAside(pair.destination));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void aDestinationLeavesTheCopiesThatSomebodyHasWrittenSince(boolean restarted, boolean mayHaveRun)
      throws IOException {
    pair.copy(2);
    if (restarted) {
      pair.restartAgents();
    }
    writeLater(pair.image("b", 0));
    pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, mayHaveRun);
    pair.destination.end(pair.transfer);
    pair.assertWhole("b");
    assertThat(pair.destination.folders.hidden("")).isEmptyDirectory();
  }

  @Test
  void aStreamThatStoodStillGoesOnOnlyIfNobodyElseHasWrittenItsCopies() throws IOException {
    pair.stream(
        2,
        () -> {
          pair.awaitRestOfCopies();
          pair.write();
        });
    pair.assertWhole("b");
    pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, false);
    assertThat(pair.image("b", 0)).doesNotExist();

    Workers.Task copyByHand =
        () -> {
          pair.awaitRestOfCopies();
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() ->
                  Pulse.hadEndedBy(
                      FileTime.from(Instant.now().minusSeconds(1)), pair.image("b", 0)));
          Files.write(pair.image("b", 0), Files.readAllBytes(pair.image("a", 0)));
          Files.setLastModifiedTime(
              pair.image("b", 0), FileTime.from(Instant.now().minusSeconds(60)));
        };
    assertThatIOException().isThrownBy(() -> pair.stream(3, copyByHand));
    pair.destination.settleDisks(pair.attempt(3), Ending.TURNED_BACK, false);
    pair.destination.end(pair.transfer);
    assertThat(pair.image("b", 0)).hasSameBinaryContentAs(pair.image("a", 0));
  }

  /** A missing pulse is what a stream leaves whose store hung for long in mid-write. */
  @ParameterizedTest
  @CsvSource({"0,false", "60,false", "0,true"})
  void aDestinationKeepsCopiesThatSomebodyMayHaveWrittenInAGap(int setBackS, boolean storeHung)
      throws IOException {
    pair.copy(2);
    pair.restartAgents();
    copyByHand(pair.image("b", 0), setBackS);
    for (Path pulse :
        storeHung ? pair.destination.folders.hiddenFiles("", "*.pulse") : List.<Path>of()) {
      Files.delete(pulse);
    }
    pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, false);
    pair.destination.end(pair.transfer);
    assertThat(pair.image("b", 0)).doesNotExist();
    assertKeptUntilNamed(pair.destination);
  }

  @Test
  void aRestartedDestinationReusesCopiesThatNobodyHasWritten() throws IOException {
    pair.copy(2);
    pair.restartAgents();
    pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, false);
    assertThat(setAside(pair.destination)).isEmpty();
    assertThat(pair.destination.lacksCopies(pair.transfer)).isFalse();
  }

  @Test
  void aRestartedSourceKeepsOnlyTheImageThatSomebodyMayHaveWritten() throws IOException {
    pair.stream(2, pair::write);
    pair.kill();
    pair.restartAgents();
    copyByHand(pair.image("a", 0), 60);
    pair.source.settleDisks(pair.attempt(2), Ending.LEFT, false);
    assertThat(pair.source.folders().getSetAsideList())
        .extracting(SetAside::getKept)
        .containsExactly(true, false);
    assertKeptUntilNamed(pair.source);
  }

  /** With {@code setBackS} it is as by {@code cp -p}. */
  private static void copyByHand(Path image, int setBackS) throws IOException {
    Files.writeString(image, "by hand");
    Files.setLastModifiedTime(image, FileTime.from(Instant.now().minusSeconds(setBackS)));
  }

  private static void assertKeptUntilNamed(QemuDiskMoves host) throws IOException {
    host.deleteSetAside(DELETION);
    SetAside kept = host.folders().getSetAside(0);
    assertThat(kept.getKept()).isTrue();
    assertThat(Path.of(kept.getPath())).hasContent("by hand");
    host.deleteSetAside(DELETION.toBuilder().setEvenIfKept(true).build());
    assertThat(host.folders.hidden("")).isEmptyDirectory();
  }

  @Test
  void noGuestLandsOnACopyThatHasLostItsName() {
    assertThatIOException()
        .isThrownBy(() -> pair.stream(2, () -> Files.delete(pair.image("b", 1))))
        .withMessageContaining("removed or replaced");
  }

  @Test
  void aSourceVouchesForNoWriteAfterItsLastRound() throws IOException {
    pair.copy(2);
    Path file = List.copyOf(pair.source.folders.hiddenFiles("", "aside-*.json")).getLast();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Pulse.hadEndedBy(FileTime.from(Instant.now()), file));
  }

  @Test
  void aDestinationTakesNoNameFromACopyThatIsOpen() throws IOException {
    pair.copy(2);
    pair.restartAgents();
    try (Closeable _ = locked(pair.image("b", 0))) {
      assertThatIOException()
          .isThrownBy(
              () -> pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, false));
    }
    pair.assertWhole("b");
    pair.destination.settleDisks(pair.attempt(2), Ending.TURNED_BACK, false);
    assertThat(pair.image("b", 0)).doesNotExist();
  }

  @Test
  void aSourceLeavesTheImagesThatAreInUseAgain() throws IOException {
    pair.copy(2);
    pair.kill();
    pair.restartAgents();
    writeLater(pair.image("a", 0));
    try (Closeable _ = locked(pair.image("a", 1))) {
      pair.source.settleDisks(pair.attempt(2), Ending.LEFT, false);
    }
    pair.assertWhole("a");
    assertThat(pair.source.folders.hidden("")).isEmptyDirectory();
  }

  @Test
  void aStoreTellsOfLocksWithoutTheKernelsTable() throws IOException {
    assertThat(ImageLocks.isLockedInItsStore(pair.image("a", 0))).isTrue();
    pair.kill();
    assertThat(ImageLocks.isLockedInItsStore(pair.image("a", 0))).isFalse();
  }

  @Test
  void anotherHostOfTheStoreFreesTheNameOfACopyThatNobodyHasUsed() throws IOException {
    pair.copy(2);
    var other = new Folders(Map.of("nfs", folder.resolve("b")), "c");
    new FileImages(other, "nfs").freeName(DiskPair.VM, pair.image("b", 0));
    assertThat(pair.image("b", 0)).doesNotExist();

    writeLater(pair.image("b", 1));
    assertThatIOException()
        .isThrownBy(() -> new FileImages(other, "nfs").freeName(DiskPair.VM, pair.image("b", 1)))
        .withMessageContaining("an earlier move left");
    assertThat(pair.image("b", 1)).exists();
  }

  private static void writeLater(Path image) throws IOException {
    Files.setLastModifiedTime(image, FileTime.from(Instant.now().plusSeconds(600)));
  }

  @Test
  void anImageThatIsOpenIsNotSetAside() throws IOException {
    List<Path> old = land();
    try (Closeable _ = locked(old.getFirst())) {
      assertThat(setAside(pair.source)).containsExactly(old.getLast());
      assertDeletesOnlyTheLast(old);
    }
  }

  @Test
  void anImageThatWasWrittenSinceIsNotSetAside() throws IOException {
    List<Path> old = land();
    Files.setLastModifiedTime(
        old.getFirst(),
        FileTime.from(Files.getLastModifiedTime(old.getFirst()).toInstant().plusSeconds(1)));
    assertDeletesOnlyTheLast(old);
  }

  @Test
  void anOrderDeletesOnlyTheImageThatWasListed() throws IOException {
    List<Path> old = land();
    pair.source.deleteSetAside(
        DELETION.toBuilder().setPath(old.getFirst().toString()).setWrittenEpochNs(1).build());
    pair.source.deleteSetAside(DELETION.toBuilder().setPath(old.getLast().toString()).build());
    assertThat(setAside(pair.source)).containsExactly(old.getFirst());
  }

  @Test
  void anImageThatAShutOffGuestNamesIsKept() throws IOException {
    List<Path> old = land();
    pair.defined.add(
        Disk.file(Files.createSymbolicLink(pair.image("a", 0), old.getFirst()).toString(), false));
    assertDeletesOnlyTheLast(old);
  }

  @Test
  void anImageThatAnotherGuestNamesKeepsItsName() throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("link"), pair.image("a", 0));
    pair.defined.add(Disk.file(link.toString(), true));
    pair.assertWhole(List.of(link, Iterables.getOnlyElement(land())));
  }

  @Test
  void aMoveIsSettledWhileAGuestCannotBeReadAndItsImagesAreSetAsideLater() throws IOException {
    pair.doubt = "cannot be read";
    assertThat(land()).isEmpty();
    pair.assertWhole("a");
    pair.doubt = "";
    var changed = new CompletableFuture<Boolean>();
    pair.source.setAsideWaiting(() -> changed.complete(true));
    changed.join();
    pair.assertWhole(setAside(pair.source));
  }

  @Test
  void noCopyIsGivenANameThatAnotherGuestWouldBootFrom() {
    pair.defined.add(Disk.file(pair.image("b", 1).toString(), false));
    assertThatIOException().isThrownBy(() -> pair.copy(2)).withMessageContaining("rescue names");
    assertThat(pair.image("b", 1)).doesNotExist();
  }

  @Test
  void twoDisksThatWouldGetOneNameAreNotSeeded() throws IOException {
    var sender = (DiskSender) pair.source.send(pair.transfer, 0);
    var twice = Collections.nCopies(2, sender.offer().getFirst());
    sender.end();
    assertThatIOException()
        .isThrownBy(() -> pair.destination.receive(pair.transfer, 0, twice, _ -> {}).close())
        .withMessageContaining("would both become");
  }

  @Test
  void anImageThatIsALinkIsSetAsideWithItsTarget() throws IOException {
    Path target = Files.move(pair.image("a", 0), folder.resolve("a/vm/target"));
    Files.createSymbolicLink(pair.image("a", 0), target.getFileName());
    pair.assertWhole(
        land().stream().filter(file -> !Files.isSymbolicLink(file)).toList().reversed());
    assertThat(folder.resolve("a/vm")).isEmptyDirectory();
    pair.source.deleteSetAside(DELETION);
    assertThat(pair.source.folders.hidden("")).isEmptyDirectory();
  }

  /** Its guest may have landed on it, and been shut down. */
  @Test
  void aForgottenSeedThatWasLentKeepsTheGuestsNames() throws IOException {
    pair.copy(2);
    pair.destination.recognise((_, _) -> false);
    pair.destination.deleteSetAside(DELETION.toBuilder().setAttempt(pair.transfer.getId()).build());
    assertThat(pair.destination.folders.hidden("")).isEmptyDirectory();
    pair.assertWhole("b");
  }

  private void assertDeletesOnlyTheLast(List<Path> old) throws IOException {
    pair.source.deleteSetAside(DELETION);
    assertThat(old.getFirst()).exists();
    assertThat(setAside(pair.source)).isEmpty();
  }

  @Test
  void anImageOnAnotherMountInTheFolderIsSetAsideThere(
      @TempDir(factory = InMemory.class) Path mount) throws IOException {
    pair.kill();
    DiskPair.run("mv", folder.resolve("a/vm"), mount);
    Files.createSymbolicLink(folder.resolve("a/vm"), mount.resolve("vm"));
    pair.boot();
    pair.assertWhole(land());
    assertThat(pair.image("a", 0)).doesNotExist();
    pair.source.deleteSetAside(DELETION);
    assertThat(mount.resolve("vm")).isEmptyDirectory();
  }

  @Test
  void aCopyThatCouldNotBeGivenItsNameIsNotSeeded(@TempDir(factory = InMemory.class) Path mount)
      throws IOException {
    assumeThat(Files.getFileStore(mount)).isNotEqualTo(Files.getFileStore(folder));
    Files.createSymbolicLink(folder.resolve("b/vm"), mount);
    assertThatIOException().isThrownBy(pair::seed).withMessageContaining("cannot link a copy into");
  }

  /** To read a folder in a file fails, where a store that hangs would never answer. */
  @Test
  void aStoreThatTheGuestDoesNotUseIsNotTouched() throws IOException {
    Files.createFile(folder.resolve("other"));
    assertThat(land()).hasSize(2);
    assertThat(pair.source.leaving(DiskPair.VM, 2)).isEmpty();
  }

  @Test
  void whoeverMayUseADiskFolderMayUseTheFoldersThatAreMadeInIt() throws IOException {
    var all = PosixFilePermissions.fromString("rwxrwxrwx");
    Files.setPosixFilePermissions(folder.resolve("b"), all);
    pair.copy(2);
    assertThat(Files.getPosixFilePermissions(folder.resolve("b/vm"))).isEqualTo(all);
    assertThat(Files.getPosixFilePermissions(folder.resolve("b/.waves"))).isEqualTo(all);
  }

  @Test
  void aCopyHasTheGroupThatTheAgentSharesWithQemu() throws IOException {
    assumeThat(System.getProperty("user.name")).isEqualTo("root");
    Files.setAttribute(folder, "unix:gid", 1);
    pair.copy(2);
    assertThat(Files.getAttribute(pair.image("b", 0), "unix:gid")).isEqualTo(1);
  }

  /** Returns the images that are set aside. */
  private List<Path> land() throws IOException {
    pair.copy(2);
    pair.kill();
    pair.source.settleDisks(pair.attempt(2), Ending.LEFT, false);
    pair.destination.end(pair.transfer);
    return setAside(pair.source);
  }
}
