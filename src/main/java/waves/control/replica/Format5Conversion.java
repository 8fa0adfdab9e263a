package waves.control.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.List;
import waves.control.ledger.Ledger;
import waves.control.proto.Attempt;
import waves.control.proto.EventRecord;
import waves.control.proto.PastEvacuation;
import waves.control.proto.Snapshot;

/**
 * Converts what the reader of the released formats hands over, which is always in format 5, to
 * today's tables. The result depends on the input alone, so every replica gets the same.
 */
final class Format5Conversion {
  private Format5Conversion() {}

  /** Converts a whole ledger, with the records of its past evacuations. */
  static Snapshot snapshot(waves.released.format5.proto.Snapshot old) {
    Snapshot.Builder next = recast(old, Snapshot.parser()).toBuilder();
    for (PastEvacuation.Builder past : next.getPastBuilderList()) {
      var record = parse(past.getLedger(), waves.released.format5.proto.Snapshot.parser());
      past.setLedger(snapshot(record).toByteString());
    }
    Format5Requests.convert(old, next);
    return next.setVersion(Ledger.FIRST_ROW_FORMAT).build();
  }

  static List<Attempt> attempts(List<waves.released.format5.proto.Attempt> old) {
    return old.stream()
        .map(attempt ->
            Format5Requests.renumber(recast(attempt, Attempt.parser()).toBuilder()).build())
        .toList();
  }

  static List<EventRecord> events(List<waves.released.format5.proto.EventRecord> old) {
    return old.stream().map(event -> recast(event, EventRecord.parser())).toList();
  }

  /**
   * Reads a released message as today's of the same name. A field that today's lacks is kept as an
   * unknown field, so the result is written back with the same content.
   */
  static <T> T recast(MessageLite old, Parser<T> parser) {
    return parse(old.toByteString(), parser);
  }

  private static <T> T parse(ByteString bytes, Parser<T> parser) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a record of an earlier release cannot be converted", e);
    }
  }
}
