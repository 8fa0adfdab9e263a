package waves.lab.hypervisor;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Guest;
import waves.net.Address;
import waves.world.Defects;
import waves.world.VirtualSwitches;
import waves.world.World;

/** The virtual switches of a stand-in's hosts. They send their agents sFlow, as real ones do. */
final class StandInSwitches {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** A switch with nothing to report shows that it is there once in so many periods. */
  private static final int QUIET_PERIODS = 10;

  private static final int SAMPLES_A_DATAGRAM = 500;

  private final StandIn standIn;
  private final VirtualSwitches<byte[]> switches;
  private final Map<StandInHost, InetSocketAddress> collectors = new LinkedHashMap<>();
  private final SplittableRandom random = new SplittableRandom();

  StandInSwitches(World world, StandIn standIn) {
    this.standIn = standIn;
    switches = new VirtualSwitches<>(world, SflowWriter::header);
  }

  void connect(String host, Address collector) throws IOException {
    collectors.put(standIn.machine(host), collector.resolve());
  }

  void run() {
    try (var socket = new DatagramSocket()) {
      double drawnToS = standIn.workloads.nowS();
      for (int period = 0; !collectors.isEmpty(); period++) {
        Thread.sleep(PERIOD);
        double spanS = standIn.workloads.nowS() - drawnToS;
        drawnToS += spanS;
        for (Map.Entry<StandInHost, InetSocketAddress> host : collectors.entrySet()) {
          for (List<byte[]> headers : datagrams(host.getKey(), spanS, period)) {
            byte[] datagram = SflowWriter.datagram(period, headers);
            socket.send(new DatagramPacket(datagram, datagram.length, host.getValue()));
          }
        }
      }
    } catch (IOException | InterruptedException e) {
      LoggerFactory.getLogger(StandInSwitches.class).warn("no more flow samples", e);
    }
  }

  private List<List<byte[]>> datagrams(StandInHost host, double spanS, int period) {
    if (standIn.workloads.has(Defects.Kind.NO_FLOW_SAMPLES, host.name)) {
      return List.of();
    }
    Set<String> running =
        host.guests().stream()
            .filter(guest -> guest.state() == Guest.State.RUNNING)
            .map(Guest::vm)
            .collect(toSet());
    List<byte[]> headers = new ArrayList<>();
    switches.draw(
        running,
        spanS,
        random,
        (header, count) -> headers.addAll(Collections.nCopies((int) count, header)));
    return headers.isEmpty() && period % QUIET_PERIODS == 0
        ? List.of(headers)
        : Lists.partition(headers, SAMPLES_A_DATAGRAM);
  }
}
