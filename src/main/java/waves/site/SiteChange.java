package waves.site;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One value in which two versions of a site's files differ, in the files' own words.
 *
 * @param subject such as {@code VM "web"}
 * @param field a column or a setting, or empty if the whole subject was added or dropped
 * @param before empty for a value that was left out, and so is {@code after}
 * @param isRule whether an operator decides it. The rest, such as a VM's host, changes by itself
 */
public record SiteChange(
    String subject, String field, String before, String after, boolean isRule) {
  /** The setting that names the evacuation. */
  public static final String EVACUATE = "evacuate";

  private static final String LISTED = "listed";
  private static final Set<String> RULES_OF_A_VM =
      Set.of(
          "affinity_group",
          "spread_group",
          "soft_spread_group",
          "spread_by",
          "needs",
          "max_downtime_ms",
          "max_throttle_pct",
          "not_before",
          "not_after",
          "cold_move_reason",
          "compress",
          "store");

  /** The changes of {@code site.yaml}. */
  public static Stream<SiteChange> ofSettings(Site old, Site next) {
    var before = SiteSettings.of(old).bySubject();
    var after = SiteSettings.of(next).bySubject();
    return Sets.union(after.keySet(), before.keySet()).stream()
        .flatMap(subject -> ofEntries(subject, before.get(subject), after.get(subject)));
  }

  private static Stream<SiteChange> ofEntries(
      String subject, @Nullable Map<String, Object> old, @Nullable Map<String, Object> next) {
    if (old == null || next == null) {
      return Stream.of(listing(subject, next != null, true));
    }
    return Sets.union(next.keySet(), old.keySet()).stream()
        .filter(key -> !Objects.equals(old.get(key), next.get(key)))
        .map(key -> new SiteChange(subject, key, text(old.get(key)), text(next.get(key)), true));
  }

  /** The changes of one host, which is null in files that lack it. */
  public static Stream<SiteChange> ofHost(
      String name, @Nullable Host old, Limits oldLimits, @Nullable Host next, Limits nextLimits) {
    String subject = "host " + Problems.quoteWhole(name);
    if (old == null || next == null) {
      return Stream.of(listing(subject, next != null, true));
    }
    List<String> columns = SiteReader.HOSTS.names();
    return ofCells(
        subject,
        columns,
        SiteWriter.cells(old, oldLimits),
        SiteWriter.cells(next, nextLimits),
        Set.copyOf(columns));
  }

  /** The same for a VM. To leave a VM out changes no rule, since the cluster keeps its rules. */
  public static Stream<SiteChange> ofVm(
      String name, @Nullable Vm old, Limits oldLimits, @Nullable Vm next, Limits nextLimits) {
    String subject = "VM " + Problems.quoteWhole(name);
    if (next == null) {
      return Stream.of(listing(subject, false, false));
    }
    List<String> columns = SiteReader.VMS.names();
    List<?> before =
        old == null ? columns.stream().map(_ -> "").toList() : SiteWriter.cells(old, oldLimits);
    Stream<SiteChange> cells =
        ofCells(subject, columns, before, SiteWriter.cells(next, nextLimits), RULES_OF_A_VM);
    return old == null
        ? Stream.concat(Stream.of(listing(subject, true, false)), cells.filter(SiteChange::isRule))
        : cells;
  }

  private static Stream<SiteChange> ofCells(
      String subject, List<String> columns, List<?> old, List<?> next, Set<String> rules) {
    return IntStream.range(0, columns.size())
        .filter(i -> !old.get(i).equals(next.get(i)))
        .mapToObj(i ->
            new SiteChange(
                subject,
                columns.get(i),
                text(old.get(i)),
                text(next.get(i)),
                rules.contains(columns.get(i))))
        .filter(change -> !change.before.equals(change.after));
  }

  private static SiteChange listing(String subject, boolean added, boolean isRule) {
    return new SiteChange(subject, "", added ? "" : LISTED, added ? LISTED : "", isRule);
  }

  private static String text(@Nullable Object value) {
    return value instanceof Number number
        ? Numbers.format(number.doubleValue())
        : Objects.toString(value, "");
  }

  /** Such as {@code VM "web": max_downtime_ms goes from "100" to the default}. */
  public String words() {
    return field.isEmpty()
        ? subject + (after.isEmpty() ? " is dropped" : " is added")
        : "%s: %s goes from %s to %s".formatted(subject, field, shown(before), shown(after));
  }

  private static String shown(String value) {
    return value.isEmpty() ? "the default" : Problems.quoteWhole(value);
  }
}
