package waves.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * How much a peer that dials needs the server, the greatest need first. It says so in its TLS
 * hello, as an application protocol that no server selects, so that a server can put its callers in
 * order before it spends anything on them.
 */
public enum DialPriority {
  /** A guest stands still until a scheduler is heard. */
  STOPPED_GUEST("waves-pressed"),

  /** It has moves under way. */
  MOVING("waves-moving"),

  IDLE("waves-idle");

  private final String protocol;

  DialPriority(String protocol) {
    this.protocol = protocol;
  }

  public static DialPriority of(boolean guestStopped, boolean moving) {
    if (guestStopped) {
      return STOPPED_GUEST;
    }
    return moving ? MOVING : IDLE;
  }

  String protocol() {
    return protocol;
  }

  /** Reads it from the start of a hello. TLS would only tell once it had begun the work. */
  static DialPriority statedIn(byte[] hello) {
    String text = new String(hello, ISO_8859_1);
    for (DialPriority need : values()) {
      if (text.contains(need.protocol)) {
        return need;
      }
    }
    return IDLE;
  }
}
