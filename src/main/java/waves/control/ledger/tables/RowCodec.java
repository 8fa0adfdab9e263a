package waves.control.ledger.tables;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns a key or a row into the bytes that the log holds, and back. Both ways are given the row
 * that is being replaced, so that a codec for large rows can leave out what has not changed.
 */
public interface RowCodec<T> {
  RowCodec<String> STRING = of(ByteString::copyFromUtf8, ByteString::toStringUtf8);
  RowCodec<ByteString> BYTES = of(bytes -> bytes, bytes -> bytes);
  RowCodec<Long> LONG =
      of(
          number -> ByteString.copyFrom(Longs.toByteArray(number)),
          bytes -> Longs.fromByteArray(bytes.toByteArray()));
  RowCodec<Boolean> BOOLEAN =
      of(on -> on ? ByteString.copyFromUtf8("1") : ByteString.EMPTY, bytes -> !bytes.isEmpty());

  /** Reads what a codec has written. */
  interface Reader<T> {
    T read(ByteString logged) throws InvalidProtocolBufferException;
  }

  ByteString encode(@Nullable T old, T next);

  T decode(@Nullable T old, ByteString logged) throws InvalidProtocolBufferException;

  /** Whether the log has no need to hear that the first row has become the second. */
  default boolean isSame(T old, T next) {
    return old.equals(next);
  }

  /** Logs each row whole. */
  static <T extends MessageLite> RowCodec<T> of(Parser<T> parser) {
    return of(MessageLite::toByteString, parser::parseFrom);
  }

  /** The same for a row that is no message. */
  static <T> RowCodec<T> of(Function<T, ByteString> writer, Reader<T> reader) {
    return new RowCodec<>() {
      @Override
      public ByteString encode(@Nullable T old, T next) {
        return writer.apply(next);
      }

      @Override
      public T decode(@Nullable T old, ByteString logged) throws InvalidProtocolBufferException {
        return reader.read(logged);
      }
    };
  }
}
