package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Optional;

/** A release of QEMU. */
public record QemuVersion(int major, int minor, int micro) {
  /** From what {@code query-version} returns. */
  public static QemuVersion of(JsonNode version) {
    JsonNode said = version.path("qemu");
    return new QemuVersion(
        said.path("major").asInt(), said.path("minor").asInt(), said.path("micro").asInt());
  }

  /** Whether it has QEMU's commit e3082ab3b3, of which no command tells. */
  public boolean opensImagesInThreads() {
    return isAtLeast(11, 0, 1)
        || (major == 10 && (isAtLeast(10, 2, 3) || (minor == 0 && micro >= 10)));
  }

  boolean isAtLeast(int... other) {
    return Arrays.compare(new int[] {major, minor, micro}, other) >= 0;
  }

  /**
   * Why it may not move guests, if so. An older one has been seen to deliver wrong memory. From
   * 11.1 it would stop a guest without waiting for the agent.
   */
  public Optional<String> objection() {
    boolean old = major < 10;
    if (!old && (major == 10 || (major == 11 && minor == 0))) {
      return Optional.empty();
    }
    return Optional.of(
        "QEMU %d.%d.%d, which is too %s: moving a guest needs QEMU 10.0 to 11.0"
            .formatted(major, minor, micro, old ? "old" : "new"));
  }
}
