package waves.scheduler.scale;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import waves.control.flows.FlowKey;
import waves.control.flows.FlowSamples;
import waves.control.proto.Attempt;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.VirtualSwitches;
import waves.world.World;

/**
 * A process full of {@link PaperHost}s, which share one thread. It prints the newest term that has
 * leased any bytes, the rate that is leased and the guests that wait for an outcome, and ends when
 * its input does.
 */
public final class Crowd implements AutoCloseable {
  private static final double PRINT_EVERY_S = 0.02;
  private static final int MOST_DIALLING = 1_500;

  final Set<PaperHost> senders = new HashSet<>();
  private final ScheduledThreadPoolExecutor loop = new ScheduledThreadPoolExecutor(1);
  private final Semaphore dialling = new Semaphore(MOST_DIALLING);
  private final long beganNanos = System.nanoTime();
  private final Map<String, Steps<GuestLoad>> loads;
  private final @Nullable VirtualSwitches<FlowKey> switches;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Consumer<String> out;

  private final Map<String, PaperHost> byName = new ConcurrentHashMap<>();
  private final Set<Long> stopped = new HashSet<>();

  private Crowd(World world, Consumer<String> out) {
    this.out = out;
    loads = world.guests();
    switches = BigHall.FLOWS.equals("off") ? null : VirtualSwitches.keyed(world);
    loop.setRemoveOnCancelPolicy(true);
  }

  /** Arguments: the cluster file, the VMs, the shrink, this crowd's index, and the crowds. */
  public static void main(String[] args) throws IOException {

    int index = Integer.parseInt(args[3]);
    int crowds = Integer.parseInt(args[4]);
    World world = new BigHall(Integer.parseInt(args[1]), Integer.parseInt(args[2])).world();
    var crowd = new Crowd(withOwnTraffic(world, index, crowds), System.out::println);
    Thread.ofPlatform().start(crowd::obeyInput);
    crowd.keepPrinting(0);
    crowd.start(world, ClusterFile.read(Path.of(args[0])), index, crowds);
  }

  /**
   * To spare memory, a switch knows the flows of the night's VMs and of this crowd's first guests
   * only.
   */
  private static World withOwnTraffic(World world, int index, int crowds) {
    Site site = world.site();
    Set<String> hosts =
        IntStream.iterate(index, i -> i < site.hosts().size(), i -> i + crowds)
            .mapToObj(i -> site.hosts().get(i).name())
            .collect(toSet());
    Set<String> vms =
        Stream.concat(
                site.moving().stream(), site.vms().stream().filter(vm -> hosts.contains(vm.host())))
            .map(Vm::name)
            .collect(toSet());
    return new World(
        site,
        world.guests(),
        world.links(),
        world.traffic().stream()
            .filter(flow -> vms.contains(flow.from()) || vms.contains(flow.to()))
            .toList(),
        List.of());
  }

  /** Every host of the world, inside this process and with nothing printed. */
  public static Crowd join(World world, ClusterFile cluster) throws IOException {
    var crowd = new Crowd(world, _ -> {});
    crowd.start(world, cluster, 0, 1);
    return crowd;
  }

  @Override
  public void close() {
    byName.values().forEach(PaperHost::hangUp);
    loop.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    loop.shutdownNow();
  }

  /** Each line is {@code churn}, {@code cut} or {@code heal}, and a host of any crowd. */
  private void obeyInput() {
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .map(Splitter.on(' ')::splitToList)
        .forEach(words -> {
          if (byName.get(words.getLast()) instanceof PaperHost host) {
            switch (words.getFirst()) {
              case "cut" -> host.hangUp();
              case "heal" -> host.dial();
              default -> host.churn();
            }
          }
        });
    Runtime.getRuntime().halt(0);
  }

  /**
   * Tells the benchmark of a step in a move, by the clock that all processes of a machine share.
   */
  void tell(String step, Object subject) {
    out.accept(step + " " + subject + " " + System.nanoTime());
  }

  private void start(World world, ClusterFile cluster, int index, int crowds) {
    Map<String, List<Vm>> byHost = world.site().vms().stream().collect(groupingBy(Vm::host));
    List<Host> hosts = world.site().hosts();
    List<Host> own =
        IntStream.iterate(index, i -> i < hosts.size(), i -> i + crowds)
            .mapToObj(hosts::get)
            .toList();
    List<SSLContext> contexts = own.parallelStream().map(host -> tls(cluster, host)).toList();
    for (int i = 0; i < own.size(); i++) {
      String name = own.get(i).name();
      var host =
          new PaperHost(
              this, own.get(i), byHost.getOrDefault(name, List.of()), contexts.get(i), cluster);
      byName.put(name, host);
      dialling.acquireUninterruptibly(cluster.schedulers().size());
      host.dial();
      host.start();
    }
  }

  private static SSLContext tls(ClusterFile cluster, Host host) {
    try {
      return Credentials.load(cluster.credentials(), Identity.agent(host.name()))
          .context(_ -> true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void opened() {
    dialling.release();
  }

  /** The final copy is through. Only a destination in this process learns of it. */
  void confirmed(Attempt attempt, double nowS) {
    PaperHost destination = byName.get(attempt.getDestination());
    if (destination != null) {
      destination.arrived(attempt);
      stopped.add(attempt.getId());
      print(nowS);
    }
  }

  void resumed(Attempt attempt) {
    stopped.remove(attempt.getId());
  }

  double nowS() {
    return (System.nanoTime() - beganNanos) / 1e9;
  }

  /** What a switch samples of its guests' packets in a span of time; null if switches give none. */
  @Nullable List<FlowSamples> samples(Set<String> guests, double spanS) {
    if (switches == null) {
      return null;
    }
    List<FlowSamples> drawn = new ArrayList<>();
    switches.draw(
        guests, spanS, random, (key, count) -> drawn.add(VirtualSwitches.samples(key, count)));
    return drawn;
  }

  Steps<GuestLoad> loads(String vm) {
    return loads.getOrDefault(vm, Steps.constant(new GuestLoad(0, 0)));
  }

  Future<?> after(double delayS, DoubleConsumer event) {
    Runnable guarded =
        () -> {
          try {
            event.accept(nowS());
          } catch (RuntimeException e) {
            e.printStackTrace();
            Runtime.getRuntime().halt(1);
          }
        };
    return loop.schedule(guarded, (long) Math.ceil(delayS * 1e9), TimeUnit.NANOSECONDS);
  }

  private void print(double nowS) {
    long term = 0;
    double bytesPerS = 0;
    for (PaperHost host : senders) {
      double leased = host.leasedBytesPerS(nowS);
      bytesPerS += leased;
      term = leased > 0 ? Math.max(term, host.term()) : term;
    }
    out.accept(term + " " + bytesPerS + " " + stopped.size());
  }

  private void keepPrinting(double delayS) {
    var _ =
        after(
            delayS,
            nowS -> {
              print(nowS);
              keepPrinting(PRINT_EVERY_S);
            });
  }
}
