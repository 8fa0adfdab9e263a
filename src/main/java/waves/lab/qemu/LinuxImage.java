package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import waves.world.GuestLoad;

/** A small Linux guest: this machine's own kernel, its disk driver, and {@code init.c}. */
record LinuxImage(Path kernel, Path initramfs) {
  static final long LEAST_BYTES = 128 * GuestAssembler.MIB;

  private static final String KERNEL_PREFIX = "vmlinuz-";
  private static final int PAGE_BYTES = 4096;
  private static final int PROGRAM_MODE = 0x81ed;

  /** The kernel needs some of what is free when its program starts. */
  private static final double MOST_FILLED_PCT = 70;

  /** One in {@code /boot} that can be read, and has its modules. */
  static Optional<Path> findKernel() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("/boot"))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(KERNEL_PREFIX))
          .filter(Files::isReadable)
          .filter(file -> Files.isDirectory(Path.of("/lib/modules", version(file))))
          .max(Comparator.naturalOrder());
    }
  }

  static LinuxImage build(Path folder) throws IOException {
    Path kernel = findKernel().orElseThrow(() -> new IOException("there is no kernel in /boot"));
    Path init = folder.resolve("init");
    Path source = Programs.unpack("init.c", folder.resolve("init.c"));
    Programs.run(List.of("gcc", "-static", "-O2", "-o", init.toString(), source.toString()));
    List<Path> modules =
        Programs.run(
                List.of(
                    "/sbin/modprobe",
                    "--all",
                    "--show-depends",
                    "--set-version=" + version(kernel),
                    "virtio_pci",
                    "virtio_blk"))
            .lines()
            .filter(line -> line.startsWith("insmod "))
            .map(line -> Path.of(line.split(" ", -1)[1]))
            .distinct()
            .toList();
    Path initramfs = folder.resolve("initramfs");
    try (OutputStream out = Files.newOutputStream(initramfs)) {
      add(out, "init", Files.readAllBytes(init));
      for (int i = 0; i < modules.size(); i++) {
        add(out, Integer.toString(i), Files.readAllBytes(modules.get(i)));
      }
      add(out, "TRAILER!!!", new byte[0]);
    }
    return new LinuxImage(kernel, initramfs);
  }

  static String commandLine(double emptyShare, GuestLoad load) {
    return "console=null filled_pct=%d hot_pages=%d pages_per_s=%d"
        .formatted(
            Math.round(MOST_FILLED_PCT * (1 - emptyShare)),
            Math.max(1, load.hotBytes() / PAGE_BYTES),
            Math.round(load.totalBytesPerS() / PAGE_BYTES));
  }

  private static String version(Path kernel) {
    return kernel.getFileName().toString().substring(KERNEL_PREFIX.length());
  }

  /** One file of a cpio archive, in the "newc" format that the kernel reads. */
  private static void add(OutputStream out, String name, byte[] content) throws IOException {
    var header = new StringBuilder("070701");
    for (int field :
        new int[] {0, PROGRAM_MODE, 0, 0, 1, 0, content.length, 0, 0, 0, 0, name.length() + 1, 0}) {
      header.append("%08x".formatted(field));
    }
    for (byte[] part : List.of((header + name + "\0").getBytes(US_ASCII), content)) {
      out.write(part);
      out.write(new byte[-part.length & 3]);
    }
  }
}
