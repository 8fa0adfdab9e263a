package waves.agent.qemu;

import java.util.List;

/**
 * Runs a program in a session of its own, which spares it the signals that the agent's terminal
 * sends, and without the agent's real-time priority.
 */
public final class OwnSession {
  /** Goes before the program's command line. */
  public static final List<String> PREFIX = List.of("setsid", "chrt", "--other", "0");

  private OwnSession() {}
}
