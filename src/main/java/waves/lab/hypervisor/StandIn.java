package waves.lab.hypervisor;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import waves.audit.evidence.Event;
import waves.site.Power;
import waves.world.GuestLoad;
import waves.world.Steps;

/** The stand-in hypervisors of any number of hosts, behind one Unix socket. */
final class StandIn implements Closeable {
  private static final int BACKLOG = 4096;

  final Workloads workloads = new Workloads();
  final Traps traps;
  final Consumer<Event> evidence;

  /** Null in a hall whose VMs have no disks. */
  @Nullable StandInDisks disks;

  private final Map<String, StandInHost> machines = new LinkedHashMap<>();
  private final Path socket;
  private final ServerSocketChannel listener;

  /** Its hosts start empty, and no agent is answered before {@link #serve}. */
  StandIn(Path socket, List<String> hosts, double scale, Consumer<Event> evidence, Traps traps)
      throws IOException {
    this.socket = socket;
    this.traps = traps;
    this.evidence = evidence;
    hosts.forEach(host -> machines.put(host, new StandInHost(host, scale, workloads, evidence)));
    listener =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(socket), BACKLOG);
  }

  Collection<StandInHost> machines() {
    return machines.values();
  }

  StandInHost machine(String host) throws IOException {
    StandInHost machine = machines.get(host);
    if (machine == null) {
      throw new IOException("this hypervisor does not serve " + host);
    }
    return machine;
  }

  /** Learns how a VM writes, wherever it is, and boots it if its host is one of these. */
  void create(String vm, String host, long memoryBytes, double vcpus, Steps<GuestLoad> load)
      throws IOException {
    create(vm, host, memoryBytes, vcpus, load, Power.ON);
  }

  /** The same for one that may be only defined there. */
  void create(
      String vm, String host, long memoryBytes, double vcpus, Steps<GuestLoad> load, Power power)
      throws IOException {
    workloads.set(vm, vcpus, load);
    if (machines.containsKey(host)) {
      machine(host).boot(vm, memoryBytes, power);
    }
  }

  /** Plays the owners who resume paused guests. It never returns. */
  void playOwners() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      machines.values().forEach(StandInHost::resumeThoseDue);
    }
  }

  /** Answers agents until it is closed. */
  void serve() throws IOException {
    try {
      while (true) {
        var wire = new DriverConnection(listener.accept());
        // A stream blocks at every read, which costs far more CPU on a virtual thread.
        Thread.ofPlatform().daemon().start(() -> converse(wire));
      }
    } catch (ClosedChannelException e) {
      LoggerFactory.getLogger(StandIn.class).debug("no longer listening on {}", socket);
    }
  }

  private void converse(DriverConnection wire) {
    try (wire) {
      Request request = Request.read(wire.in);
      try {
        StandInHost machine = machine(request.host());
        if (request.verb() == Request.Verb.ATTACH) {
          new StandInCommands(machine, machine.attach(wire), wire, traps, disks).serve();
        } else {
          new Streams(machine, wire, traps).serve(request);
        }
      } catch (IOException e) {
        wire.send(Reply.refused(request.id(), e)::write);
      }
    } catch (IOException | InterruptedException e) {
      LoggerFactory.getLogger(StandIn.class).debug("a connection ended", e);
    }
  }

  /** Breaks every stream, so that the evidence says how much each had sent. */
  @Override
  public void close() throws IOException {
    listener.close();
    machines().forEach(StandInHost::cutOff);
    Files.deleteIfExists(socket);
  }
}
