package waves.agent;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.DrivenHost;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.sflow.SflowCollector;
import waves.agent.stream.StreamServer;
import waves.agent.stream.StreamSettings;
import waves.agent.stream.StreamWarmUp;
import waves.control.proto.HostDescription;
import waves.net.Address;
import waves.net.Credentials;
import waves.net.DialPriority;
import waves.net.Identity;

/**
 * One host's agent. The log tells it what it owns. Each attachment to the hypervisor is a new
 * incarnation, so a hypervisor that comes back is treated as a restart of the agent would be.
 */
public final class Agent implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
  private static final Duration ATTACH_RETRY = Duration.ofMillis(500);
  private static final Duration LATE_WARM_UP = Duration.ofSeconds(2);

  /** An agent that cannot attach again by then hangs up, so that its host is seen to be silent. */
  private static final Duration CONNECTIONS_KEPT = Duration.ofSeconds(2);

  private final AgentConfig config;
  private final HostDescription description;
  private final StreamSettings settings;
  private final StreamServer streams;
  private @Nullable SflowCollector collector;
  private @Nullable Schedulers schedulers;
  private boolean warm;

  /** Takes the stream port first, so that an agent started twice leaves the first one alone. */
  public Agent(AgentConfig config) throws IOException {
    this.config = config;
    config.checks().requireUsable();
    description = HostHardware.describe(config);
    Credentials credentials =
        Credentials.load(config.cluster().credentials(), Identity.agent(config.host()));
    settings =
        new StreamSettings(
            credentials, config.localAddress(), config.scale(), config.clock()::nowS);
    streams = new StreamServer(settings, config.listen());
  }

  /** Takes its host's flow samples at this address, from now until it is closed. */
  public void collectFlows(Address address) throws IOException {
    collector = new SflowCollector(address, config.clock()::nowS);
  }

  /** Tries its certificate and its code on a move to itself. Once is enough for a process. */
  public void warmUp() throws IOException, InterruptedException {
    warm = true;
    WarmUp.run(settings.credentials());
    if (config.scale() == 1) {
      StreamWarmUp.run(settings.credentials(), config.clock()::nowS);
    }
    // Shrinks the heap, which an idle agent would otherwise keep at the size that its start needed.
    System.gc();
  }

  /** Serves until interrupted. Returns only if another agent has taken over the host. */
  public void run() throws IOException, InterruptedException {
    Map<String, String> addresses = addresses();
    LOG.info("started host={} addresses={}", config.host(), addresses);
    try (var deputy =
        new Deputy(tickets ->
            Rescue.command(tickets, config.driver(), config.hypervisor(), config.host()))) {
      serve(addresses, deputy);
    }
  }

  private void serve(Map<String, String> addresses, Deputy deputy)
      throws IOException, InterruptedException {
    Incarnation.End end = Incarnation.End.START_OVER;
    try {
      while (end != Incarnation.End.SUPERSEDED) {
        end = incarnate(addresses, deputy);
      }
    } finally {
      if (schedulers != null) {
        schedulers.close();
      }
    }
  }

  private Incarnation.End incarnate(Map<String, String> addresses, Deputy deputy)
      throws IOException, InterruptedException {
    var lost = new CompletableFuture<Boolean>();
    Hypervisor hypervisor = attach(lost);
    boolean awaited = mayHoldStoppedGuest(hypervisor);
    warmUpOnce(hypervisor, awaited);
    var loop = new AgentLoop(config.clock());
    Uplink uplink = connect(loop, DialPriority.of(awaited, false));
    Schedulers connected = requireNonNull(schedulers);
    Incarnation.End end;
    try (var incarnation =
        new Incarnation(
            config.host(),
            addresses,
            settings,
            streams,
            hypervisor,
            loop,
            uplink,
            deputy,
            config.onResume(),
            config.checks())) {
      lost.thenRun(incarnation::lostHypervisor);
      connected.onAnotherCluster(
          () -> incarnation.startOverUnsettled("the schedulers are a new cluster"));
      feedFlows(loop);
      end = incarnation.run();
    }
    if (end == Incarnation.End.JOIN_AGAIN) {
      connected.keepFor(CONNECTIONS_KEPT);
    } else {
      connected.close();
    }
    return end;
  }

  /** Takes over the last incarnation's connections if they have been kept, and otherwise dials. */
  private Uplink connect(AgentLoop loop, DialPriority need) {
    Schedulers earlier = schedulers;
    if (earlier != null && earlier.serve(loop).orElse(null) instanceof Uplink kept) {
      kept.setNeed(need);
      return kept;
    }
    var fresh = new Schedulers(config, description, settings.credentials(), need);
    if (earlier != null) {
      fresh.takeOver(earlier);
    }
    schedulers = fresh;
    return fresh.serve(loop).orElseThrow();
  }

  private void feedFlows(AgentLoop loop) {
    if (collector instanceof SflowCollector source) {
      AgentLoop.Event handOver =
          (core, nowS) -> {
            SflowCollector.Batch batch = source.take();
            core.flowsSampled(batch.samples(), batch.spanS(), batch.badDatagrams(), nowS);
          };
      source.announceTo(() -> loop.post(handOver));
    }
  }

  @Override
  public void close() {
    streams.close();
    if (collector != null) {
      collector.close();
    }
  }

  /** A guest that stands stopped is waiting for this agent, so then the warm-up comes later. */
  private void warmUpOnce(Hypervisor hypervisor, boolean awaited)
      throws IOException, InterruptedException {
    if (warm) {
      return;
    }
    if (!awaited) {
      warmUp();
    }
    warm = true;
    // The agent's virtual threads share one carrier, which loading classes would keep from them.
    Thread.ofPlatform().name("warm-up").daemon().start(() -> finishWarmUp(hypervisor, awaited));
  }

  private void finishWarmUp(Hypervisor hypervisor, boolean late) {
    try {
      if (late) {
        Thread.sleep(LATE_WARM_UP);
        WarmUp.run(settings.credentials());
      }
      if (hypervisor instanceof DrivenHost driven) {
        DriverWarmUp.run(driven);
      }
    } catch (IOException | InterruptedException e) {
      LOG.warn("the warm-up failed cause=\"{}\"", e.toString());
    }
  }

  private static boolean mayHoldStoppedGuest(Hypervisor hypervisor) {
    try {
      return hypervisor.guests().stream().anyMatch(guest -> !guest.state().isInService());
    } catch (IOException e) {
      return true;
    }
  }

  private Map<String, String> addresses() {
    Map<String, String> addresses = new TreeMap<>();
    addresses.put(
        AgentConfig.OTHER_LINKS, new Address(config.listen().host(), streams.port()).toString());
    config.advertised().forEach((link, address) -> addresses.put(link, address.toString()));
    return addresses;
  }

  private Hypervisor attach(CompletableFuture<Boolean> lost) throws InterruptedException {
    String lastFailure = "";
    while (true) {
      try {
        Rescue.await(config.hypervisor(), config.host());
        return config
            .driver()
            .attach(config.hypervisor(), config.host(), () -> lost.complete(true));
      } catch (IOException e) {
        if (!e.toString().equals(lastFailure)) {
          lastFailure = e.toString();
          LOG.warn(
              "waiting for the hypervisor uri={} cause=\"{}\"", config.hypervisor(), lastFailure);
        }
        Thread.sleep(ATTACH_RETRY);
      }
    }
  }
}
