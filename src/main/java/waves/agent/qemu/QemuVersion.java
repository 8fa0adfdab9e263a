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

  public boolean isAtLeast(int... other) {
    return Arrays.compare(new int[] {major, minor, micro}, other) >= 0;
  }

  /**
   * Why a host that starts this QEMU may take no guest, if so. One that runs is {@linkplain
   * QemuFeatures asked}.
   */
  public Optional<String> objection() {
    return isAtLeast(8, 2) ? Optional.empty() : Optional.of(tooOld());
  }

  /** Before QEMU's commit 03bfc2188f, emulation misses writes in every live migration. */
  public Optional<String> objectionToEmulation() {
    return isAtLeast(9)
        ? Optional.empty()
        : Optional.of(
            this + ", whose emulation loses writes in a move: that needs KVM, or QEMU 9.0");
  }

  String tooOld() {
    return this + ", which is too old: moving a guest needs QEMU 8.2 or later";
  }

  @Override
  public String toString() {
    return "QEMU %d.%d.%d".formatted(major, minor, micro);
  }
}
