package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/** What a source tells a destination of a guest, before either has begun a job. */
record Description(Phases.Begun begun, Cpu cpu) {
  /**
   * What the destination says once its QEMU listens.
   *
   * @param digest of the description that it went by
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Answer(byte[] cookie, String digest) {}

  /** Leaves out the balloon's size, which a guest may change at any time. */
  static String digest(Phases.Begun begun) {
    String lasting = begun.xml().replaceFirst("<currentMemory[^/]*/", "");
    return Hashing.sha256().hashString(lasting, UTF_8).toString();
  }
}
