package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes a call's arguments in XDR (RFC 4506). */
final class XdrWriter {
  private static final int INT_PARAMETER = 1;
  private static final int STRING_PARAMETER = 7;

  private final ByteArrayDataOutput out = ByteStreams.newDataOutput();

  @CanIgnoreReturnValue
  XdrWriter integer(int value) {
    out.writeInt(value);
    return this;
  }

  XdrWriter hyper(long value) {
    out.writeLong(value);
    return this;
  }

  @CanIgnoreReturnValue
  XdrWriter opaque(byte[] bytes) {
    out.writeInt(bytes.length);
    out.write(bytes);
    out.write(new byte[-bytes.length & 3]);
    return this;
  }

  @CanIgnoreReturnValue
  XdrWriter string(String text) {
    return opaque(text.getBytes(UTF_8));
  }

  /** What is in XDR already. */
  XdrWriter encoded(byte[] bytes) {
    out.write(bytes);
    return this;
  }

  XdrWriter optional(@Nullable String text) {
    return text == null ? integer(0) : integer(1).string(text);
  }

  XdrWriter domain(Domain domain) {
    return string(domain.name()).uuid(domain.uuid()).integer(domain.id());
  }

  XdrWriter uuid(UUID uuid) {
    return hyper(uuid.getMostSignificantBits()).hyper(uuid.getLeastSignificantBits());
  }

  /** libvirt's typed parameters, all of them text. */
  XdrWriter parameters(Map<String, String> values) {
    return parameters(values, Map.of());
  }

  XdrWriter parameters(Map<String, String> values, Map<String, Integer> numbers) {
    integer(values.size() + numbers.size());
    numbers.forEach((name, number) -> string(name).integer(INT_PARAMETER).integer(number));
    values.forEach((name, value) -> string(name).integer(STRING_PARAMETER).string(value));
    return this;
  }

  byte[] toBytes() {
    return out.toByteArray();
  }
}
