package waves.agent.stream;

import java.io.IOException;
import java.net.InetAddress;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import waves.agent.compression.CompressionStage;
import waves.net.Credentials;

/** What all of an agent's streams share. */
public final class StreamSettings {
  /** Tells how long an open connection's path is, as its socket buffers meet it. */
  @FunctionalInterface
  interface PathMeter {
    /** The kernels answer each other, so no busy agent can lengthen this figure. */
    PathMeter KERNEL = channel -> channel.kernelSocket().leastRoundTripS();

    double roundTripS(TlsChannel channel) throws IOException;
  }

  final PathMeter paths;
  final Pumps pumps;
  final Freezes freezes;
  final BufferLimit buffers = new BufferLimit(BufferLimit.AGENT_BYTES);

  private final CompressionStage compression;
  private final Credentials credentials;
  private final @Nullable InetAddress localAddress;
  private final int scale;
  private final DoubleSupplier clock;

  /**
   * Starts nothing until a stream needs it.
   *
   * @param localAddress the address to dial from, or null to leave that to the routes
   * @param scale how many modelled bytes one real byte stands for
   * @param clock the agent's monotonic clock, in seconds
   */
  public StreamSettings(
      Credentials credentials,
      @Nullable InetAddress localAddress,
      int scale,
      DoubleSupplier clock) {
    // Scaled bytes are too few to fill a socket.
    this(credentials, localAddress, scale, clock, scale == 1 ? PathMeter.KERNEL : _ -> 0);
  }

  StreamSettings(
      Credentials credentials,
      @Nullable InetAddress localAddress,
      int scale,
      DoubleSupplier clock,
      PathMeter paths) {
    this.paths = paths;
    this.credentials = credentials;
    this.localAddress = localAddress;
    this.scale = scale;
    this.clock = clock;
    // A lane of real bytes can keep a core busy. Scaled ones are that many times lighter.
    pumps = new Pumps(scale, clock);
    freezes = new Freezes(clock);
    compression = new CompressionStage(scale);
  }

  public CompressionStage compression() {
    return compression;
  }

  public Credentials credentials() {
    return credentials;
  }

  public int scale() {
    return scale;
  }

  @Nullable InetAddress localAddress() {
    return localAddress;
  }

  /**
   * How far the source's hypervisor may run ahead of what the destination has taken, on a short
   * path.
   */
  int windowBytes() {
    return Math.max(1 << 20, (16 << 20) / scale);
  }

  /** The same on the longest path. */
  int mostWindowBytes() {
    return 8 * windowBytes();
  }

  double nowS() {
    return clock.getAsDouble();
  }
}
