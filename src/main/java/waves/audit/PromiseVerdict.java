package waves.audit;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What the evidence shows of one promise. */
public enum PromiseVerdict {
  HELD,
  BROKEN,
  /** Evidence is missing or too coarse, and what there is shows no breach. */
  UNKNOWN;

  @JsonValue
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
