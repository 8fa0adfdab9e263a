package waves.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static waves.audit.evidence.EvidenceWriter.nowS;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import waves.audit.evidence.Event;
import waves.lab.cluster.Cluster;
import waves.lab.cluster.GuestLocations;
import waves.lab.cluster.LabProcess;
import waves.lab.cluster.RunningProcesses;
import waves.lab.fault.OutsideFault;
import waves.site.BadInput;
import waves.site.Host;
import waves.site.Json;

/** Takes {@link HallChange}s on a socket that only the lab's user can reach, one at a time. */
final class HallChanges implements AutoCloseable {
  static final String DONE = "done";

  private static final int MOST_BYTES = 1 << 16;
  private static final double PATIENCE_S = 10;
  private static final double FOR_EVER_S = 1e9;
  private static final Duration POLL = Duration.ofMillis(10);

  private final Cluster cluster;
  private final GuestLocations guests;
  private final Consumer<Event> evidence;
  private final ServerSocketChannel listener;

  /** By host that is off, the number of that fault. */
  private final Map<String, Integer> off = new HashMap<>();

  HallChanges(Cluster cluster, GuestLocations guests, Consumer<Event> evidence) throws IOException {
    this.cluster = cluster;
    this.guests = guests;
    this.evidence = evidence;
    listener =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(cluster.control()));
  }

  /** Goes on until it is closed. */
  void serve() throws InterruptedException {
    while (listener.isOpen()) {
      try (SocketChannel channel = listener.accept()) {
        byte[] asked = Channels.newInputStream(channel).readNBytes(MOST_BYTES);
        String answer = DONE;
        try {
          make(Json.MAPPER.readValue(asked, HallChange.class));
        } catch (BadInput | IOException refused) {
          answer = String.valueOf(refused.getMessage());
        }
        Channels.newOutputStream(channel).write(answer.getBytes(UTF_8));
      } catch (IOException hungUp) {
        Thread.sleep(POLL);
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void make(HallChange change) throws IOException, InterruptedException {
    if (cluster.plan().qemu() != null) {
      throw new BadInput("only a hall of stand-in guests can be changed");
    }
    String name = change.name();
    switch (change.kind()) {
      case CREATE -> create(change);
      case SHUTDOWN -> end("shutdown", name);
      case DELETE -> end("delete", name);
      case OFF -> powerOff(name);
      case ON -> powerOn(name);
    }
  }

  private void create(HallChange change) throws InterruptedException {
    String vm = change.name();
    Host host = host(change.host());
    if (guests.exists(vm)) {
      throw new BadInput(vm + " already runs");
    } else if (off.containsKey(host.name())) {
      throw new BadInput(host.name() + " is off");
    }
    String hall = host(guests.lastHost(vm).orElse(host.name())).hall();
    if (!hall.equals(host.hall())) {
      throw new BadInput("%s last ran in %s, and can start again only there".formatted(vm, hall));
    }
    long bytes = change.memoryBytes();
    cluster
        .consoles()
        .tellAll("create", vm, host.name(), bytes, change.dirtyBytesPerS(), bytes, change.vcpus());
    await(() -> guests.exists(vm), vm + " did not start; see the hypervisor's log");
  }

  private void end(String how, String vm) throws InterruptedException {
    if (!guests.exists(vm)) {
      throw new BadInput("no guest " + vm + " runs in this lab");
    }
    cluster.consoles().tellAll(how, vm);
    await(() -> !guests.exists(vm), vm + " was switching over; try again");
  }

  private void powerOff(String host) throws IOException {
    LabProcess agent = agent(host);
    if (off.containsKey(host)) {
      return;
    }
    int id = OutsideFault.newId();
    off.put(host, id);
    evidence.accept(
        new Event.FaultBegan(
            nowS(), id, "power off", Event.Scope.HYPERVISORS, List.of(host), List.of()));
    cluster.consoles().tellAll("die", host, FOR_EVER_S);
    cluster.processes().kill(List.of(agent.id()));
    RunningProcesses.end(cluster.processes().find(agent).stream().toList(), Duration.ZERO);
  }

  private void powerOn(String host) throws IOException {
    LabProcess agent = agent(host);
    Integer id = off.remove(host);
    if (id != null) {
      cluster.consoles().tellAll("die", host, 0);
    }
    if (cluster.processes().find(agent).isEmpty()) {
      cluster.processes().restart(agent.id());
      cluster.publish();
    }
    if (id != null) {
      evidence.accept(new Event.FaultEnded(nowS(), id));
    }
  }

  private Host host(String name) {
    return cluster.plan().world().site().hosts().stream()
        .filter(host -> host.name().equals(name))
        .findAny()
        .orElseThrow(() -> new BadInput("this lab has no host " + name));
  }

  private LabProcess agent(String host) {
    return cluster.processes().servers().stream()
        .filter(node -> node.role() == LabProcess.Role.AGENT && node.name().equals(host))
        .findAny()
        .orElseThrow(() -> new BadInput("this lab has no host " + host));
  }

  private static void await(BooleanSupplier done, String otherwise) throws InterruptedException {
    double untilS = nowS() + PATIENCE_S;
    while (!done.getAsBoolean()) {
      if (nowS() > untilS) {
        throw new BadInput(otherwise);
      }
      Thread.sleep(POLL);
    }
  }
}
