package waves.audit;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What one checker found. */
final class Findings {
  private static final int MOST_SHOWN = 10;

  private final boolean wholeEvidence;
  private final List<String> breaches = new ArrayList<>();
  private final List<String> doubts;

  /** Starts from what is missing of the evidence that this checker needs. */
  Findings(List<String> gaps) {
    wholeEvidence = gaps.isEmpty();
    doubts = new ArrayList<>(gaps);
  }

  /** Something recorded breaks the promise. */
  @FormatMethod
  void breach(String format, Object... args) {
    breaches.add(String.format(Locale.ROOT, format, args));
  }

  /** The promise is broken unless the event that would save it is among missing records. */
  @FormatMethod
  void lack(String format, Object... args) {
    (wholeEvidence ? breaches : doubts).add(String.format(Locale.ROOT, format, args));
  }

  @FormatMethod
  void doubt(String format, Object... args) {
    doubts.add(String.format(Locale.ROOT, format, args));
  }

  /** Takes over the other's grounds, but for doubts that both have from the same gaps. */
  void add(String prefix, Findings other) {
    other.breaches.forEach(breach -> breaches.add(prefix + breach));
    other.doubts.stream()
        .filter(doubt -> !doubts.contains(doubt))
        .toList()
        .forEach(doubt -> doubts.add(prefix + doubt));
  }

  PromiseVerdict verdict() {
    if (!breaches.isEmpty()) {
      return PromiseVerdict.BROKEN;
    }
    return doubts.isEmpty() ? PromiseVerdict.HELD : PromiseVerdict.UNKNOWN;
  }

  /** The first grounds for the verdict. */
  List<String> grounds() {
    List<String> all = breaches.isEmpty() ? doubts : breaches;
    List<String> shown = new ArrayList<>(all.subList(0, Math.min(all.size(), MOST_SHOWN)));
    if (all.size() > MOST_SHOWN) {
      shown.add("and " + (all.size() - MOST_SHOWN) + " more");
    }
    return shown;
  }
}
