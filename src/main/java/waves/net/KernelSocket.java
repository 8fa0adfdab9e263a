package waves.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What Linux knows of a TCP socket and the JDK does not pass on. Use it only while that is open.
 */
public final class KernelSocket {
  /**
   * Linux before 4.19 counts no bytes.
   *
   * @param segmentBytes the most that it now puts in one packet, without headers
   */
  public record Sent(long bytes, long retransmittedBytes, int segmentBytes) {}

  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int IPPROTO_IP = 0;
  private static final int IPPROTO_TCP = 6;
  private static final int IPPROTO_IPV6 = 41;
  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVLOWAT = 18;
  private static final int IP_TOS = 1;
  private static final int IPV6_TCLASS = 67;
  private static final int TCP_INFO = 11;
  private static final int TCP_CONGESTION = 13;
  private static final int TCP_USER_TIMEOUT = 18;

  // Offsets in struct tcp_info, which only ever grows at its end.
  private static final int SND_MSS = 16;
  private static final int MIN_RTT = 148;
  private static final int BYTES_SENT = 200;
  private static final int BYTES_RETRANS = 208;
  private static final int BUFFER_BYTES = 216;

  private static final MethodHandle GETSOCKNAME = libc("getsockname", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle GETPEERNAME = libc("getpeername", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle GETSOCKOPT =
      libc("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle SETSOCKOPT =
      libc("setsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);

  private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES, Long.BYTES);
  private final MemorySegment length = Arena.ofAuto().allocate(JAVA_INT);
  private int descriptor;

  /**
   * Finds it among the process's files, since the JDK keeps its descriptor to itself.
   *
   * @param peer null for one that listens
   */
  public KernelSocket(SocketAddress local, @Nullable SocketAddress peer) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path file : files) {
        descriptor = Integer.parseInt(file.getFileName().toString());
        if (local.equals(name(GETSOCKNAME))
            && Objects.equals(peer, name(GETPEERNAME))
            && readInfo()) {
          return;
        }
      }
    }
    throw new IOException("the socket at " + local + " is closed");
  }

  /** Since it was opened. Retransmitted bytes count in both figures. */
  public Sent sent() throws IOException {
    requireInfo();
    return new Sent(
        buffer.get(JAVA_LONG, BYTES_SENT),
        buffer.get(JAVA_LONG, BYTES_RETRANS),
        buffer.get(JAVA_INT, SND_MSS));
  }

  /** The quickest that the peer's kernel has acknowledged a packet, from the SYN on. */
  public double leastRoundTripS() throws IOException {
    requireInfo();
    // It is all ones while every packet has had to be sent again.
    return Math.max(0, buffer.get(JAVA_INT, MIN_RTT)) / 1e6;
  }

  /** A listener hands this on, so it marks a connection's packets from the SYN-ACK on. */
  public void setTrafficClass(int value) throws IOException {
    buffer.set(JAVA_INT, 0, value);
    // An IPv6 socket may carry either family, and an IPv4 one refuses the second option.
    boolean set = set(IPPROTO_IP, IP_TOS, Integer.BYTES);
    if (!(set(IPPROTO_IPV6, IPV6_TCLASS, Integer.BYTES) || set)) {
      throw new IOException("cannot set a socket's traffic class");
    }
  }

  /** Has the kernel end the connection once its peer has acknowledged nothing for this long. */
  public void setUserTimeout(Duration timeout) throws IOException {
    buffer.set(JAVA_INT, 0, Math.toIntExact(timeout.toMillis()));
    if (!set(IPPROTO_TCP, TCP_USER_TIMEOUT, Integer.BYTES)) {
      throw new IOException("cannot set a socket's TCP_USER_TIMEOUT");
    }
  }

  /** Has a selector find it readable only once so many bytes wait, or it has failed. */
  public void setLowWaterMark(int bytes) throws IOException {
    buffer.set(JAVA_INT, 0, bytes);
    if (!set(SOL_SOCKET, SO_RCVLOWAT, Integer.BYTES)) {
      throw new IOException("cannot set a socket's SO_RCVLOWAT");
    }
  }

  /** The name of its congestion control. */
  public String congestionControl() throws IOException {
    if (!get(IPPROTO_TCP, TCP_CONGESTION)) {
      throw new IOException("cannot read a socket's TCP_CONGESTION");
    }
    return buffer.getString(0);
  }

  /** Returns false if this kernel lacks that congestion control, or does not allow it. */
  public boolean setCongestionControl(String name) throws IOException {
    buffer.setString(0, name);
    return set(IPPROTO_TCP, TCP_CONGESTION, name.length());
  }

  /** Zero if the kernel goes by its own count of retries. */
  public Duration userTimeout() throws IOException {
    if (!get(IPPROTO_TCP, TCP_USER_TIMEOUT)) {
      throw new IOException("cannot read a socket's TCP_USER_TIMEOUT");
    }
    return Duration.ofMillis(buffer.get(JAVA_INT, 0));
  }

  private void requireInfo() throws IOException {
    if (!readInfo()) {
      throw new IOException("cannot read a socket's TCP_INFO");
    }
  }

  private boolean readInfo() throws IOException {
    return get(IPPROTO_TCP, TCP_INFO);
  }

  private @Nullable SocketAddress name(MethodHandle function) throws IOException {
    clear();
    boolean named = call(() -> (int) function.invokeExact(descriptor, buffer, length));
    MemorySegment host =
        switch (named ? buffer.get(JAVA_SHORT, 0) : 0) {
          case AF_INET -> buffer.asSlice(4, 4);
          case AF_INET6 -> buffer.asSlice(8, 16);
          default -> null;
        };
    int port = Short.toUnsignedInt(buffer.get(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), 2));
    return host == null
        ? null
        : new InetSocketAddress(InetAddress.getByAddress(host.toArray(JAVA_BYTE)), port);
  }

  private void clear() {
    buffer.fill((byte) 0);
    length.set(JAVA_INT, 0, BUFFER_BYTES);
  }

  private boolean get(int level, int option) throws IOException {
    clear();
    return call(() -> (int) GETSOCKOPT.invokeExact(descriptor, level, option, buffer, length));
  }

  private boolean set(int level, int option, int bytes) throws IOException {
    return call(() -> (int) SETSOCKOPT.invokeExact(descriptor, level, option, buffer, bytes));
  }

  private interface Call {
    int make() throws Throwable;
  }

  private static boolean call(Call call) throws IOException {
    try {
      return call.make() == 0;
    } catch (Throwable e) {
      throw new IOException("cannot call the C library", e);
    }
  }

  @SuppressWarnings("restricted") // Servers are started with native access.
  private static MethodHandle libc(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
