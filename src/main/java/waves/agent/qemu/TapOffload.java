package waves.agent.qemu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * An offload that QEMU offers a virtio network card only if the host's kernel has it for tap
 * devices. Distributions backport these, so the kernel's version would not tell.
 */
public enum TapOffload {
  UFO("UDP fragmentation offload", "UFO", 0x11),
  USO("UDP segmentation offload", "USO[46]?", 0x61),
  UDP_TUNNEL("segmentation offload for UDP tunnels", "UDP_TUNNEL_GSO(_CSUM)?", 0x83);

  private static final Duration PROBE_LIMIT = Duration.ofSeconds(5);

  private static final Supplier<Set<TapOffload>> LACKED = Suppliers.memoize(TapOffload::askKernel);

  public final String words;

  /** The end of the names of the card's features that need it. */
  private final String features;

  /** The kernel's {@code TUN_F} flags with which QEMU tests for it. */
  private final long flags;

  TapOffload(String words, String features, long flags) {
    this.words = words;
    this.features = features;
    this.flags = flags;
  }

  /** The offload that a card's feature needs, if any. QEMU gives a feature as "NAME: meaning". */
  public static Optional<TapOffload> behind(String feature) {
    return Stream.of(values())
        .filter(each -> feature.matches("VIRTIO_NET_F_(GUEST|HOST)_" + each.features + ":.*"))
        .findAny();
  }

  /** Those that this host's kernel is known to lack. It is asked once. */
  public static Set<TapOffload> lackedByThisHost() {
    return LACKED.get();
  }

  private static Set<TapOffload> askKernel() {
    try {
      return probe();
    } catch (IOException e) {
      LoggerFactory.getLogger(TapOffload.class)
          .info("cannot tell which offloads tap devices have cause=\"{}\"", e.getMessage());
      return Set.of();
    }
  }

  /**
   * Returns those that the kernel lacks. Only a tap device can tell, and the agent may not make one
   * on its host. So {@link Probe} makes one in user and network namespaces of its own.
   */
  static Set<TapOffload> probe() throws IOException {
    List<String> command = new ArrayList<>(List.of("unshare", "--map-root-user", "--net"));
    command.addAll(Watchdog.java(Probe.class, List.of()));
    Process probe = new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
    try {
      Polling.await(PROBE_LIMIT, "the probe", "end", () -> !probe.isAlive());
      if (probe.exitValue() != 0) {
        throw new IOException("the agent may not make a tap device in a user namespace");
      }
      List<String> said = probe.inputReader().readAllLines();
      return Stream.of(values())
          .filter(each -> said.contains(each.name()))
          .collect(Collectors.toUnmodifiableSet());
    } finally {
      probe.destroyForcibly();
    }
  }

  /** Prints each offload that a new tap device refuses. The device ends with the process. */
  static final class Probe {
    private static final int READ_WRITE = 2;
    private static final long SET_INTERFACE = 0x400454caL;
    private static final long SET_OFFLOAD = 0x400454d0L;
    private static final long CHECKSUM = 1;
    private static final int REQUEST_BYTES = 40;
    private static final int FLAGS_AT = 16;
    private static final short TAP_WITH_VIRTIO_HEADER = 0x5002;

    private Probe() {}

    @SuppressWarnings("SystemOut")
    static void main() throws IOException {
      MethodHandle open = Libc.variadic("open", 2, JAVA_INT, ADDRESS, JAVA_INT);
      MethodHandle ioctl = Libc.variadic("ioctl", 2, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
      try (var arena = Arena.ofConfined()) {
        Object tap = Libc.call(open, arena.allocateFrom("/dev/net/tun"), READ_WRITE);
        MemorySegment request = arena.allocate(REQUEST_BYTES, Long.BYTES);
        request.set(JAVA_SHORT, FLAGS_AT, TAP_WITH_VIRTIO_HEADER);
        // Every kernel has checksum offload, so a refusal of that says nothing of the others.
        if ((int) Libc.call(ioctl, tap, SET_INTERFACE, request.address()) < 0
            || (int) Libc.call(ioctl, tap, SET_OFFLOAD, CHECKSUM) < 0) {
          throw new IOException("cannot make a tap device");
        }
        for (TapOffload offload : values()) {
          if ((int) Libc.call(ioctl, tap, SET_OFFLOAD, offload.flags) < 0) {
            System.out.println(offload.name());
          }
        }
      }
    }
  }
}
