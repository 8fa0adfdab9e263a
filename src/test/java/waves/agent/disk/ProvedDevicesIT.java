package waves.agent.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.agent.disk.DiskPair.VM;
import static waves.agent.disk.DiskPair.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import waves.agent.kinds.ProvedKinds;
import waves.agent.kinds.Trait.Aspect;
import waves.control.proto.GuestDisk;

/** Each device of the table has a disk that moves, so a row without one fails here. */
@EnabledIf(value = "waves.lab.qemu.QemuDriverIT#installed", disabledReason = "needs QEMU 10")
@Timeout(120)
class ProvedDevicesIT {
  private static final Map<String, String> OPTIONS =
      Map.of(
          "virtio-blk-device", "-device virtio-blk-pci,id=own,drive=own",
          "scsi-hd", "-device qemu-xhci -device usb-storage,id=own,drive=own",
          "ide-hd", "-device ide-hd,id=own,drive=own",
          "nvme", "-device nvme,serial=1,id=own,drive=own",
          "nvme-ns", "-device nvme,serial=1 -device nvme-ns,id=own,drive=own",
          "floppy", "-device floppy,id=own,drive=own",
          "sd-card", "-device sdhci-pci -device sd-card,id=own,drive=own");

  @TempDir Path folder;
  private DiskPair pair;
  private Path image;

  @BeforeEach
  void makeHosts() throws IOException {
    pair = new DiskPair(folder, folder, "raw", "raw");
    pair.kill();
    image = folder.resolve("a/image");
    run("qemu-img create -q -f raw", image, "1M");
  }

  @AfterEach
  void end() throws IOException {
    pair.close();
  }

  static Set<String> provedDevices() {
    return ProvedKinds.proved(Aspect.DEVICE);
  }

  private GuestDisk boot(String device) throws IOException {
    pair.boot(
        requireNonNull(OPTIONS.get(device), device),
        "-blockdev raw,node-name=own,discard=unmap,file.driver=file,file.filename=" + image);
    return pair.source.movableDisks(VM).stream()
        .filter(disk -> disk.getPath().equals(image.toString()))
        .findAny()
        .orElseThrow();
  }

  private void io(String command) throws IOException {
    String device =
        Drive.writtenDevices(pair.qmp()).stream()
            .filter(each -> each.at("/inserted/node-name").asText().equals("own"))
            .findAny()
            .orElseThrow()
            .path("qdev")
            .asText();
    assertThat(pair.qmp().human("qemu-io -d %s \"%s\"".formatted(device, command))).isBlank();
  }

  @ParameterizedTest
  @MethodSource("provedDevices")
  void aDiskArrivesWithWhatItsDeviceWroteAndTrimmedAfterItsSeed(String device) throws IOException {
    pair.copyOnly(boot(device).getName(), "", "");
    io("write -q -P 1 0 128k");
    pair.seed();
    io("write -q -P 2 256k 4k");
    io("discard -q 0 64k");
    pair.copy(2);
    assertThat(folder.resolve("b/image")).hasSameBinaryContentAs(image);
  }

  @Test
  void aRawFileDirectlyBeneathAFilterArrives() throws IOException {
    pair.boot(
        "-blockdev copy-on-read,node-name=own,file.driver=file,file.filename=" + image,
        "-device scsi-hd,id=own,drive=own");
    pair.copyOnly("own", "", "");
    pair.seed();
    io("write -q -P 2 256k 4k");
    pair.copy(2);
    assertThat(folder.resolve("b/image")).hasSameBinaryContentAs(image);
  }

  @Test
  void anyOtherDeviceIsRefused() throws IOException {
    assertThat(boot("sd-card").getObstacle()).contains("its device is a sd-card");
  }
}
