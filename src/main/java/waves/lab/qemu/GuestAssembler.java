package waves.lab.qemu;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import waves.world.GuestLoad;

/** Assembles {@code guest.s} for one guest. */
final class GuestAssembler {
  static final long MIB = 1 << 20;
  static final long LEAST_BYTES = 16 * MIB;
  static final long MOST_BYTES = 2048 * MIB;
  static final double MOST_BYTES_PER_S = 1e9;
  static final int IMAGE_BYTES = 1 << 16;

  private static final long PAGE_BYTES = 4096;

  /** A tick costs an emulator far more than its writes do, so a calm guest has few. */
  private static final double PAGES_A_TICK = 8;

  private static final double SHORTEST_TICK_S = 0.001;
  private static final double LONGEST_TICK_S = 0.01;

  private GuestAssembler() {}

  static void build(Path image, long memoryBytes, double emptyShare, GuestLoad load)
      throws IOException {
    long filledPages = (long) ((double) (memoryBytes - MIB) * (1 - emptyShare)) / PAGE_BYTES;
    long hotPages = Math.clamp(load.hotBytes() / PAGE_BYTES, 1, filledPages);
    double pagesPerS = load.totalBytesPerS() / PAGE_BYTES;
    double tickS = Math.clamp(PAGES_A_TICK / pagesPerS, SHORTEST_TICK_S, LONGEST_TICK_S);
    Path source = Programs.unpack("guest.s", image.resolveSibling(image.getFileName() + ".s"));
    List<String> assemble = new ArrayList<>(List.of("as", "--32", "-o", image.toString()));
    Map.of(
            "TOP",
            memoryBytes,
            "FILLED",
            MIB + filledPages * PAGE_BYTES,
            "HOT_PAGES",
            hotPages,
            "HOT_STEP",
            filledPages / hotPages * PAGE_BYTES,
            "FILLED_PAGES",
            filledPages,
            "TAIL",
            Math.min(
                65_535,
                Math.round(65_536 * load.tailBytesPerS() / Math.max(1, load.totalBytesPerS()))),
            "TICK_NS",
            Math.round(tickS * 1e9),
            "RATE",
            Math.round(pagesPerS * tickS * 65_536))
        .forEach((name, value) -> assemble.addAll(List.of("--defsym", name + "=" + value)));
    assemble.add(source.toString());
    Programs.run(assemble);
    Programs.run(List.of("objcopy", "-O", "binary", "-j", ".text", image.toString()));
  }
}
