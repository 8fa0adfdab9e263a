package waves.site;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * The labels of one column, where some differ only in letter case, spacing, Unicode form or a final
 * full stop.
 */
final class Spellings {
  private final Map<String, String> firstByKey = new HashMap<>();
  private final Map<String, String> firstByLabel = new HashMap<>();

  /** How this label was spelled when it first came. */
  String first(String label) {
    return firstByLabel.computeIfAbsent(
        label, _ -> firstByKey.computeIfAbsent(key(label), _ -> label));
  }

  private static String key(String label) {
    String plain = Normalizer.normalize(label, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    return CharMatcher.whitespace().trimAndCollapseFrom(plain, ' ').replaceFirst("[.]+$", "");
  }
}
