package waves.audit;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import waves.audit.evidence.Event;
import waves.site.Store;
import waves.site.Units;

/** Judges what hosts have read of guests' disks, for indexes and for references. */
final class ReadsCheck {
  /** A storage's limit holds over spans of this length. */
  private static final double SPAN_S = 5;

  /** For reads that a witness records a little late. */
  private static final double SLACK = 1.05;

  private record Span(String storage, double bytesPerS, long number) {}

  private ReadsCheck() {}

  /** Adds the reads that crossed a link, or passed their storage's limit. */
  static Findings keepsLimits(RunEvidence night, Findings findings) {
    Map<String, Store> stores = Maps.uniqueIndex(night.site.stores(), Store::name);
    Map<Span, Double> sums = new LinkedHashMap<>();
    for (Event.DiskRead read : night.diskReads) {
      Store store = stores.get(read.store());
      if (store != null && !store.hall().equals(night.hall(read.host()))) {
        findings.lack(
            "at %.1f s %s read the disk of %s from another hall",
            night.since(read.atS()), read.host(), read.vm());
      }
      String name = store == null ? "the disks of " + read.host() : "store " + store.name();
      double limit =
          store == null ? night.host(read.host()).disks().mostBytesPerS() : store.bytesPerS();
      for (long span = (long) Math.floor(read.fromS() / SPAN_S);
          span * SPAN_S < read.atS();
          span++) {
        double withinS =
            Math.min(read.atS(), (span + 1) * SPAN_S) - Math.max(read.fromS(), span * SPAN_S);
        double share = read.atS() > read.fromS() ? withinS / (read.atS() - read.fromS()) : 1;
        sums.merge(new Span(name, limit, span), share * read.bytes(), Double::sum);
      }
    }
    sums.forEach((span, bytes) -> {
      if (span.bytesPerS > 0 && bytes > SLACK * SPAN_S * span.bytesPerS) {
        findings.lack(
            "from %.1f s %.0f MB/s were read from %s, with a limit of %.0f",
            night.since(span.number * SPAN_S),
            bytes / SPAN_S / Units.MB,
            span.storage,
            span.bytesPerS / Units.MB);
      }
    });
    return findings;
  }

  /** Adds the disks that were read for guests which may not be compressed. */
  static Findings keepsOptOuts(RunEvidence night, Findings findings) {
    Set<String> read = night.diskReads.stream().map(Event.DiskRead::vm).collect(Collectors.toSet());
    night.site.vms().stream()
        .filter(vm -> !night.site.mayCompress(vm) && read.contains(vm.name()))
        .forEach(vm ->
            findings.lack(
                "%s may not be compressed, but its disk was read for references", vm.name()));
    return findings;
  }

  /** The memory that crossed as references in the night. */
  static double referredBytes(RunEvidence night) {
    return night.diskReads.stream()
        .filter(read -> read.referred() && read.atS() > night.startS && read.atS() <= night.endS)
        .mapToDouble(Event.DiskRead::bytes)
        .sum();
  }
}
