package waves.agent.qemu;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.util.List;
import waves.site.Json;

/**
 * Names that follow the JSON value of a handshake. An agent of an earlier release refuses a field
 * that it does not know, but reads no further than that value.
 */
public final class Postscript {
  private Postscript() {}

  public static byte[] after(Object value, List<String> names) throws IOException {
    return Bytes.concat(Json.MAPPER.writeValueAsBytes(value), Json.MAPPER.writeValueAsBytes(names));
  }

  /** Empty if the message has none. */
  public static List<String> of(byte[] message) throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(message)) {
      parser.nextToken();
      return parser.skipChildren().nextToken() == null
          ? List.of()
          : List.of(Json.MAPPER.readValue(parser, String[].class));
    }
  }
}
