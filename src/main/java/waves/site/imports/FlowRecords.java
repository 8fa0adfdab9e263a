package waves.site.imports;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.site.BadInput;
import waves.site.CsvTable;
import waves.site.Flow;
import waves.site.Problems;
import waves.site.Row;
import waves.site.Times;
import waves.site.Vm;

/** Sums flow records, as {@code nfdump -o csv} prints them, into average traffic between VMs. */
public final class FlowRecords {
  /** The column names of one version of nfdump. */
  private record Dialect(
      String source,
      String destination,
      String bytes,
      String bytesBack,
      String start,
      String duration,
      String end) {
    CsvTable table() {
      return new CsvTable(
          List.of(source, destination, bytes),
          Stream.of(List.of(bytesBack, start, duration, end), SAMPLING_RATE, EXPORTER, PORTS)
              .flatMap(List::stream)
              .toList());
    }
  }

  /** Collectors that have such a column give the sampled bytes alone. */
  private static final List<String> SAMPLING_RATE = List.of("samplingrate", "sampling_rate");

  private static final List<String> EXPORTER = List.of("ra", "routerip", "sampleraddress");
  private static final List<String> PORTS = List.of("sp", "dp", "srcport", "dstport");

  /** Older versions of nfdump end with the word Summary, a header and a row of totals. */
  private static final int SUMMARY_ROWS = 3;

  private static final Dialect CURRENT =
      new Dialect("srcaddr", "dstaddr", "bytes", "outbytes", "firstseen", "duration", "lastseen");
  private static final Dialect IN_AND_OUT =
      new Dialect("srcaddr", "dstaddr", "inbytes", "outbytes", "firstseen", "duration", "lastseen");
  private static final Dialect OLD = new Dialect("sa", "da", "ibyt", "obyt", "ts", "td", "te");

  /** How many records were used, were not between two VMs, and had an address that VMs share. */
  public record Tally(long used, long foreign, long ambiguous) {
    public String words() {
      return "%,d records used, %,d not between two VMs, %,d with an address that VMs share"
          .formatted(used, foreign, ambiguous);
    }
  }

  private record Pair(String from, String to) {}

  private record Connection(Pair pair, List<String> ports) {
    Connection reversed() {
      return new Connection(new Pair(pair.to(), pair.from()), ports.reversed());
    }
  }

  private record Sighting(Connection connection, List<String> exporter) {}

  private record UncutRecord(Sighting sighting, double bytes, double seconds) {}

  private final Problems problems = new Problems();
  private final SetMultimap<InetAddress, String> vmsByAddress = HashMultimap.create();
  private final Map<Sighting, Double> bytesSeen = new LinkedHashMap<>();
  private final @Nullable Double overS;
  private final List<CoveredTime.Span> spans = new ArrayList<>();
  private final List<UncutRecord> uncut = new ArrayList<>();
  private long used;
  private long foreign;
  private long ambiguous;
  private long sampled;
  private int summaryRowsLeft;

  /** Averages over the given time, or else over the time that the records cover. */
  public FlowRecords(List<Vm> vms, @Nullable Double overS) {
    this.overS = overS;
    for (Vm vm : vms) {
      vm.ips().stream()
          .filter(InetAddresses::isInetAddress)
          .forEach(ip -> vmsByAddress.put(InetAddresses.forString(ip), vm.name()));
    }
    if (vmsByAddress.isEmpty()) {
      throw new BadInput("no VM has an address in the ips column of vms.csv");
    }
  }

  public void read(Path file) throws IOException {
    if (CsvTable.readable(file, CsvTable.MOST_BYTES, problems)) {
      Dialect dialect =
          OLD.table().describes(file)
              ? OLD
              : IN_AND_OUT.table().describes(file) ? IN_AND_OUT : CURRENT;
      summaryRowsLeft = 0;
      dialect.table().read(file, problems, row -> add(row, dialect));
    }
  }

  /** The traffic in all the files read, with a note of the time that it is averaged over. */
  public List<Flow> traffic(Consumer<String> notes) {
    problems.throwIfAny();
    if (used == 0) {
      throw new BadInput("no record is between two of the site's VMs: " + tally().words());
    }
    problems.noteIgnoredColumns(notes);
    if (sampled > 0) {
      notes.accept("%,d records were multiplied by their sampling rate.".formatted(sampled));
    }
    double spanS = overS != null ? overS : coveredS(notes);
    Map<Sighting, Double> inSpan = new LinkedHashMap<>(bytesSeen);
    uncut.forEach(one ->
        inSpan.merge(
            one.sighting(), one.bytes() * Math.min(1, spanS / one.seconds()), Double::sum));
    // Each exporter on a connection's path saw the same bytes.
    Map<Connection, Double> once = new LinkedHashMap<>();
    inSpan.forEach((sighting, bytes) -> once.merge(sighting.connection(), bytes, Math::max));
    Map<Pair, Double> byPair = new LinkedHashMap<>();
    once.forEach((connection, bytes) -> byPair.merge(connection.pair(), bytes, Double::sum));
    return byPair.entrySet().stream()
        .map(entry ->
            new Flow(
                entry.getKey().from(), entry.getKey().to(), Math.round(entry.getValue() / spanS)))
        .filter(flow -> flow.bytesPerS() > 0)
        .toList();
  }

  public Tally tally() {
    return new Tally(used, foreign, ambiguous);
  }

  private double coveredS(Consumer<String> notes) {
    var covered = CoveredTime.of(spans);
    if (!(covered.seconds() > 0)) {
      throw new BadInput("the records do not show what time they cover; give it with --over");
    }
    notes.accept(
        "Averaged over the %s that the records cover%s."
            .formatted(
                Times.words(covered.seconds()),
                covered.stretches() > 1 ? ", in " + covered.stretches() + " stretches" : ""));
    if (covered.strayRecords() > 0) {
      notes.accept(
          "%,d records add no time, being unusually long or put down to a wrong clock."
              .formatted(covered.strayRecords()));
    }
    return covered.seconds();
  }

  private void add(Row row, Dialect dialect) {
    if (row.text(dialect.start()).equals("Summary")) {
      summaryRowsLeft = SUMMARY_ROWS;
    }
    if (summaryRowsLeft > 0 && !InetAddresses.isInetAddress(row.text(dialect.source()))) {
      summaryRowsLeft--;
      return;
    }
    summaryRowsLeft = 0;
    CoveredTime.Span span = overS == null ? noteTimes(row, dialect) : null;
    Set<String> from = vmsAt(row, dialect.source());
    Set<String> to = vmsAt(row, dialect.destination());
    if (from.size() > 1 || to.size() > 1) {
      ambiguous++;
    } else if (from.isEmpty() || to.isEmpty() || from.equals(to)) {
      foreign++;
    } else {
      used++;
      var pair = new Pair(from.iterator().next(), to.iterator().next());
      List<String> exporter = cells(row, PORTS).isEmpty() ? List.of() : cells(row, EXPORTER);
      var connection = new Connection(pair, exporter.isEmpty() ? List.of() : cells(row, PORTS));
      double rate = samplingRate(row);
      sampled += rate > 1 ? 1 : 0;
      count(row, span, new Sighting(connection, exporter), rate * row.whole(dialect.bytes()));
      count(
          row,
          span,
          new Sighting(connection.reversed(), exporter),
          row.text(dialect.bytesBack()).isEmpty() ? 0 : rate * row.whole(dialect.bytesBack()));
    }
  }

  private static List<String> cells(Row row, List<String> columns) {
    return columns.stream().map(row::text).filter(text -> !text.isEmpty()).toList();
  }

  /** Collectors give 0 where nothing was sampled. */
  private static double samplingRate(Row row) {
    return SAMPLING_RATE.stream()
        .filter(column -> !row.text(column).isEmpty())
        .mapToDouble(row::whole)
        .reduce(1, Math::max);
  }

  private void count(Row row, CoveredTime.@Nullable Span span, Sighting sighting, double bytes) {
    if (bytes < 0) {
      problems.add(row.place(), "bytes must not be negative");
    }
    if (span != null && span.isUncut()) {
      uncut.add(new UncutRecord(sighting, bytes, span.seconds()));
    } else {
      bytesSeen.merge(sighting, bytes, Double::sum);
    }
  }

  private CoveredTime.@Nullable Span noteTimes(Row row, Dialect dialect) {
    if (row.text(dialect.start()).isEmpty()) {
      return null;
    }
    try {
      double startS = Times.epochMs(row.text(dialect.start())) / 1000.0;
      String end = row.text(dialect.end());
      double endS = end.isEmpty() ? startS + durationS(row, dialect) : Times.epochMs(end) / 1000.0;
      spans.add(new CoveredTime.Span(startS, endS));
      return spans.getLast();
    } catch (BadInput e) {
      problems.add(row.place(), e.getMessage() + "; with --over, times are not read");
      return null;
    }
  }

  /** nfdump prints three decimals, which in a table could otherwise be read as thousands. */
  private static double durationS(Row row, Dialect dialect) {
    String text = row.text(dialect.duration());
    return text.matches("\\d+\\.\\d{3}")
        ? Double.parseDouble(text)
        : row.number(dialect.duration(), 0);
  }

  private Set<String> vmsAt(Row row, String column) {
    try {
      return vmsByAddress.get(InetAddresses.forString(row.text(column)));
    } catch (IllegalArgumentException _) {
      problems.add(
          row.place(), column + " " + Problems.quote(row.text(column)) + " is not an IP address");
      return Set.of();
    }
  }
}
