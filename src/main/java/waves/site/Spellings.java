package waves.site;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * The labels of one column, where some differ only in letter case, spacing, Unicode form or a final
 * full stop.
 */
final class Spellings {
  private static final Pattern IDLE_SPACE = Pattern.compile("(?<!\\d) | (?!\\d)");

  private final UnaryOperator<String> key;
  private final Map<String, String> firstByKey = new HashMap<>();
  private final Map<String, String> firstByLabel = new HashMap<>();

  private Spellings(UnaryOperator<String> key) {
    this.key = key;
  }

  /** For labels that are merged unasked, so that a space between words still parts two. */
  static Spellings toMerge() {
    return new Spellings(Spellings::levelled);
  }

  /** For names that are refused if alike. Rack 7 is like Rack7, but 1 12 is not like 11 2. */
  static Spellings toRefuse() {
    return new Spellings(label -> withoutIdleSpaces(levelled(label)));
  }

  private static String withoutIdleSpaces(String label) {
    return label.contains(" ") ? IDLE_SPACE.matcher(label).replaceAll("") : label;
  }

  /** How this label was spelled when it first came. */
  String first(String label) {
    return firstByLabel.computeIfAbsent(
        label, _ -> firstByKey.computeIfAbsent(key.apply(label), _ -> label));
  }

  private static String levelled(String label) {
    String plain = Normalizer.normalize(label, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    return CharMatcher.is('.')
        .trimTrailingFrom(CharMatcher.whitespace().trimAndCollapseFrom(plain, ' '));
  }
}
