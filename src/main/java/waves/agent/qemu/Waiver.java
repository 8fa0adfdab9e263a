package waves.agent.qemu;

import java.util.Arrays;
import java.util.Locale;
import waves.site.BadInput;

/** A risk that an agent refuses to take unless its {@link HostUri} has {@code &allow=NAME}. */
public enum Waiver {
  /** Take a guest whose NVRAM or TPM state the agent cannot make outlast a power cut. */
  UNSYNCED_BOOT_FILES;

  static final String OPTION = "&allow=";

  /** As it is written in the URI. */
  public String option() {
    return OPTION + name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static Waiver parse(String option) {
    return Arrays.stream(values())
        .filter(waiver -> waiver.option().equals(option))
        .findFirst()
        .orElseThrow(() ->
            new BadInput(
                "%s should be one of %s"
                    .formatted(option, Arrays.stream(values()).map(Waiver::option).toList())));
  }
}
