package waves.site;

import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Turns MAC, IPv4 and IPv6 addresses into keys of one size, which serve only to compare them. */
public final class Addresses {
  /** The key of no address. */
  public static final long NONE = 0;

  private static final int MAC_BYTES = 6;
  private static final Pattern MAC = Pattern.compile("(\\p{XDigit}{2}:){5}\\p{XDigit}{2}");

  private Addresses() {}

  /** For an address as a packet holds it. */
  public static long key(byte[] address) {
    if (address.length > MAC_BYTES) {
      return Hashing.farmHashFingerprint64().hashBytes(address).asLong() | Long.MIN_VALUE;
    }
    long key = address.length;
    for (byte part : address) {
      key = key << Byte.SIZE | Byte.toUnsignedLong(part);
    }
    return key;
  }

  /** For an address as people write it, or {@link #NONE} for other text. */
  public static long key(String text) {
    return key(bytes(text));
  }

  /** A storage server's address as agents write it, or nothing for other text. */
  public static Optional<String> ofServer(String text) {
    return text.contains("%") || !InetAddresses.isInetAddress(text)
        ? Optional.of(text.toLowerCase(Locale.ROOT))
            .filter(name -> name.matches(Store.FIBRE_CHANNEL + "\\p{XDigit}{16}"))
        : Optional.of(InetAddresses.toAddrString(InetAddresses.forString(text)));
  }

  /** The address as a packet holds it, or no bytes for other text. */
  public static byte[] bytes(String text) {
    if (MAC.matcher(text).matches()) {
      return HexFormat.ofDelimiter(":").parseHex(text);
    }
    int zone = text.indexOf('%');
    String address = zone < 0 ? text : text.substring(0, zone);
    return InetAddresses.isInetAddress(address)
        ? InetAddresses.forString(address).getAddress()
        : new byte[0];
  }
}
