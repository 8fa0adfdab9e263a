package waves.lab.qemu;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static waves.agent.hypervisor.Capable.handshake;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import waves.KnownBug;
import waves.agent.disk.FaultyStorage;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.StopRefusedException;
import waves.agent.qemu.OpenImages;
import waves.agent.qemu.QemuCommands;
import waves.agent.storage.Disk;
import waves.agent.storage.Volumes;
import waves.site.Json;
import waves.site.Store;

/** A destination's QEMU must have opened the volumes that its source's has. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
final class QemuVolumesIT extends OrdinaryQemus {
  private final List<Process> servers = new ArrayList<>();

  @BeforeEach
  void makeImages() throws IOException {
    for (String image : List.of("one", "two")) {
      run("qemu-img", "create", "-fqcow2", root + "/" + image, "1M");
    }
  }

  @AfterEach
  void endServers() {
    servers.forEach(Process::destroyForcibly);
  }

  @Test
  void anotherFileASwapOrAMissingDiskIsRefusedAndALinkToTheSameFileIsNot() throws IOException {
    boot(PLAIN + drive("a", root + "/one") + drive("b", root + "/two"), 64 * MIB);
    Files.copy(root.resolve("two"), root.resolve("copy"));
    assertRefused(drive("a", root + "/one") + drive("b", root + "/copy"), "another volume");
    assertRefused(drive("a", root + "/two") + drive("b", root + "/one"), "another volume");
    assertRefused(drive("a", root + "/one"), "has 1 disks");

    Files.createSymbolicLink(root.resolve("link"), root.resolve("two"));
    assertMoves(drive("b", root + "/link") + drive("a", root + "/one"));
  }

  @Test
  void anImageThatWasReplacedOrDeletedUnderItsGuestIsListedAndRefused() throws IOException {
    run("qemu-img", "create", "-fqcow2", "-Fqcow2", "-bone", root + "/top");
    boot(PLAIN + drive("a", root + "/top"), 64 * MIB);
    Files.move(root.resolve("one"), root.resolve("original"));
    assertKeptAtSource("one has been deleted or renamed");
    Files.move(root.resolve("two"), root.resolve("one"));
    assertKeptAtSource("one has been replaced");

    Files.move(root.resolve("original"), root.resolve("one"), REPLACE_EXISTING);
    assertThat(source.guests().getFirst().obstacle()).isEmpty();
    assertMoves(drive("a", root + "/top"));
  }

  /** QEMU has both files open, so only the lock of each node shows which is whose. */
  @Test
  void twoImagesThatHaveSwappedNamesAreRefused() throws IOException {
    boot(PLAIN + drive("a", root + "/one") + drive("b", root + "/two"), 64 * MIB);
    Files.move(root.resolve("one"), root.resolve("three"));
    Files.move(root.resolve("two"), root.resolve("one"));
    Files.move(root.resolve("three"), root.resolve("two"));
    assertThatIOException()
        .isThrownBy(() -> handshake(source).describe(VM))
        .withMessageContaining("has been replaced");
    assertKeptAtSource("has been replaced");
  }

  /** The destination would open a writable image again by its path when it takes the disks. */
  @Test
  void aGuestWhoseImageIsReplacedDuringItsCopyIsNotStopped() throws IOException {
    boot(PLAIN + drive("a", root + "/one"), 64 * MIB);
    var _ = handshake(source).describe(VM);
    try (var _ = source.startSending(VM, 1)) {
      Files.move(root.resolve("two"), root.resolve("one"), REPLACE_EXISTING);
      assertThatThrownBy(() -> source.stopAndFinish(VM))
          .isInstanceOf(StopRefusedException.class)
          .hasMessageContaining("has been replaced");
    }
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  @KnownBug(value = "image-replaced-in-the-pause-goes-unseen", failsWith = "the last check")
  void norIsOneWhoseImageIsReplacedInItsPauseHandedOver() throws IOException {
    boot(PLAIN + drive("a", root + "/one"), 64 * MIB);
    var _ = handshake(source).describe(VM);
    try (var out = source.startSending(VM, 1)) {
      CompletableFuture<Boolean> sent = discard(out);
      source.stopAndFinish(VM);
      sent.join();
      Files.move(root.resolve("two"), root.resolve("one"), REPLACE_EXISTING);
      assertThat(
              catchThrowable(
                  () -> source.capability(ChangeCheck.class).orElseThrow().requireUnchanged(VM, 1)))
          .as("the last check")
          .isNotNull();
    }
  }

  /** The agent may not see another user's open files, as here where the QEMU seems to be init. */
  @Test
  void aDeviceThatIsReplacedWhileTheAgentWatchesIsFoundWithoutSeeingOpenFiles() throws IOException {
    Path link = Files.createSymbolicLink(root.resolve("device"), Path.of("/dev/zero"));
    boot(PLAIN + drive("a", link.toString()).replace("qcow2", "raw"), 64 * MIB);
    var hidden =
        new QemuCommands() {
          @Override
          public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
            return command.equals("query-cpus-fast")
                ? Json.MAPPER.readTree("[{\"thread-id\": 1}]")
                : monitor(command, arguments);
          }

          @Override
          public void close() {}
        };
    var images = new OpenImages(_ -> false);
    assertThat(images.obstacle(hidden, _ -> false)).isEmpty();
    Files.delete(link);
    Files.createSymbolicLink(link, Path.of("/dev/full"));
    assertThat(images.obstacle(hidden, _ -> false).orElseThrow()).contains("has been replaced");
  }

  private void assertKeptAtSource(String why) throws IOException {
    assertThat(source.guests().getFirst().obstacle()).contains(why);
    assertThatIOException()
        .isThrownBy(() -> handshake(source).describe(VM))
        .withMessageContaining(why);
  }

  /** A replica is storage in which the source does not find what the destination has written. */
  @Test
  @EnabledIf(value = "waves.agent.disk.FaultyStorage#available", disabledReason = "needs FUSE")
  void theSourceMustFindTheDestinationsTokenBesideASharedImage() throws IOException {
    try (var storage = new FaultyStorage(root)) {
      Path image = Files.copy(root.resolve("one"), storage.folder.resolve("image"));
      boot(PLAIN + drive("a", image.toString()), 64 * MIB);
      byte[] description = handshake(source).describe(VM);
      byte[] answer = handshake(destination).prepare(VM, 1, description);
      assertThat(MoreFiles.listFiles(storage.folder)).hasSize(2);
      handshake(source).accept(VM, answer);
      assertThat(MoreFiles.listFiles(storage.folder)).containsExactly(image);
      assertThatIOException()
          .isThrownBy(() -> handshake(source).accept(VM, answer))
          .withMessageContaining("such as a replica");
      assertMoves(drive("a", image.toString()));
    }
  }

  @Test
  void anotherNbdServerIsRefused() throws IOException {
    String one = serve("one");
    boot(PLAIN + drive("a", one), 64 * MIB);
    assertRefused(drive("a", serve("two")), "cannot prove");
    assertMoves(drive("a", one));
  }

  @Test
  void aVhostUserDiskIsNeitherProvedNorTraced() throws IOException {
    String atSource = vhostUser("one");
    boot(atSource, 64 * MIB);
    Disk disk = source.capability(HostStorage.class).orElseThrow().opened(VM).disks().getFirst();
    assertThat(new Volumes(List.of()).servers(disk)).containsExactly(Store.ANYWHERE);
    Files.writeString(root.resolve("b.cfg"), vhostUser("two"));
    assertThatThrownBy(() -> copy(64 * MIB))
        .isInstanceOf(GuestRefusedException.class)
        .hasMessageContaining("cannot prove that vhost-user-blk:");
  }

  /** Serves the image, and returns a whole configuration that uses it. */
  private String vhostUser(String image) throws IOException {
    Path socket = root.resolve(image + ".vhost");
    servers.add(
        new ProcessBuilder(
                "qemu-storage-daemon",
                "--blockdev=file,node-name=f,filename=" + root.resolve(image),
                "--export=vhost-user-blk,id=e,node-name=f,addr.type=unix,addr.path=" + socket)
            .start());
    await().until(() -> Files.exists(socket));
    return PLAIN
        + """
        memory-backend = "ram"
        [object "ram"]
        qom-type = "memory-backend-memfd"
        size = "64M"
        [chardev "store"]
        backend = "socket"
        path = "%s"
        [device]
        driver = "vhost-user-blk"
        chardev = "store"
        """
            .formatted(socket);
  }

  private String serve(String image) throws IOException {
    String socket = root + "/" + image + ".nbd";
    servers.add(
        new ProcessBuilder("qemu-nbd", "-fraw", "-t", "-e0", "-k", socket, root + "/" + image)
            .start());
    await().until(() -> Files.exists(root.resolve(image + ".nbd")));
    return "nbd+unix:///?socket=" + socket;
  }

  private static String drive(String name, String file) {
    return """
    [drive "%s"]
    if = "none"
    format = "qcow2"
    file = "%s"
    [device "vd%1$s"]
    driver = "virtio-blk-device"
    drive = "%1$s"
    """
        .formatted(name, file);
  }

  private void assertRefused(String drives, String why) throws IOException {
    Files.writeString(root.resolve("b.cfg"), PLAIN + drives);
    assertThatThrownBy(() -> copy(64 * MIB))
        .isInstanceOf(GuestRefusedException.class)
        .hasMessageContaining(why);
    destination.destroy(VM, 1);
    assertThat(states(destination)).isEmpty();
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  private void assertMoves(String drives) throws IOException {
    Files.writeString(root.resolve("b.cfg"), PLAIN + drives);
    copy(64 * MIB);
    destination.resume(VM, 1);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
  }
}
