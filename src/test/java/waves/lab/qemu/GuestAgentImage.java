package waves.lab.qemu;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import waves.site.Json;

/** A Linux guest that runs this machine's own {@code qemu-ga}, and nothing else. */
record GuestAgentImage(Path kernel, Path initramfs) {
  /** The guest agent sets the hardware clock too, for which this kernel has no driver. */
  private static final String BUILD =
      """
      mkdir "$1.d" && cd "$1.d"
      mkdir dev sbin
      programs=(/bin/sh /bin/mount /sbin/insmod /usr/sbin/qemu-ga)
      for file in "${programs[@]}" $(ldd "${programs[@]}" | grep -o '/[^ ]* '); do
        install -D "$file" ".$file"
      done
      echo '#!/bin/sh' | tee init >sbin/hwclock
      /sbin/modprobe -S "${2#*vmlinuz-}" --show-depends -a virtio_pci virtio_console |
        awk '/^insmod/ && !seen[$2]++ { print $2 }' | while read -r module; do
          install -D "$module" ".$module"
          echo "/sbin/insmod $module" >>init
        done
      echo '/bin/mount -t devtmpfs dev /dev
        while :; do /usr/sbin/qemu-ga -t /dev -f /dev/pid -p /dev/vport*; done' >>init
      chmod +x init sbin/hwclock
      find . | cpio --quiet -o -H newc >"$1"
      """;

  static boolean installed() throws IOException {
    return Files.exists(Path.of("/usr/sbin/qemu-ga")) && LinuxImage.findKernel().isPresent();
  }

  static GuestAgentImage build(Path folder) throws IOException {
    var image = new GuestAgentImage(LinuxImage.findKernel().orElseThrow(), folder.resolve("qga"));
    Programs.run(List.of("bash", "-ec", BUILD, "-", "" + image.initramfs, "" + image.kernel));
    return image;
  }

  /** A lab guest's definition, with this system in place of its firmware, and no witness. */
  String replacing(String xml) {
    return xml.replaceFirst(
            "<loader.*</loader>",
            "<kernel>%s</kernel><initrd>%s</initrd><cmdline>console=null</cmdline>"
                .formatted(kernel, initramfs))
        .replaceFirst("(?s)<qemu:commandline>.*</qemu:commandline>", "")
        .replaceAll("(?i)(memory unit='KiB'>)\\d+", "$1196608")
        .replace(
            "</devices>",
            "<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>"
                + "</devices>");
  }

  static void setClock(LibvirtDaemon daemon, String vm) throws IOException {
    var _ = lag(daemon, vm); // The first answer is slow.
    var _ = ask(daemon, vm, "'guest-set-time','arguments':{'time':%d}".formatted(now().toNanos()));
  }

  /** At most how far the guest's clock is behind. */
  static Duration lag(LibvirtDaemon daemon, String vm) throws IOException {
    long nanos = Json.MAPPER.readTree(ask(daemon, vm, "'guest-get-time'")).get("return").asLong();
    return now().minusNanos(nanos);
  }

  private static Duration now() {
    return Duration.between(Instant.EPOCH, Instant.now());
  }

  private static String ask(LibvirtDaemon daemon, String vm, String command) throws IOException {
    String uri = "qemu+unix:///session?socket=" + LibvirtDaemon.socket(daemon.home);
    String line = ("{'execute':" + command + "}").replace('\'', '"');
    return Programs.run(List.of("virsh", "-c", uri, "qemu-agent-command", vm, line));
  }
}
