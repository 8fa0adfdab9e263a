package waves.scheduler.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import waves.site.Json;

/**
 * Reads a message from JSON, with its long lists in batches. Protobuf's reader first builds a tree
 * of all the text that it is given, which for an inventory is larger than the ledger made from it.
 */
final class JsonBatches {
  private static final int ELEMENTS_A_BATCH = 1_000;

  private final byte[] json;
  private final Message.Builder message;

  /** The text, less the batches. The end of each list stays, so the whole is still checked. */
  private final StringBuilder rest = new StringBuilder();

  private int takenUntil;

  private JsonBatches(byte[] json, Message.Builder message) {
    this.json = json;
    this.message = message;
  }

  static void read(byte[] json, Message.Builder into) throws IOException {
    new JsonBatches(json, into).read();
  }

  private void read() throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        // Text that is not in UTF-8 has no offsets, and protobuf's reader refuses it.
        if (token == JsonToken.START_ARRAY && offset(parser) >= 0) {
          readList(parser);
        }
      }
    }
    merge(rest.append(text(takenUntil, json.length)).toString());
  }

  private void readList(JsonParser parser) throws IOException {
    JsonStreamContext owner = parser.getParsingContext().getParent();
    int batchFrom = 0;
    for (int count = 0; parser.nextToken() != JsonToken.END_ARRAY; count++) {
      if (count % ELEMENTS_A_BATCH == 0) {
        int next = offset(parser);
        if (count > 0) {
          String elements = text(batchFrom, next);
          merge(inside(owner, "[" + elements.substring(0, elements.lastIndexOf(',')) + "]"));
          rest.append(text(takenUntil, batchFrom));
          takenUntil = next;
        }
        batchFrom = next;
      }
      parser.skipChildren();
    }
  }

  /** A whole message that has nothing but this value, at its place. */
  private static String inside(JsonStreamContext owner, String value) throws IOException {
    if (owner.inRoot()) {
      return value;
    }
    String key = Json.MAPPER.writeValueAsString(owner.getCurrentName());
    return inside(owner.getParent(), "{" + key + ":" + value + "}");
  }

  /** A later part's elements follow an earlier part's. */
  private void merge(String part) throws IOException {
    Message.Builder parsed = message.getDefaultInstanceForType().newBuilderForType();
    JsonFormat.parser().merge(part, parsed);
    message.mergeFrom(parsed.build());
  }

  private static int offset(JsonParser parser) {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  private String text(int from, int until) {
    return new String(json, from, until - from, UTF_8);
  }
}
