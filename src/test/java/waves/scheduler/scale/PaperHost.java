package waves.scheduler.scale;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleConsumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import waves.control.flows.FlowSamples;
import waves.control.host.Holding;
import waves.control.host.HostAgent;
import waves.control.host.HostEffects;
import waves.control.host.HypervisorAnswer;
import waves.control.proto.Attempt;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Lane;
import waves.control.proto.Outcome;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.net.ClusterFile;
import waves.net.Connection;
import waves.net.DialPriority;
import waves.net.Redialer;
import waves.simulation.FluidCopy;
import waves.site.Addresses;
import waves.site.Host;
import waves.site.LinkPath;
import waves.site.Vm;
import waves.world.VirtualSwitches;

/**
 * The product's {@link HostAgent} on real connections, over a hypervisor and streams that are only
 * arithmetic. A destination takes it on trust that a committed guest has arrived.
 */
final class PaperHost implements HostEffects, Connection.Listener<ToAgent, ToScheduler> {
  private static final long NEW_GUEST_BYTES = 4L << 30;
  private static final Map<String, String> ADDRESSES = Map.of("*", "127.0.0.1:1");

  private final Crowd crowd;
  private final Host host;
  private final SSLContext tls;
  private final ClusterFile cluster;
  private final Set<Long> inHall = new HashSet<>();
  private final Set<Long> neverResumed = new HashSet<>();
  private final Map<String, Connection<ToScheduler>> lines = new ConcurrentHashMap<>();
  private final Map<String, Guest> guests = new LinkedHashMap<>();
  private final Map<Long, FluidCopy> copies = new HashMap<>();
  private final List<Redialer> redialers = new CopyOnWriteArrayList<>();
  private @Nullable Future<?> alarm;
  private volatile HostAgent agent;
  private long term;
  private volatile DialPriority need = DialPriority.IDLE;
  private int created;
  private double sampledToS = Double.NaN;

  PaperHost(Crowd crowd, Host host, List<Vm> vms, SSLContext tls, ClusterFile cluster) {
    this.host = host;
    this.tls = tls;
    this.cluster = cluster;
    this.crowd = crowd;
    vms.forEach(vm -> house(vm.name(), vm.memoryBytes(), vm.vcpus(), GuestState.RUNNING));
    agent = new HostAgent(host.name(), nonce(), ADDRESSES, false, this);
  }

  private static long nonce() {
    return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  }

  /** As a real agent does, it joins as a new incarnation over the connections that it has. */
  @Override
  public void logWentBack() {
    soon(_ -> {
      copies.clear();
      inHall.clear();
      crowd.senders.remove(this);
      agent = new HostAgent(host.name(), nonce(), ADDRESSES, false, this);
      start();
    });
  }

  void start() {
    soon(agent::start);
    soon(this::sampleFlows);
  }

  private void sampleFlows(double nowS) {
    double spanS = Double.isNaN(sampledToS) ? 0 : nowS - sampledToS;
    List<FlowSamples> samples = crowd.samples(guests.keySet(), spanS);
    sampledToS = nowS;
    if (samples != null) {
      agent.flowsSampled(samples, spanS, 0, nowS);
    }
  }

  private void wake(double nowS) {
    if (agent.flowsDueAtS() <= nowS) {
      sampleFlows(nowS);
    }
    agent.wake(nowS);
  }

  void dial() {
    for (ClusterFile.Scheduler to : cluster.schedulers()) {
      redialers.add(
          Redialer.start(tls, null, to.agent(), Connection.handler(ToAgent.parser(), this), need));
    }
  }

  void hangUp() {
    redialers.forEach(Redialer::close);
    redialers.clear();
  }

  /** A tenant creates a guest if there is room, or deletes one if none is moving. */
  void churn() {
    soon(nowS -> {
      var random = ThreadLocalRandom.current();
      long usedBytes = guests.values().stream().mapToLong(Guest::getMemoryBytes).sum();
      if (random.nextBoolean() && usedBytes + NEW_GUEST_BYTES <= host.memoryBytes()) {
        house(host.name() + "-new-" + created++, NEW_GUEST_BYTES, 1, GuestState.RUNNING);
      } else if (!guests.isEmpty()
          && copies.isEmpty()
          && guests.values().stream().allMatch(guest -> guest.getState() == GuestState.RUNNING)) {
        guests.remove(Iterables.get(guests.keySet(), random.nextInt(guests.size())));
      } else {
        return;
      }
      crowd.tell("churned", host.name());
      agent.glanced(Set.copyOf(guests.keySet()), nowS);
    });
  }

  /** The term of the newest grant that it has had. */
  long term() {
    return term;
  }

  void arrived(Attempt attempt) {
    soon(nowS -> agent.arrived(attempt.getId(), nowS));
  }

  /** On the links. */
  double leasedBytesPerS(double nowS) {
    return Maps.filterKeys(copies, id -> !inHall.contains(id)).values().stream()
        .mapToDouble(copy -> copy.bytesPerS(nowS))
        .sum();
  }

  @Override
  public void opened(Connection<ToScheduler> connection) {
    lines.put(connection.peer().name(), connection);
    crowd.opened();
  }

  @Override
  public void received(Connection<ToScheduler> connection, ToAgent message) {
    soon(nowS -> {
      if (message.getGrant().getOrdersCount() > 0) {
        term = Math.max(term, message.getGrant().getTerm());
      }
      agent.received(connection.peer().name(), message, nowS);
    });
  }

  @Override
  public void closed(Connection<ToScheduler> connection, IOException cause) {
    lines.remove(connection.peer().name(), connection);
  }

  @Override
  public void send(String scheduler, ToScheduler message) {
    Connection<ToScheduler> line = lines.get(scheduler);
    if (line != null) {
      line.send(message);
    }
  }

  @Override
  public long epochMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void broadcast(ToScheduler message) {
    lines.values().forEach(line -> line.send(message));
  }

  @Override
  public void wakeAt(double atS) {
    if (alarm != null) {
      alarm.cancel(false);
    }
    alarm = Double.isFinite(atS) ? crowd.after(atS - crowd.nowS(), this::wake) : null;
  }

  @Override
  public void superseded() {
    throw new IllegalStateException("a second agent speaks for this host");
  }

  @Override
  public void list() {
    soon(nowS -> agent.listed(List.copyOf(guests.values()), nowS));
  }

  @Override
  public void sample(String vm, double windowS) {
    double memoryBytes =
        (double) guests.getOrDefault(vm, Guest.getDefaultInstance()).getMemoryBytes();
    after(
        windowS,
        nowS ->
            agent.sampled(
                vm,
                windowS,
                FluidCopy.dirtied(crowd.loads(vm), memoryBytes, nowS - windowS, nowS),
                Map.of(),
                nowS));
  }

  @Override
  public double lease(Attempt attempt, List<Lane> lanes, double untilS) {
    if (lanes.stream()
        .anyMatch(lane -> lane.getLink().equals(LinkPath.within(host.hall()).name()))) {
      inHall.add(attempt.getId());
    }
    copy(attempt).lease(lanes, untilS, crowd.nowS());
    return NOTHING_OWED;
  }

  @Override
  public void startSending(Attempt attempt) {
    copy(attempt).start(crowd.nowS());
    crowd.tell("sends", host.name());
  }

  @Override
  public void poll(Attempt attempt) {
    FluidCopy copy = copy(attempt);
    soon(nowS -> agent.progressed(attempt.getId(), copy.progress(nowS), nowS));
  }

  @Override
  public void throttle(Attempt attempt, double throttle) {
    copy(attempt).throttle(throttle, crowd.nowS());
  }

  @Override
  public void stop(Attempt attempt) {
    house(attempt, GuestState.PAUSED);
    crowd.tell("stops", attempt.getId());
    double finalS = copy(attempt).stop(crowd.nowS());
    after(
        finalS,
        nowS -> {
          if (copies.containsKey(attempt.getId())) {
            crowd.confirmed(attempt, nowS);
          }
          soon(atS -> agent.confirmed(attempt.getId(), atS));
        });
  }

  @Override
  public double closeStream(Attempt attempt) {
    copies.remove(attempt.getId());
    inHall.remove(attempt.getId());
    if (copies.isEmpty()) {
      crowd.senders.remove(this);
    }
    return NOTHING_OWED;
  }

  @Override
  public void release(Attempt attempt, boolean resume) {
    run(attempt);
  }

  @Override
  public void receive(Attempt attempt) {
    neverResumed.add(attempt.getId());
    house(attempt, GuestState.PAUSED);
    soon(nowS -> agent.prepared(attempt.getId(), nowS));
  }

  @Override
  public void inspect(Attempt attempt) {
    Guest guest = guests.get(attempt.getVm());
    GuestState state = guest == null ? GuestState.ABSENT : guest.getState();
    soon(nowS -> {
      if (neverResumed.contains(attempt.getId())) {
        agent.neverResumed(attempt.getId());
      }
      agent.inspected(attempt.getId(), Holding.own(state), nowS);
    });
  }

  @Override
  public void resume(Attempt attempt) {
    if (neverResumed.remove(attempt.getId())) {
      crowd.tell("lands", attempt.getId());
    }
    run(attempt);
  }

  private void run(Attempt attempt) {
    crowd.resumed(attempt);
    crowd.tell("runs", attempt.getId());
    house(attempt, GuestState.RUNNING);
    soon(nowS -> agent.carriedOut(attempt.getId(), HypervisorAnswer.DONE, nowS));
  }

  @Override
  public void destroy(Attempt attempt) {
    neverResumed.remove(attempt.getId());
    guests.remove(attempt.getVm());
    soon(nowS -> agent.carriedOut(attempt.getId(), HypervisorAnswer.DONE, nowS));
  }

  @Override
  public void pause(Attempt attempt) {
    house(attempt, GuestState.PAUSED);
    soon(nowS -> agent.carriedOut(attempt.getId(), HypervisorAnswer.DONE, nowS));
  }

  @Override
  public void settle(Attempt attempt, Outcome outcome) {
    soon(nowS -> agent.carriedOut(attempt.getId(), HypervisorAnswer.DONE, nowS));
  }

  private FluidCopy copy(Attempt attempt) {
    crowd.senders.add(this);
    return copies.computeIfAbsent(
        attempt.getId(),
        _ -> new FluidCopy(crowd.loads(attempt.getVm()), (double) attempt.getMemoryBytes()));
  }

  private void house(Attempt attempt, GuestState state) {
    house(attempt.getVm(), attempt.getMemoryBytes(), attempt.getVcpus(), state);
  }

  private void house(String vm, long memoryBytes, double vcpus, GuestState state) {
    var guest = Guest.newBuilder().setVm(vm).setMemoryBytes(memoryBytes).setVcpus(vcpus);
    guest.addAddresses(Addresses.key(VirtualSwitches.macOf(vm)));
    guests.put(vm, guest.setState(state).build());
  }

  private void soon(DoubleConsumer event) {
    after(0, event);
  }

  /** What an earlier incarnation has asked for comes to nothing. */
  private void after(double delayS, DoubleConsumer event) {
    HostAgent asker = agent;
    var _ =
        crowd.after(
            delayS,
            nowS -> {
              if (asker.equals(agent)) {
                event.accept(nowS);
              }
              if (agent.joined()) {
                need = DialPriority.of(agent.holdsStoppedGuest(), !agent.idle());
                redialers.forEach(redialer -> redialer.setNeed(need));
              }
            });
  }
}
