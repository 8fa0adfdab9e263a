package waves.agent.qemu;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import waves.agent.hypervisor.GuestMonitoring;

/** Draws runs of pages evenly over a guest's memory, and leaves out the empty pages. */
public final class PageSample {
  private static final int RUN_BYTES = 256 << 10;
  private static final byte[] EMPTY_PAGE = new byte[4096];

  /** So a guest that is three quarters empty still fills the sample. */
  private static final int DRAWS_PER_RUN = 4;

  private static final Pattern RAM =
      Pattern.compile("(\\p{XDigit}{16})-(\\p{XDigit}{16}) \\(prio -?\\d+, ram\\)");

  /** Reads the guest's physical memory. */
  public interface Memory {
    byte[] read(long address, int bytes) throws IOException;
  }

  private record Range(long address, long runs) {}

  private PageSample() {}

  public static GuestMonitoring.Pages take(QemuCommands qemu, Memory memory, int mostBytes)
      throws IOException {
    List<Range> ranges = ranges(qemu);
    long runs = ranges.stream().mapToLong(Range::runs).sum();
    long draws = Math.min(runs, (long) DRAWS_PER_RUN * Math.ceilDiv(mostBytes, RUN_BYTES));
    List<Long> drawn = new ArrayList<>();
    for (long i = 0; i < draws; i++) {
      drawn.add(ThreadLocalRandom.current().nextLong(i * runs / draws, (i + 1) * runs / draws));
    }
    Collections.shuffle(drawn);
    var sample = ByteString.newOutput();
    long emptyBytes = 0;
    int page = EMPTY_PAGE.length;
    for (int i = 0; i < drawn.size() && sample.size() + page <= mostBytes; i++) {
      byte[] run = memory.read(address(ranges, drawn.get(i)), RUN_BYTES);
      for (int at = 0; at + page <= run.length && sample.size() + page <= mostBytes; at += page) {
        if (!Arrays.equals(run, at, at + page, EMPTY_PAGE, 0, page)) {
          sample.write(run, at, page);
        } else {
          emptyBytes += page;
        }
      }
    }
    return new GuestMonitoring.Pages(sample.toByteString(), emptyBytes);
  }

  /** Between them lie devices, which a read could disturb. */
  private static List<Range> ranges(QemuCommands qemu) throws IOException {
    String views = qemu.human("info mtree -f");
    return Pattern.compile("FlatView")
        .splitAsStream(views)
        .filter(view -> view.contains("AS \"memory\""))
        .flatMap(view -> RAM.matcher(view).results())
        .map(found -> {
          long first = Long.parseUnsignedLong(found.group(1), 16);
          long last = Long.parseUnsignedLong(found.group(2), 16);
          return new Range(first, (last + 1 - first) / RUN_BYTES);
        })
        .toList();
  }

  private static long address(List<Range> ranges, long run) {
    long left = run;
    for (Range range : ranges) {
      if (left < range.runs()) {
        return range.address() + left * RUN_BYTES;
      }
      left -= range.runs();
    }
    throw new IllegalArgumentException("run " + run + " is past the end of memory");
  }
}
