package waves.site;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A virtual machine, with the site's default limits filled in. An absent label is empty.
 *
 * @param maxThrottle from 0 to 1
 * @param dirtyBytesPerS the operator's guess
 * @param hotBytes the operator's guess
 */
public record Vm(
    String name,
    String host,
    long memoryBytes,
    double vcpus,
    String app,
    String affinityGroup,
    String spreadGroup,
    double maxDowntimeS,
    double maxThrottle,
    @Nullable Double dirtyBytesPerS,
    @Nullable Long hotBytes,
    List<String> ips) {

  public Vm on(String otherHost) {
    return with(otherHost, memoryBytes, maxDowntimeS, maxThrottle, dirtyBytesPerS, hotBytes);
  }

  public Vm withLimits(double downtimeS, double throttle) {
    return with(host, memoryBytes, downtimeS, throttle, dirtyBytesPerS, hotBytes);
  }

  public Vm withMemory(long bytes) {
    return with(host, bytes, maxDowntimeS, maxThrottle, dirtyBytesPerS, hotBytes);
  }

  public Vm withGuesses(@Nullable Double dirty, @Nullable Long hot) {
    return with(host, memoryBytes, maxDowntimeS, maxThrottle, dirty, hot);
  }

  private Vm with(
      String otherHost,
      long bytes,
      double downtimeS,
      double throttle,
      @Nullable Double dirty,
      @Nullable Long hot) {
    return new Vm(
        name,
        otherHost,
        bytes,
        vcpus,
        app,
        affinityGroup,
        spreadGroup,
        downtimeS,
        throttle,
        dirty,
        hot,
        ips);
  }
}
