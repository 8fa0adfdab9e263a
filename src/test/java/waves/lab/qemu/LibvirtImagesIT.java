package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.hypervisor.RememberedDefinitions;
import waves.agent.hypervisor.RememberedDefinitions.Examination;
import waves.agent.hypervisor.SharedImages;
import waves.agent.hypervisor.ShutOffGuests;
import waves.agent.storage.Disk;
import waves.control.proto.AskedImage;
import waves.control.proto.GuestDisk;
import waves.control.proto.ImageUse;
import waves.control.proto.ImageUse.Verdict;

/** Every way in which a real libvirt domain can need an image makes that image used. */
@EnabledIf(value = "waves.lab.qemu.LibvirtDriverIT#installed", disabledReason = "needs libvirt")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(240)
class LibvirtImagesIT {
  private static final String STORE = "nfs";

  private Path folder;
  private Path store;
  private LibvirtDaemon daemon;
  private Hypervisor agent;
  private int tests;
  private String vm = "";
  private Path base;

  @BeforeAll
  void startHost() throws IOException {
    folder = Files.createTempDirectory("li");
    store = Files.createDirectory(folder.resolve("store"));
    Path home = Files.createDirectory(folder.resolve("a"));
    Path script = Programs.unpack("libvirt-host", home.resolve("libvirt-host"));
    daemon = new LibvirtDaemon(script, home, store, folder.resolve("probes"), home.resolve("log"));
    daemon.connect().close();
    URI uri =
        URI.create(
            "libvirt:%s?folder=%s&disks=%s&store=%s:%s&only=%s/"
                .formatted(
                    LibvirtDaemon.socket(home),
                    Files.createDirectory(home.resolve("agent")),
                    Files.createDirectory(folder.resolve("disks")),
                    STORE,
                    store,
                    home));
    agent = HypervisorDriver.of(uri).attach(uri, "a", () -> {});
  }

  @AfterAll
  void endHost() throws IOException {
    agent.close();
    daemon.close();
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  @BeforeEach
  void makeBase() throws IOException {
    vm = "vm" + ++tests;
    base = store.resolve(vm + "-base");
    run("qemu-img create -q -f raw", base, "1M");
    assertThat(useOfBase().getVerdict()).isEqualTo(Verdict.FREE);
  }

  @Test
  void aSnapshotStillRestsOnABaseThatItsGuestHasLeft() throws IOException {
    Path overlay = overlay("qcow2", base, "raw");
    define(fileDisk("qcow2", overlay));
    virsh("snapshot-create-as", vm, "good", "--disk-only");
    Path top = overlay.resolveSibling(overlay.getFileName() + ".good");
    run("qemu-img rebase -f qcow2 -b", "", top);
    virsh("detach-disk", vm, "vda", "--config");
    virsh("attach-disk", vm, top, "vda", "--subdriver=qcow2", "--config");
    assertUsed();
    assertThat(agent.capability(HostStorage.class).orElseThrow().opened(vm).files())
        .contains(base.toString());
    assertThat(agent.capability(DiskMoves.class).orElseThrow().movableDisks(vm))
        .filteredOn(GuestDisk::getOnlyInSnapshots)
        .map(GuestDisk::getPath)
        .containsExactly(overlay.toString());
  }

  @Test
  void anOverlayThatARevertHasDeletedIsNotInUse() throws IOException {
    Path overlay = overlay("qcow2", base, "raw");
    define(fileDisk("qcow2", overlay));
    virsh("snapshot-create-as", vm, "first", "--disk-only");
    virsh("snapshot-create-as", vm, "second", "--disk-only");
    Path discarded = overlay.resolveSibling(overlay.getFileName() + ".second");
    var storage = agent.capability(HostStorage.class).orElseThrow();
    assertThat(storage.opened(vm).files()).contains(discarded.toString());

    // These are a revert's steps, which libvirt takes itself only from 9.9 on.
    virsh("detach-disk", vm, "vda", "--config");
    virsh("attach-disk", vm, overlay, "vda", "--subdriver=qcow2", "--config");
    Files.delete(discarded);
    Path needed = overlay.resolveSibling(overlay.getFileName() + ".first");
    Files.delete(needed);

    assertThat(storage.opened(vm).files())
        .contains(needed.toString())
        .doesNotContain(discarded.toString());
  }

  @Test
  void aListingExaminesTheDefinitionsThatHaveChangedAndOnlyAFewOthers() throws IOException {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      vm = "many" + i;
      names.add(vm);
      define(fileDisk("qcow2", overlay("qcow2", base, "raw")));
    }
    Hypervisor mover = ShutOffGuests.moverOf(agent).orElseThrow();
    var remembered = mover.capability(RememberedDefinitions.class).orElseThrow();
    var _ = mover.guests();
    List<Examination> first =
        names.stream().map(name -> remembered.examinationOf(name).orElseThrow()).toList();

    assertThat(mover.guests()).map(guest -> guest.vm()).containsAll(names);
    assertThat(names)
        .filteredOn(name -> !first.contains(remembered.examinationOf(name).orElseThrow()))
        .hasSizeLessThanOrEqualTo(16);

    Path other = store.resolve("other-base");
    run("qemu-img create -q -f raw", other, "1M");
    for (String name : names) {
      run("qemu-img rebase -u -f qcow2 -F raw -b", other, store.resolve(name + "-overlay"));
    }
    await().until(remembered::haveChanged);
    await()
        .untilAsserted(() -> {
          var _ = mover.guests();
          assertThat(remembered.haveChanged()).isFalse();
        });
    for (String name : names) {
      assertThat(remembered.examinationOf(name).orElseThrow().opened().disks())
          .map(Disk::name)
          .contains(other.toString());
      virsh("undefine", name);
    }
  }

  @Test
  void aSavedGuestHasTheDisksThatItWasSavedWith() throws IOException {
    define("");
    virsh("start", vm);
    virsh("attach-disk", vm, overlay("qcow2", base, "raw"), "vda", "--subdriver=qcow2", "--live");
    virsh("managedsave", vm);
    assertUsed();
  }

  @Test
  void aVolumeOfAPoolThatIsNotActiveHasItsChain() throws IOException {
    Path overlay = overlay("qcow2", base, "raw");
    virsh("pool-define-as", vm, "dir", "--target", store);
    define(
        "<disk type='volume'><driver type='qcow2'/><source pool='%s' volume='%s'/><target dev='vda'/></disk>"
            .formatted(vm, overlay.getFileName()));
    assertUsed();
  }

  @Test
  void anImageOfAnotherFormatHasItsChain() throws IOException {
    define(fileDisk("qed", overlay("qed", base, "raw")));
    assertUsed();
  }

  @Test
  void aChainOfMoreThanAHundredImagesIsRead() throws IOException {
    String chain = "<format type='raw'/><source file='%s'/><backingStore/>".formatted(base);
    for (int i = 0; i < 150; i++) {
      chain =
          "<format type='qcow2'/><source file='%s'/><backingStore type='file'>%s</backingStore>"
              .formatted(store.resolve(vm + "-" + i), chain);
    }
    define(
        fileDisk("qcow2", store.resolve(vm))
            .replace("</disk>", "<backingStore type='file'>" + chain + "</backingStore></disk>"));
    assertUsed();
  }

  @Test
  void noImageIsFreeWhileAHeaderCannotBeRead() throws IOException {
    Path damaged = Files.writeString(store.resolve(vm), "no header");
    define(fileDisk("qcow2", damaged));
    assertThat(useOfBase().getVerdict())
        .as("if the agent itself sees no header")
        .isEqualTo(Verdict.FREE);
    virsh("undefine", vm);
    define(fileDisk("qed", damaged));
    ImageUse use = useOfBase();
    virsh("undefine", vm);
    assertThat(use.getVerdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(use.getReason()).contains(vm, damaged.toString());
  }

  /** The leader would otherwise expect the base to stay on the store. */
  @Test
  void aShutOffDiskOnAStoreIsListedWithItsChain() throws IOException {
    define(fileDisk("qcow2", overlay("qcow2", base, "raw")));
    assertThat(agent.capability(DiskMoves.class).orElseThrow().movableDisks(vm))
        .singleElement()
        .matches(disk -> disk.getBacking().getFormat().equals("raw"));
  }

  @Test
  void aLocalBaseGoesWithAnOverlayThatHasASnapshot() throws IOException {
    Path local = Files.move(base, folder.resolve("disks").resolve(vm));
    define(fileDisk("qcow2", overlay("qcow2", local, "raw")));
    virsh("snapshot-create-as", vm, "good");
    assertThat(agent.capability(DiskMoves.class).orElseThrow().movableDisks(vm))
        .singleElement()
        .matches(disk -> disk.getStore().equals(STORE) && disk.getReadOnlyFiles() == 1);
  }

  @Test
  void twoHardLinksAreListedAsOneImage() throws IOException {
    DiskMoves disks = agent.capability(DiskMoves.class).orElseThrow();
    define(fileDisk("raw", base));
    List<Long> keys = disks.movableDisks(vm).getFirst().getImageKeysList();
    vm += "-twin";
    define(fileDisk("raw", Files.createLink(store.resolve(vm), base)));
    assertThat(disks.movableDisks(vm).getFirst().getImageKeysList()).containsAnyElementsOf(keys);

    virsh("detach-disk", vm, "vda", "--config");
    assertThat(disks.movableDisks(vm)).isEmpty();
  }

  private void assertUsed() throws IOException {
    assertThat(useOfBase().getReason()).isEqualTo(vm + " uses it");
  }

  private ImageUse useOfBase() throws IOException {
    AskedImage asked = AskedImage.newBuilder().setName(vm + "-base").build();
    return agent
        .capability(SharedImages.class)
        .orElseThrow()
        .usesHere(STORE, List.of(asked))
        .getFirst();
  }

  private Path overlay(String format, Path lower, String lowerFormat) throws IOException {
    Path overlay = store.resolve(vm + "-overlay");
    run("qemu-img create -q -f", format, "-F", lowerFormat, "-b", lower, overlay);
    return overlay;
  }

  private static String fileDisk(String format, Path file) {
    return "<disk type='file'><driver type='%s'/><source file='%s'/><target dev='vda'/></disk>"
        .formatted(format, file);
  }

  private void define(String disks) throws IOException {
    String xml =
        """
        <domain type='qemu'><name>%s</name><memory>16384</memory>
        <os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>
        <devices><controller type='usb' model='none'/><memballoon model='none'/>%s</devices></domain>
        """;
    virsh("define", Files.writeString(folder.resolve("domain.xml"), xml.formatted(vm, disks)));
  }

  private void virsh(Object... words) throws IOException {
    run("virsh -c qemu+unix:///session?socket=" + LibvirtDaemon.socket(daemon.home), words);
  }

  private static void run(String words, Object... more) throws IOException {
    Process process =
        new ProcessBuilder(
                Stream.concat(Stream.of(words.split(" ")), Stream.of(more).map(String::valueOf))
                    .toList())
            .redirectErrorStream(true)
            .start();
    String said = process.inputReader(UTF_8).readAllAsString();
    assertThat(process.onExit().join().exitValue()).as(said).isZero();
  }
}
