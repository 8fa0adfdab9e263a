package waves.agent.libvirt;

import java.io.IOException;

/**
 * The daemon has answered a call with an error. After any other failure, the outcome is unknown.
 */
final class Refused extends IOException {
  static final int SYSTEM_ERROR = 38;
  static final int UNKNOWN_CALL = 39;
  static final int NO_DOMAIN = 42;
  static final int NO_POOL = 49;
  static final int NO_VOLUME = 50;
  static final int OPERATION_INVALID = 55;
  static final int TIMED_OUT = 68;
  static final int NO_METADATA = 80;
  static final int UNSAFE_MIGRATION = 81;

  private static final long serialVersionUID = 1;
  private static final int MOST_CHARS = 600;

  final int code;

  Refused(int code, String words) {
    super("libvirt says \"%s\"%s".formatted(words, hint(code, words)));
    this.code = code;
  }

  /** The agent has not made a call that would harm the daemon, for this reason. */
  Refused(String reason) {
    super(reason);
    code = OPERATION_INVALID;
  }

  /** libvirt objects to a local disk only if the agent has not offered to copy it. */
  private static String hint(int code, String words) {
    return code == UNSAFE_MIGRATION && words.contains("without shared storage")
        ? " (a local disk moves only from the agent's disk folder, which `waves join --disks` sets)"
        : "";
  }

  /** As libvirt would refuse a call that the agent makes in its place. */
  static Refused asLibvirtWould(String words) {
    return new Refused(OPERATION_INVALID, words);
  }

  /** Its message may hold all that a QEMU printed, and the cause comes last. */
  static Refused read(XdrReader error) throws IOException {
    int code = error.integer();
    error.integer();
    String words = error.optional().strip().replaceAll("\\s*\n\\s*", "; ");
    int excess = words.length() - MOST_CHARS;
    return new Refused(code, excess > 0 ? "..." + words.substring(excess) : words);
  }
}
