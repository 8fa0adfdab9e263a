package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.tuple;
import static waves.lab.qemu.ScriptedLeader.until;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import waves.agent.libvirt.Domain;
import waves.agent.libvirt.Libvirt;
import waves.control.proto.DeleteDisks;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.control.proto.Outcome;
import waves.control.proto.TransferReport.Stage;

@EnabledIf(value = "waves.lab.qemu.LibvirtDriverIT#installed", disabledReason = "needs libvirt")
class LibvirtDiskMovesIT extends DiskMovesContract {
  private final Map<String, LibvirtDaemon> daemons = new HashMap<>();

  @Override
  String makeHost(String host) throws IOException {
    Path home = folder.resolve(host);
    Path script = Programs.unpack("libvirt-host", home.resolve("libvirt-host"));
    daemons.put(
        host,
        new LibvirtDaemon(
            script, home, folder.resolve("shared"), folder.resolve("probes"), home.resolve("log")));
    connect(host).close();
    return "libvirt:%s?folder=%s"
        .formatted(LibvirtDaemon.socket(home), Files.createDirectory(home.resolve("agent")));
  }

  @Override
  void boot(String host) throws IOException {
    var disks = new StringBuilder();
    for (String format : FORMATS) {
      disks.append(
          "<disk type='file'><driver type='%s'/><source file='%s'/><target dev='vd%c' bus='virtio'/></disk>"
              .formatted(format, image(host, format), 'a' + FORMATS.indexOf(format)));
    }
    String xml =
        """
        <domain type='qemu'>
          <name>%s</name><uuid>%s</uuid><memory unit='b'>%d</memory>
          <os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>
          <devices><controller type='usb' model='none'/><memballoon model='none'/>%s</devices>
        </domain>
        """;
    try (Libvirt libvirt = connect(host)) {
      libvirt.start(
          libvirt.define(
              xml.formatted(vm, UUID.nameUUIDFromBytes(vm.getBytes(UTF_8)), MEMORY_BYTES, disks)));
    }
  }

  @Override
  JsonNode call(String host, String command, Map<String, ?> arguments) throws IOException {
    try (Libvirt libvirt = connect(host)) {
      return libvirt.monitor(libvirt.find(vm).orElseThrow()).call(command, arguments);
    }
  }

  @Override
  void kill(String host) throws IOException {
    try (Libvirt libvirt = connect(host)) {
      libvirt.destroy(libvirt.find(vm).orElseThrow());
    }
  }

  @Override
  void endHosts() throws IOException {
    for (LibvirtDaemon daemon : daemons.values()) {
      daemon.close();
    }
  }

  private Libvirt connect(String host) throws IOException {
    return requireNonNull(daemons.get(host)).connect();
  }

  private String virsh() {
    return "virsh -c qemu+unix:///session?socket=" + LibvirtDaemon.socket(folder.resolve("a"));
  }

  private void restartWith(String settings, String device) throws IOException {
    kill("a");
    try (Libvirt libvirt = connect("a")) {
      String xml = libvirt.xml(libvirt.find(vm).orElseThrow(), 0);
      libvirt.start(
          libvirt.define(
              xml.replaceFirst("(?s)<cpu .*</cpu>", "")
                  .replace("</devices>", device + "</devices>" + settings)));
    }
  }

  private String obstacle() {
    return leader.listing("a").getGuestsList().stream()
        .filter(guest -> guest.getVm().equals(vm))
        .findAny()
        .orElseThrow()
        .getObstacle();
  }

  /** A daemon that found that job would resume the old copy, and no lock would refuse it. */
  @Test
  void anOldCopyThatNoLockHoldsIsNotDroppedThroughAJob() throws IOException {
    restartWith(
        "<maxMemory slots='1' unit='G'>1</maxMemory>"
            + "<cpu><numa><cell cpus='0' memory='16' unit='M'/></numa></cpu>",
        "<memory model='virtio-mem'><target><size unit='M'>2</size><node>0</node>"
            + "<block unit='M'>2</block><requested>0</requested></target></memory>");
    land(ready());
    assertThat(folder.resolve("a/cache/libvirt/qemu/log", vm + ".log"))
        .content()
        .doesNotContain("reason=migrated")
        .containsPattern("(?s)initiating migration.*reason=destroyed");
  }

  @Test
  void aGuestWhoseOnlySharedFileHasNoLockIsNotMovedLive() throws IOException {
    Path shared = Files.createDirectories(folder.resolve("shared"));
    run("truncate -s 1M", shared.resolve("quorum"), shared.resolve("own"));
    run(virsh(), "attach-disk", vm, shared.resolve("quorum"), "vdc", "--mode=shareable");
    assertThat(obstacle()).contains("shares the shareable disk " + shared.resolve("quorum"));
    run(virsh(), "attach-disk", vm, shared.resolve("own"), "vdd");
    assertThat(obstacle()).isEmpty();
    endTransfer();
  }

  @Test
  void aLocalDiskThatIsOnlyInTheStoredDefinitionGoesAlong() throws IOException {
    Files.writeString(image("a", "later"), "for the next boot");
    run(virsh(), "attach-disk", vm, image("a", "later"), "vdc", "--config");
    beginAgain("file " + image("a", "later"));
    var _ = seed();
    land(ready());
    assertThat(image("b", "later")).hasContent("for the next boot");
    assertThat(image("a", "later")).doesNotExist();
    assertThat(storedXml("b")).contains(image("b", "later") + "'");
  }

  @Test
  void aDiskWhoseNameIsTakenGetsAnother() throws IOException {
    var _ = seed();
    Files.createDirectory(image("b", "raw").getParent());
    Files.writeString(image("b", "raw"), "somebody's");
    land(ready());
    assertThat(image("b", "raw")).hasContent("somebody's");
    Matcher named = Pattern.compile(image("b", "raw") + "-\\w{8}").matcher(storedXml("b"));
    assertThat(named.find()).isTrue();
    kill("b");
    assertWhole("raw", Path.of(named.group()));
  }

  @Test
  void aSeedOutlastsItsGuestsShutdownAndItsNextStart() throws IOException {
    List<GuestDisk> running = listedDisks();
    var _ = seed();
    write("a");
    kill("a");
    assertThat(until(this::listedDisks, _ -> isListedAsShutOff()))
        .map(GuestDisk::getName, GuestDisk::getSizeBytes)
        .isEqualTo(
            running.stream().map(disk -> tuple(disk.getName(), disk.getSizeBytes())).toList());
    assertSeededAgainCheaply();
    run(virsh(), "start", vm);
    assertSeededAgainCheaply();
    land(ready());
    assertWhole("b");
  }

  private void assertSeededAgainCheaply() {
    double before =
        until(
                () -> leader.transfer("a", transfer.getId()),
                report -> report.getStage() != Stage.SEEDED)
            .getProgress()
            .getSentBytes();
    assertThat(seed().getProgress().getSentBytes() - before).isLessThan(2 * MIB);
  }

  @Test
  void aShutOffGuestThatIsDefinedAnewInItsSwitchoverCannotUseItsOldImages() throws IOException {
    kill("a");
    String xml = storedXml("a");
    var _ = seed();
    var attempt = readyShutOff();
    try (Libvirt libvirt = connect("a")) {
      assertThatIOException()
          .isThrownBy(() -> run("qemu-io -f raw -c", "write 0 512", image("a", "raw")))
          .withMessageContaining("lock");
      // The agent bars it again within half a second, so this may be refused for either reason.
      assertThatIOException().isThrownBy(() -> libvirt.start(libvirt.define(xml)));
    }
    land(attempt);
    assertWhole("b");
    assertThat(image("a", "raw")).doesNotExist();
  }

  private boolean isListedAsShutOff() {
    return leader.listing("a").getShutOffGuestsList().stream()
        .anyMatch(guest -> guest.getVm().equals(vm));
  }

  private List<GuestDisk> listedDisks() {
    Listing listing = leader.listing("a");
    return Stream.concat(listing.getGuestsList().stream(), listing.getShutOffGuestsList().stream())
        .filter(guest -> guest.getVm().equals(vm))
        .flatMap(guest -> guest.getDisksList().stream())
        .toList();
  }

  /** Ends the transfer, and begins one that also has these files. */
  private void beginAgain(String... files) {
    endTransfer();
    begin("a", "b", "", files);
  }

  /** A virtio disk leaves once its guest agrees, as the write to the ACPI eject port says here. */
  @Test
  void aDiskThatIsUnpluggedWhileItIsReadIsClosed() throws IOException {
    seedSlowly();
    run(virsh(), "detach-device-alias", vm, "virtio-disk0", "--live");
    assertThat(human("a", "o /w 0xae10 0") + human("a", "o /w 0xae08 4")).isBlank();
    until(() -> run(virsh(), "domblklist", vm), disks -> !disks.contains("vda"));
    endTransfer();
    assertThat(human("a", "info block -n"))
        .contains(image("a", "raw").toString())
        .doesNotContain(image("a", "qcow2").toString(), "/base");
  }

  @Test
  void aGuestThatMovesToAStoreIsDefinedWithItsCopies() throws IOException {
    assertBootsFromItsCopies();
  }

  @Test
  void aDiskThatTheNextBootNamesOtherwiseIsDefinedAsItsCopy() throws IOException {
    Path link = Files.createSymbolicLink(image("a", "current"), image("a", "qcow2"));
    edit(image("a", "qcow2") + "'", link + "'");
    edit("<target dev='vdb'", "<readonly/><target dev='vdb'");
    assertBootsFromItsCopies();
  }

  @Test
  void aLateEditDoesNotPointTheNextBootAtTheOldImage() throws IOException {
    Path shared = Files.createDirectories(folder.resolve("shared"));
    Path link = Files.createLink(shared.resolve(vm), image("a", "raw"));
    var attempt = ready();
    edit(image("a", "raw") + "'", link + "'");
    landDestinationFirst(attempt);
    assertThat(storedXml("b")).contains(image("b", "raw") + "'").doesNotContain(link.toString());
    assertThat(storedXml("a")).contains(link.toString());
  }

  @Test
  void anOwnerCannotBootAGuestWhoseSwitchoverIsHeldUp() throws IOException {
    var attempt = ready();
    until(() -> storedXml("a"), xml -> xml.contains("switching over"));
    kill("a");
    try (Libvirt libvirt = connect("a")) {
      assertThatIOException()
          .isThrownBy(() -> libvirt.start(libvirt.find(vm).orElseThrow()))
          .withMessageContaining("switching over");
    }
    land(attempt);
    assertWhole("b");
    assertThat(storedXml("b")).doesNotContain("switching over");
  }

  @Test
  void anyOtherLateEditFollowsTheDisks() throws IOException {
    var attempt = ready();
    edit("</name>", "</name><title>late</title>");
    landDestinationFirst(attempt);
    assertThat(until(() -> storedXml("b"), xml -> xml.contains("<title>late")))
        .contains(image("b", "raw") + "'");
  }

  @Test
  void anImageOnWhichAShutOffGuestRestsIsNotDeleted() throws IOException {
    var attempt = ready();
    land(attempt);
    String old = until(() -> setAside("a"), all -> all.size() == 2).getLast().getPath();
    Path overlay = folder.resolve("rescue");
    run("qemu-img create -f qcow2 -F raw -b", old, overlay);
    String xml =
        """
        <domain type='qemu'><name>rescue</name><memory>16384</memory><os><type>hvm</type></os>
        <devices><disk type='file'><driver type='qcow2'/><source file='%s'/><target dev='vda'/></disk>
        </devices></domain>
        """;
    try (Libvirt libvirt = connect("a")) {
      Domain rescue = libvirt.define(xml.formatted(overlay));
      leader.delete("a", DeleteDisks.newBuilder().setVm(vm).setAttempt(attempt.getId()));
      until(() -> setAside("a"), List::isEmpty);
      libvirt.undefine(rescue);
    }
    assertThat(Path.of(old)).exists();
  }

  private String storedXml(String host) throws IOException {
    try (Libvirt libvirt = connect(host)) {
      return libvirt.xml(libvirt.find(vm).orElseThrow(), Libvirt.XML_INACTIVE);
    }
  }

  @Test
  void anImageThatTheNextBootRestsOnIsNotLeftBehind() throws IOException {
    Path raw = image("a", "raw");
    run("qemu-img create -f qcow2 -F raw -u -b", raw, folder.resolve("overlay"), "1M");
    String disk = "type='%s'/>\n      <source file='%s'";
    edit(disk.formatted("raw", raw), disk.formatted("qcow2", folder.resolve("overlay")));
    var attempt = admit();
    until(
        () -> String.valueOf(leader.attempt("a", attempt.getId())),
        report -> report.contains("as a backing image"));
    end(attempt, Outcome.ABORTED);
    endTransfer();
  }

  private void edit(String part, String replacement) throws IOException {
    String xml = storedXml("a");
    assertThat(xml).contains(part);
    try (Libvirt libvirt = connect("a")) {
      var _ = libvirt.define(xml.replace(part, replacement));
    }
  }

  private void assertBootsFromItsCopies() throws IOException {
    endTransfer();
    begin("a", "b", "store-b");
    land(ready());
    kill("b");
    try (Libvirt libvirt = connect("b")) {
      Domain domain = libvirt.find(vm).orElseThrow();
      libvirt.start(domain);
      for (String format : FORMATS) {
        Path copy = folder.resolve("b/store", vm, format);
        assertThat(libvirt.xml(domain, 0))
            .contains(copy.toString())
            .doesNotContain(folder.resolve("a") + "/");
        assertWhole(format, copy);
      }
    }
  }
}
