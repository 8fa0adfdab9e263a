package waves.lab;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.Tuning;
import waves.site.BadInput;
import waves.site.Host;
import waves.site.Link;
import waves.site.LinkPath;
import waves.site.Site;
import waves.site.Vm;
import waves.world.World;

/**
 * How many modelled bytes one real byte stands for. A larger scale is less work for the machine,
 * and magnifies the few real kilobytes that every lane must be allowed.
 */
final class Scale {
  static final double MOST_ALLOWANCE_SHARE = 0.02;

  /** Real traffic so light that the machine does not notice it. */
  private static final double EASY_BYTES_PER_CORE_S = 4e6;

  /** Scales are multiples of this, once they are as large. */
  private static final int STEP = 8;

  private final Site site;

  /** Those that the night will fill. One stands for the moves within a hall, if it may have any. */
  private final List<Link> links = new ArrayList<>();

  private final double marginS;
  private final double packed;
  private final int moving;
  private final long largestGroup;

  Scale(World world, double marginS) {
    site = world.site();
    packed = world.packed();
    this.marginS = marginS;
    links.addAll(site.crossings());
    boolean drains = !site.hasEvacuation() || !world.script().commands().isEmpty();
    // A drain stays within its hall unless it names another.
    if (!site.hasEvacuation()
        || world.script().commands().stream().anyMatch(line -> !line.text().contains("--to"))) {
      double portBytesPerS =
          site.hosts().stream().mapToDouble(Host::migrationBytesPerS).max().orElse(0);
      links.add(
          new Link(LinkPath.IN_HALL, "", "", portBytesPerS / site.limits().migrationShare(), 0));
    }
    moving = (drains ? site.vms() : site.moving()).size();
    largestGroup =
        site.moving().stream()
            .filter(vm -> !vm.affinityGroup().isEmpty())
            .collect(groupingBy(Vm::affinityGroup, counting()))
            .values()
            .stream()
            .reduce(0L, Math::max);
  }

  /** The scale that was asked for, or the smallest that is easy on so many cores and allowed. */
  int choose(@Nullable Integer asked, int cores) {
    int largest = largest();
    if (asked != null && asked < 1) {
      throw new BadInput("--scale must be 1 or more");
    }
    if (largest < 1 || (asked != null && asked > largest)) {
      int refused = asked == null ? 1 : asked;
      throw new BadInput(
          "at a scale of %d, allowances would take %.1f%% of a link's budget, and 2%% is the most. %s"
              .formatted(
                  refused,
                  100 * allowanceShare(refused),
                  largest < 1
                      ? "Use faster links."
                      : "The largest scale for this site is " + largest + "."));
    }
    if (asked != null) {
      return asked;
    }
    double easy = realBytesPerS(1) / (EASY_BYTES_PER_CORE_S * cores);
    int powerOfTwo = easy <= 1 ? 1 : Integer.highestOneBit((int) Math.ceil(easy) - 1) * 2;
    return Math.min(powerOfTwo, largest < STEP ? largest : largest / STEP * STEP);
  }

  /** The memory that the links carry at most, all together. */
  double realBytesPerS(int scale) {
    return links.stream().mapToDouble(this::bytesPerS).sum() / packed / scale;
  }

  /** A frame is at most half of its lane's margin, so thin margins make many. */
  double framesPerS(int scale) {
    double frames = 0;
    for (Link link : links) {
      double least = streams(link) * Tuning.forScale(scale).leastAllowanceBytes();
      double allowed = Math.max(1, Math.max(least, marginS * bytesPerS(link)));
      frames += 2 * streams(link) * bytesPerS(link) / allowed;
    }
    return frames;
  }

  private double bytesPerS(Link link) {
    return Math.min(site.budgetBytesPerS(link), moving * streamBytesPerS() / links.size());
  }

  /** The largest share of any link's budget that allowances take, beside the round trip. */
  double allowanceShare(int scale) {
    double share = marginS;
    for (Link link : links) {
      double least = Tuning.forScale(scale).leastAllowanceBytes();
      double budget = site.budgetBytesPerS(link);
      // Every lane has the least allowance, or its margin where that is more. The worst is a few
      // lanes at full speed beside many that are nearly idle.
      double streams = streams(link);
      double idle = Math.max(0, lanes(link) - streams);
      share =
          Math.max(
              share,
              (Math.max(streams * least, marginS * bytesPerS(link)) + idle * least) / budget);
    }
    return share;
  }

  private int largest() {
    int low = 0;
    int high = 1 << 20;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (allowanceShare(middle) <= MOST_ALLOWANCE_SHARE) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** What a stream at full speed puts on the wire. */
  private double streamBytesPerS() {
    return packed * site.limits().streamBytesPerS();
  }

  /** How many streams it takes to fill the link, or its share of all the VMs if that is less. */
  private double streams(Link link) {
    double filling = Math.ceil(site.budgetBytesPerS(link) / streamBytesPerS());
    return Math.min(filling, Math.ceilDiv(moving, links.size()));
  }

  /** Those streams, a few prepared ahead, and the largest group held ready beside them. */
  private double lanes(Link link) {
    return streams(link) + 2 + Math.ceilDiv(largestGroup, links.size());
  }
}
