package waves.released.format3;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.Collection;
import java.util.List;

/** Reads a released message as today's of the same name, or the other way round. */
final class Recast {
  private Recast() {}

  static <T> T as(MessageLite message, Parser<T> parser) {
    try {
      return parser.parseFrom(message.toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a released field has been given another type", e);
    }
  }

  static <T> List<T> all(Collection<? extends MessageLite> messages, Parser<T> parser) {
    return messages.stream().map(message -> as(message, parser)).toList();
  }
}
