package waves.site;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.Locale;

/** Whether a VM has a process. A move never changes this. */
public enum Power {
  /** It runs, is paused or is asleep. */
  @JsonEnumDefaultValue
  ON("running"),
  /** It is only defined, and its next start boots it. */
  SHUT_OFF("shut-off"),
  /** It is only defined, and its next start restores its saved memory. */
  SAVED("saved");

  /** As the {@code state} column of {@code vms.csv} has it. */
  public final String word;

  Power(String word) {
    this.word = word;
  }

  static Power parse(String text) {
    for (Power power : values()) {
      if (power.word.equals(text.toLowerCase(Locale.ROOT).replace(' ', '-'))) {
        return power;
      }
    }
    throw new BadInput(Problems.quote(text) + " is none of running, shut-off and saved");
  }
}
