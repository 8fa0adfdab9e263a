package waves.scheduler.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.nio.charset.CharsetEncoder;
import java.util.HashSet;
import java.util.Set;
import waves.control.proto.AllowStaging;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Exclude;
import waves.site.BadInput;
import waves.site.Json;

/** Reads a command's JSON whole. Protobuf's own reader drops or fills in parts without a word. */
final class JsonCommand {
  /** Left out, each would read as false, and so as the undoing of its command. */
  static final Set<FieldDescriptor> REQUIRED =
      Set.of(
          Exclude.getDescriptor().findFieldByNumber(Exclude.EXCLUDED_FIELD_NUMBER),
          Cordon.getDescriptor().findFieldByNumber(Cordon.CORDONED_FIELD_NUMBER),
          AllowStaging.getDescriptor().findFieldByNumber(AllowStaging.ALLOWED_FIELD_NUMBER));

  private JsonCommand() {}

  static byte[] toProtobuf(byte[] json) {
    Command.Builder command = Command.newBuilder();
    Set<String> given;
    try {
      given = keysOfBody(json);
      JsonBatches.read(json, command);
    } catch (IOException e) {
      throw CommandReader.notACommand(e);
    }
    for (FieldDescriptor body : command.getAllFields().keySet()) {
      for (FieldDescriptor flag : REQUIRED) {
        if (body.getType() == FieldDescriptor.Type.MESSAGE
            && body.getMessageType().equals(flag.getContainingType())
            && !given.contains(flag.getName())) {
          throw new BadInput(
              "Give %s.%s: true, or false to undo it.".formatted(body.getName(), flag.getName()));
        }
      }
    }
    return command.build().toByteArray();
  }

  /** The keys with a value, one level down. It refuses a repeated key, and a second command. */
  private static Set<String> keysOfBody(byte[] json) throws IOException {
    Set<String> keys = new HashSet<>();
    CharsetEncoder utf8 = UTF_8.newEncoder();
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        JsonStreamContext context = parser.getParsingContext();
        if (context.inRoot() && parser.nextToken() != null) {
          throw new BadInput("This body has more than one command. Send each by itself.");
        } else if (token == JsonToken.VALUE_STRING && !utf8.canEncode(parser.getText())) {
          throw new BadInput("A text in this command has half of a surrogate pair.");
        } else if (context.getNestingDepth() == 2
            && context.inObject()
            && token.isScalarValue()
            && token != JsonToken.VALUE_NULL) {
          keys.add(parser.currentName());
        }
      }
    }
    return keys;
  }
}
