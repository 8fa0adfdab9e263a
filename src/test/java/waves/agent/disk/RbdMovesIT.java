package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static waves.agent.disk.DiskPair.VM;

import com.google.common.collect.Iterables;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.agent.ceph.PoolSettings;
import waves.agent.ceph.RbdImage;
import waves.agent.ceph.RbdPool;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.References;
import waves.agent.qemu.ImageDescriptions;
import waves.control.proto.DeleteDisks;
import waves.control.proto.GuestDisk;
import waves.control.proto.SetAside;
import waves.lab.qemu.CephCluster;

/**
 * A real QEMU's disk between two stores on real Ceph. Each test has two new namespaces of one pool
 * for those stores. {@code checks/ceph} has two clusters, libvirt and the schedulers.
 */
@SuppressWarnings("NullAway.Init")
@EnabledIf(value = "waves.lab.qemu.CephCluster#installed", disabledReason = "needs Ceph")
final class RbdMovesIT {
  private static final int MIB = 1 << 20;
  private static final int DISK_BYTES = 24 * MIB;
  private static final String SECRET = "0f8fad5b-d9cb-469f-a165-70867728950e";

  @TempDir static Path folder;
  private static CephCluster ceph;
  private static int tests;

  @TempDir Path home;
  private DiskPair pair;
  private RbdPool from;
  private RbdPool to;
  private final byte[] expected = new byte[DISK_BYTES];

  @BeforeAll
  static void startCeph() throws IOException {
    ceph = new CephCluster(folder);
    ceph.startManager();
  }

  @AfterAll
  static void stopCeph() {
    ceph.close();
  }

  @BeforeEach
  void makeStores() throws IOException {
    tests++;
    from = store("from");
    to = store("to");
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> to.space().freeBytes() > 0);
    pair = new DiskPair(home, Files.createDirectory(home.resolve("files")), "raw", "raw");
    pair.moreStores =
        folders ->
            folders.withPools(
                Map.of("from", from.settings(), "to", to.settings()),
                to.keys(),
                home.resolve("lasting"));
    pair.restartAgents();
    pair.copyOnly("rbd", "from", "to");
    byte[] data = new byte[4 * MIB];
    new Random(1).nextBytes(data);
    System.arraycopy(data, 0, expected, 8 * MIB, data.length);
  }

  @AfterEach
  void close() throws IOException {
    pair.close();
  }

  @Test
  void aSparseImageSendsOnlyItsDataAndGoesToTheTrash() throws IOException {
    bootOnImage();
    await().until(() -> disk().getDataBytes() == 4 * MIB);
    pair.seed();
    assertThat(pair.sentBytes).isEqualTo(4 * MIB);
    assertThat(to.info("web")).isEmpty();

    pair.stream(1, () -> write(20 * MIB));
    land(1);

    assertWhole();
    assertThat(from.info("web")).isEmpty();
    SetAside old = setAside(pair.source, "from").getFirst();
    assertThat(old.getKept()).isFalse();
    ceph.run("rbd trash purge " + from.settings().pool());
    String id = from.settings().pool() + "/" + Iterables.getOnlyElement(from.trash().keySet());
    assertThatIOException() // A purge with a threshold removes images in this way.
        .isThrownBy(() -> ceph.run("rbd trash rm --no-progress --force " + id));
    assertThat(from.trash()).containsValue("web");
    pair.source.deleteSetAside(
        DeleteDisks.newBuilder().setVm(VM).setAttempt(1).setPath(old.getPath()).build());
    assertThat(from.trash()).isEmpty();
    assertThat(setAside(pair.source, "from")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"the same, 4", "altered, 8", "missing, 4096"})
  void aCloneSendsWhatDiffersFromTheDestinationsParent(String parent, long sentKib)
      throws IOException {
    makeParent(from, expected);
    byte[] theirs = expected.clone();
    if (parent.equals("altered")) {
      theirs[9 * MIB]++;
      theirs[22 * MIB]++; // In a hole of the original.
    }
    if (!parent.equals("missing")) {
      makeParent(to, theirs);
    }
    from.clone(from.settings().pool() + "/base@ready", "web", DISK_BYTES);
    boot();
    write(10 * MIB);
    await().until(() -> disk().getRbdParent().equals("base@ready"));
    await()
        .until(
            () -> disk().getStoresWithoutParentList().contains("to") == parent.equals("missing"));

    pair.seed();
    assertThat(pair.sentBytes).isEqualTo(sentKib << 10);
    pair.copy(1);
    land(1);
    assertWhole();
  }

  @Test
  void aCloneWithScatteredWritesSendsLittleMoreThanThose() throws IOException {
    makeParent(from, expected);
    makeParent(to, expected);
    from.clone(from.settings().pool() + "/base@ready", "web", DISK_BYTES);
    boot();
    int pages = 60;
    for (int page = 0; page < pages; page++) {
      write(8 * MIB + page * 17 * 4096);
    }

    pair.seed();

    assertThat(pair.streamedBytes).isBetween(pages * 4096L, Math.round(1.2 * pages * 4096));
    pair.copy(1);
    assertWhole();
  }

  /** The cluster's map of the image lacks a write that is still in the guest's QEMU. */
  @Test
  void aWriteThatTheGuestHasNotFlushedIsInTheFirstPass() throws IOException {
    importImage(from, "web", expected);
    boot(
        ",conf="
            + Files.writeString(
                home.resolve("cached.conf"),
                Files.readString(ceph.config)
                    + """
                    rbd_cache_policy = writeback
                    rbd_cache_writethrough_until_flush = false
                    rbd_cache_max_dirty_age = 600
                    """));
    assertThat(pair.qmp().human("qemu-io -d rbd \"write -q -P 7 0 4096\"")).isBlank();
    Arrays.fill(expected, 0, 4096, (byte) 7);

    pair.copy(1);

    assertWhole();
  }

  @Test
  void aClusterThatStallsUnderAStreamDoesNotFreezeTheGuest() throws IOException {
    bootOnImage();
    pair.rbdImages.add(new RbdImage(from.login(), from.settings().pool() + "/web"));
    pair.qmp().call("cont");

    pair.stream(
        DiskMoves.NO_ATTEMPT,
        () -> {
          ceph.signalOsd("STOP");
          try (Closeable _ = () -> ceph.signalOsd("CONT")) {
            await()
                .during(Duration.ofSeconds(3))
                .atMost(Duration.ofSeconds(30))
                .until(() -> pair.qmp().call("query-status").path("running").asBoolean());
          }
        });
  }

  /** Each listing would otherwise have the images described again. */
  @Test
  void aStreamsOwnNodesOutdateNoDescription() throws IOException {
    bootOnImage();
    Object before = ImageDescriptions.graphOf(pair.qmp());

    pair.stream(1, () -> assertThat(ImageDescriptions.graphOf(pair.qmp())).isEqualTo(before));
    assertThat(ImageDescriptions.graphOf(pair.qmp())).isEqualTo(before);

    pair.qmp().call("blockdev-add", Map.of("driver", "null-co", "node-name", "owners"));
    assertThat(ImageDescriptions.graphOf(pair.qmp())).isNotEqualTo(before);
  }

  @Test
  void aStallUnderADiskThatIsNotVirtioIsFoundByARead() throws IOException {
    importImage(from, "web", expected);
    boot(",conf=" + ceph.config, "ide-hd");
    var web = new RbdImage(from.login(), from.settings().pool() + "/web");
    var disks =
        UnqueuedDisks.find(pair.qmp(), new ImageDescriptions(_ -> List.of(), () -> List.of(web)));
    assertThat(disks.leaves()).extracting(leaf -> leaf.path("drv").asText()).containsExactly("rbd");

    ceph.signalOsd("STOP");
    try (Closeable _ = () -> ceph.signalOsd("CONT")) {
      await().atMost(Duration.ofMinutes(1)).until(() -> !disks.answer());
    }
    await().atMost(Duration.ofMinutes(1)).until(disks::answer);
  }

  @Test
  void aShutOffGuestsImageMovesWithWhatWasWrittenSinceItsSeed() throws IOException {
    shutOffOnImage();
    pair.seed();
    assertThat(pair.sentBytes).isEqualTo(4 * MIB);
    pair.seed();
    assertThat(pair.sentBytes).isZero();

    // This comes within a minute of the last write, so the image's header does not show it.
    zeroWhileShutOff(9 * MIB);

    assertThatIOException().isThrownBy(() -> pair.copy(1)).withMessageContaining("must be checked");
    pair.destination.settleDisks(pair.attempt(1), Ending.TURNED_BACK, false);
    pair.seed();
    pair.copy(2);
    pair.source.settleDisks(pair.attempt(2), Ending.LEFT, false);
    assertWhole();
    assertThat(setAside(pair.source, "from")).singleElement().matches(old -> !old.getKept());
  }

  @Test
  void aShutOffGuestsImageThatIsWrittenAfterItsSwitchoverIsKept() throws IOException {
    shutOffOnImage();
    pair.seed();
    pair.copy(1);

    zeroWhileShutOff(9 * MIB);
    pair.source.settleDisks(pair.attempt(1), Ending.LEFT, false);

    assertThat(setAside(pair.source, "from")).singleElement().matches(SetAside::getKept);
  }

  @Test
  void aShutOffGuestsImageThatIsOpenOrWrittenAtTheLastMomentDoesNotMove() throws IOException {
    shutOffOnImage();
    pair.seed();

    assertThatIOException()
        .isThrownBy(() -> pair.stream(1, () -> zeroWhileShutOff(9 * MIB)))
        .withMessageContaining("was written during its copy");
    try (Closeable _ = serve(from, "web")::close) {
      assertThatIOException().isThrownBy(pair::seed).withMessageContaining("another client");
    }
  }

  @Test
  void aShutOffGuestsImageThatEndsWithinASectorMoves() throws IOException {
    expected[DISK_BYTES - 101] = 7;
    shutOffOn(Arrays.copyOf(expected, DISK_BYTES - 100));
    pair.seed();
    pair.copy(1);
    assertWhole();
  }

  @Test
  void anImageWithNoObjectMapAndNoTimesArrivesWithEveryWriteOrNotAtAll() throws IOException {
    shutOffOnImage();
    String image = from.settings().pool() + "/web";
    ceph.run("rbd feature disable %s object-map fast-diff".formatted(image));
    ceph.run("rbd config image set %s rbd_mtime_update_interval 0".formatted(image));
    pair.seed();
    assertThatIOException()
        .isThrownBy(() -> pair.stream(1, () -> zeroWhileShutOff(9 * MIB)))
        .withMessageContaining("was written during its copy");
    pair.destination.settleDisks(pair.attempt(1), Ending.TURNED_BACK, false);
    pair.seed();

    zeroWhileShutOff(10 * MIB);
    pair.copy(2);
    pair.source.settleDisks(pair.attempt(2), Ending.LEFT, false);
    assertWhole();
    assertThat(setAside(pair.source, "from")).singleElement().matches(SetAside::getKept);
  }

  private void shutOffOnImage() throws IOException {
    shutOffOn(expected);
  }

  private void shutOffOn(byte[] content) throws IOException {
    importImage(from, "web", content);
    pair.kill();
    pair.whileShutOff.add(from.settings().diskOf("web"));
    pair.copyOnly(pair.source.movableDisks(VM).getFirst().getName(), "from", "to");
  }

  private void zeroWhileShutOff(int at) throws IOException {
    ImageServer writer = serve(from, "web");
    writer.write(at, ByteBuffer.allocate(4096));
    writer.finish();
    Arrays.fill(expected, at, at + 4096, (byte) 0);
  }

  @Test
  void aKeyThatMayOnlyReadIsNoticed() throws IOException {
    String key =
        ceph.run("ceph auth get-or-create-key client.reader mon allow\tr osd allow\tr").strip();
    PoolSettings own = to.settings();
    var reader = new PoolSettings(own.pool(), own.monitors(), "reader", SECRET, "");

    assertThat(new RbdPool(reader, _ -> key).mayWrite()).isFalse();
    assertThat(to.mayWrite()).isTrue();
  }

  @Test
  void aCopyThatTurnsBackIsASeedAgainAndEndsWithItsTransfer() throws IOException {
    bootOnImage();
    pair.copy(1);
    assertThat(to.info("web")).isPresent();
    pair.destination.settleDisks(pair.attempt(1), Ending.TURNED_BACK, false);
    assertThat(to.info("web")).isEmpty();
    assertThat(names(to)).contains("-seed-");

    pair.destination.end(pair.transfer);
    assertThat(names(to)).isEmpty();
    assertThat(to.trash()).isEmpty();
  }

  @Test
  void aSeedOfWhichSomebodyHasTakenASnapshotEndsInTheTrash() throws IOException {
    bootOnImage();
    pair.seed();
    ceph.run("rbd snap create %s/%s@nightly".formatted(to.settings().pool(), names(to)));

    pair.destination.end(pair.transfer);

    assertThat(names(to)).isEmpty();
    assertThat(to.trash()).hasSize(1);
  }

  /** It has a pool of its own, since {@code rbd} cannot even read in a namespace of a full one. */
  @Test
  void aCopyThatTurnsBackInAFullPoolGivesItsSpaceBack() throws IOException {
    ceph.run("ceph osd pool create small 1");
    to = poolNamed("small");
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> to.space().freeBytes() > 0);
    pair.restartAgents();
    bootOnImage();
    pair.copy(1);
    ceph.run("ceph osd pool set-quota small max_objects 1");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> ceph.run("ceph osd pool ls detail").contains("full_quota"));

    pair.destination.settleDisks(pair.attempt(1), Ending.TURNED_BACK, false);

    assertThat(names(to)).isEmpty();
    assertThat(pair.destination.lacksCopies(pair.transfer)).isTrue();
  }

  /** Debian has no such cache, so this sets the key that a client of one does. */
  @Test
  void anImageWithWritesInAHostsCacheIsNotCopied() throws IOException {
    shutOffOnImage();
    ceph.run(
        "rbd image-meta set %s/web .rbd_persistent_cache_state {}"
            .formatted(from.settings().pool()));

    assertThatIOException().isThrownBy(pair::seed).withMessageContaining("write-back cache");
  }

  @Test
  @KnownBug(value = "guest-freezes-as-its-migration-begins", failsWith = "QEMU's answer")
  void aStallThatBeginsJustAfterTheAgentsReadDoesNotHoldQemu() throws IOException {
    importImage(from, "web", expected);
    Path uncached = home.resolve("uncached.conf");
    boot(
        ",conf="
            + Files.writeString(uncached, Files.readString(ceph.config) + "rbd_cache = false\n"));
    var stalled = new AtomicBoolean();
    var images =
        new ImageDescriptions(
            _ -> List.of(),
            () -> {
              ceph.signalOsd("STOP");
              stalled.set(true);
              return List.of();
            });
    var description = Workers.begin(() -> images.layout(pair.qmp()).call("query-block"));
    await().atMost(Duration.ofMinutes(1)).until(stalled::get);
    try (Closeable _ = () -> ceph.signalOsd("CONT")) {
      assertThat(description).as("QEMU's answer").succeedsWithin(Duration.ofSeconds(2));
    }
  }

  @Test
  void whatAnAgentHasNotWatchedIsKeptInTheTrash() throws IOException {
    bootOnImage();
    pair.copy(1);
    pair.restartAgents();
    pair.destination.settleDisks(pair.attempt(1), Ending.TURNED_BACK, false);
    assertThat(setAside(pair.destination, "to")).singleElement().matches(SetAside::getKept);

    pair.copy(2);
    pair.restartAgents();
    land(2);
    assertWhole();
    assertThat(setAside(pair.source, "from")).singleElement().matches(SetAside::getKept);
  }

  /** The guest's first write would otherwise have to break that lock. */
  @Test
  void theLockOfAKilledServerIsGoneBeforeTheGuestArrives() throws IOException {
    bootOnImage();
    pair.seed();
    String seed = names(to);
    ImageServer server = serve(to, seed);
    server.connections.getFirst().writeZeroes(new Nbd.Extent(0, 4096));
    server.connections.getFirst().flush();
    server.kill();
    assertThat(locks(seed)).contains("client.");
    assertThatIOException().isThrownBy(pair::seed).withMessageContaining("open");
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> to.watchers(seed).isEmpty());

    pair.copy(1);
    assertThat(locks("web")).isEmpty();
    assertWhole();
  }

  @Test
  void noImageIsReplacedAndNoneWithSnapshotsOrAnotherWriterIsCopied() throws IOException {
    bootOnImage();
    to.create("web", MIB);
    assertThatIOException()
        .isThrownBy(pair::seed)
        .withMessageContaining("it already has an image rbd:to:");
    to.remove("web");

    try (Closeable _ = serve(from, "web")::close) {
      assertThatIOException()
          .isThrownBy(pair::seed)
          .withMessageContaining("another client has it open");
    }
    ceph.run("rbd snap create %s/web@backup".formatted(from.settings().pool()));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> disk().getObstacle().contains("rbd snap purge"));
    assertThatIOException().isThrownBy(pair::seed).withMessageContaining("RBD snapshots");
    assertThat(names(to)).isEmpty();
  }

  @Test
  void referencesReadWhatTheGuestHasJustWrittenAndDoNotKeepItsDiskFromMoving() throws IOException {
    bootOnImage();
    try (References.Blocks blocks =
        pair.source.folders.inPool(from.settings().diskOf("web")).orElseThrow().open()) {
      assertThat(blocks.nextData(0)).isEqualTo(8 * MIB);
      assertThat(blocks.nextData(12 * MIB)).isEqualTo(DISK_BYTES);
      write(20 * MIB);
      ByteBuffer all = ByteBuffer.allocate(DISK_BYTES + 4096);
      assertThat(blocks.read(0, all)).isEqualTo(DISK_BYTES);
      assertThat(all.hasRemaining()).isFalse();
      assertThat(Arrays.mismatch(all.array(), Arrays.copyOf(expected, all.limit()))).isEqualTo(-1);
      pair.copy(1);
    }
    assertWhole();
  }

  /** Ceph would never delete it from the trash. */
  @Test
  void anImageThatGetsASnapshotDuringItsMoveStaysWhereItIs() throws IOException {
    bootOnImage();
    pair.stream(1, () -> ceph.run("rbd snap create %s/web@late".formatted(from.settings().pool())));
    land(1);

    assertWhole();
    assertThat(names(from)).isEqualTo("web");
    assertThat(setAside(pair.source, "from")).isEmpty();
  }

  @Test
  void anImageThatWasRestoredIsNoLongerTheSpareOfItsFirstMove() throws IOException {
    shutOffOnImage();
    pair.seed();
    pair.copy(1);
    land(1);
    String id = from.settings().pool() + "/" + Iterables.getOnlyElement(from.trash().keySet());
    DeleteDisks first = DeleteDisks.newBuilder().setVm(VM).setAttempt(1).build();

    ceph.run("rbd trash restore " + id);
    ceph.run("rbd trash mv %s/web".formatted(from.settings().pool()));
    pair.source.deleteSetAside(first);
    assertThat(from.trash()).as("what the operator has put in the trash").hasSize(1);

    ceph.run("rbd trash restore " + id);
    to.remove("web");
    pair.seed();
    pair.copy(2);
    pair.restartAgents();
    land(2);
    assertThat(setAside(pair.source, "from")).singleElement().matches(SetAside::getKept);
    pair.source.deleteSetAside(first);
    assertThat(from.trash()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"db-2026-11-05T0300", "copy: (2) of db"})
  void anImageIsFoundMissingWhateverItsName(String name) throws IOException {
    assertThat(to.info(name)).isEmpty();
    assertThat(to.hasSnapshot("%s/%s@ready".formatted(to.settings().pool(), name))).isFalse();
    to.create(name, MIB);
    assertThat(to.info(name)).isPresent();
  }

  @Test
  void anObstacleThatHasGoneIsNewsWithNoFurtherListing() throws IOException {
    bootOnImage();
    ceph.run("rbd snap create %s/web@backup".formatted(from.settings().pool()));
    await().atMost(Duration.ofMinutes(1)).until(() -> !disk().getObstacle().isEmpty());
    assertThat(pair.source.hasNews()).isFalse();

    ceph.run("rbd snap purge --no-progress %s/web".formatted(from.settings().pool()));

    await().atMost(Duration.ofSeconds(40)).until(pair.source::hasNews);
    assertThat(disk().getObstacle()).isEmpty();
    assertThat(pair.source.hasNews()).isFalse();
  }

  /** A client waits in the same way in a full pool, and there it keeps its seed from going. */
  @Test
  void aServerThatCannotCloseItsCopyIsKilled() throws IOException {
    shutOffOnImage();
    var seeded =
        Workers.begin(() -> {
          pair.stream(DiskMoves.NO_ATTEMPT, () -> ceph.signalOsd("STOP"));
          return true;
        });
    try (Closeable _ = () -> ceph.signalOsd("CONT")) {
      assertThat(seeded).succeedsWithin(Duration.ofMinutes(2));
    }
  }

  private static ImageServer serve(RbdPool pool, String image) throws IOException {
    try (var options = new RbdOptions(pool, image)) {
      return new ImageServer(options.forServer(), image);
    }
  }

  private static RbdPool store(String name) throws IOException {
    String pool = "vms/" + name + tests;
    ceph.run("rbd namespace create " + pool);
    return poolNamed(pool);
  }

  private static RbdPool poolNamed(String pool) {
    return new RbdPool(
        PoolSettings.parse(
            "rbd:%s,mon=%s,user=guest,secret=%s".formatted(pool, ceph.monitorAddress, SECRET)),
        _ -> ceph.guest.key());
  }

  private void importImage(RbdPool pool, String name, byte[] content) throws IOException {
    ceph.run(
        "rbd import %s %s/%s"
            .formatted(
                Files.write(home.resolve("content"), content), pool.settings().pool(), name));
  }

  private void makeParent(RbdPool pool, byte[] content) throws IOException {
    importImage(pool, "base", content);
    for (String verb : List.of("create", "protect")) {
      ceph.run("rbd snap %s %s/base@ready".formatted(verb, pool.settings().pool()));
    }
  }

  private void bootOnImage() throws IOException {
    importImage(from, "web", expected);
    boot();
  }

  private void boot() throws IOException {
    boot(",conf=" + ceph.config);
  }

  private void boot(String options) throws IOException {
    boot(options, "scsi-hd");
  }

  private void boot(String options, String device) throws IOException {
    pair.kill();
    pair.boot(
        "-blockdev rbd,node-name=rbd,pool=vms,namespace=from%d,image=web%s,server.0.host=%s,server.0.port=6789"
            .formatted(tests, options, ceph.monitorAddress),
        "-device %s,id=rbd,drive=rbd".formatted(device));
  }

  private void write(int at) throws IOException {
    for (String command : List.of("write -q -P 7 %d 4096".formatted(at), "flush")) {
      assertThat(pair.qmp().human("qemu-io -d rbd \"%s\"".formatted(command))).isBlank();
    }
    Arrays.fill(expected, at, at + 4096, (byte) 7);
  }

  private GuestDisk disk() throws IOException {
    return pair.source.movableDisks(VM).stream()
        .filter(disk -> disk.getName().equals("rbd"))
        .findAny()
        .orElseThrow();
  }

  /** libvirt lets a QEMU close its images, which ends its watch at once. */
  private void land(long attempt) throws IOException {
    pair.quit();
    pair.source.settleDisks(pair.attempt(attempt), Ending.LEFT, false);
    pair.destination.settleDisks(pair.attempt(attempt), Ending.ARRIVED, false);
    pair.destination.end(pair.transfer);
  }

  private void assertWhole() throws IOException {
    Path flat = home.resolve("flat");
    Files.deleteIfExists(flat);
    ceph.run("rbd export %s/web %s".formatted(to.settings().pool(), flat));
    assertThat(Arrays.mismatch(Files.readAllBytes(flat), expected))
        .as("the first wrong byte")
        .isEqualTo(-1);
  }

  private static List<SetAside> setAside(QemuDiskMoves host, String store) throws IOException {
    return new Shelf(host.folders).list(store, (_, _) -> true);
  }

  private static String names(RbdPool pool) throws IOException {
    return ceph.run("rbd ls " + pool.settings().pool()).strip();
  }

  private String locks(String image) throws IOException {
    return ceph.run("rbd lock ls %s/%s".formatted(to.settings().pool(), image)).strip();
  }
}
