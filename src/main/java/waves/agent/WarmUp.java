package waves.agent;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.stream.StreamServer;
import waves.agent.stream.StreamSettings;
import waves.control.Timing;
import waves.control.Tuning;
import waves.control.proto.Assignments;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Grant;
import waves.control.proto.Lane;
import waves.control.proto.Order;
import waves.control.proto.Outcome;
import waves.control.proto.Report;
import waves.control.proto.Step;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.proto.Welcome;
import waves.net.Address;
import waves.net.Credentials;
import waves.net.ProcessClock;

/**
 * Moves a dummy guest from an agent to itself over loopback, with this class as the leader. The JVM
 * then has the switchover's code and zstd loaded and the cipher compiled, which would otherwise
 * happen under the first real lease and inside the first real pause.
 */
final class WarmUp {
  private static final long BYTES = 500_000;
  private static final double BYTES_PER_S = 1e8;

  /** Any large scale keeps the buffers small. */
  private static final int SCALE = 1_000;

  private static final int PATIENCE_S = 60;
  private static final String LEADER = "warm-up";

  private final AgentLoop source;
  private final AgentLoop destination;
  private final Attempt attempt;
  private final Lane lane;
  private final BlockingQueue<AttemptReport> endings = new LinkedBlockingQueue<>();

  private WarmUp(String host, Address address, ProcessClock clock) {
    source = new AgentLoop(clock);
    destination = new AgentLoop(clock);
    attempt =
        Attempt.newBuilder()
            .setId(1)
            .setVm(DummyHypervisor.VM)
            .setSource(host)
            .setDestination(host)
            .setSourceIncarnation(1)
            .setDestinationIncarnation(1)
            .build();
    lane =
        Lane.newBuilder()
            .setLink("loopback")
            .setAddress(address.toString())
            .setBytesPerS(BYTES_PER_S * SCALE)
            .setAllowanceBytes(Tuning.LEAST_REAL_ALLOWANCE_BYTES * SCALE)
            .build();
  }

  static void run(Credentials credentials) throws IOException, InterruptedException {
    var _ = run(credentials, new DummyHypervisor());
  }

  /** Returns what the source reported once it was done, or had failed. */
  static AttemptReport run(Credentials credentials, Hypervisor hypervisor)
      throws IOException, InterruptedException {
    String host = credentials.identity().name();
    String loopback = InetAddress.getLoopbackAddress().getHostAddress();
    var clock = ProcessClock.machine();
    var settings = new StreamSettings(credentials, null, SCALE, clock::nowS);
    try (var streams = new StreamServer(settings, new Address(loopback, 0))) {
      var warmUp = new WarmUp(host, new Address(loopback, streams.port()), clock);
      Thread sender = warmUp.start(host, warmUp.source, settings, streams, hypervisor);
      Thread receiver = warmUp.start("", warmUp.destination, settings, streams, hypervisor);
      try {
        AttemptReport ending = warmUp.endings.poll(PATIENCE_S, TimeUnit.SECONDS);
        if (ending == null) {
          throw new IOException("a trial stream to " + loopback + " did not get through");
        }
        return ending;
      } finally {
        sender.interrupt();
        receiver.interrupt();
      }
    }
  }

  private Thread start(
      String host,
      AgentLoop loop,
      StreamSettings settings,
      StreamServer streams,
      Hypervisor hypervisor)
      throws IOException {
    var deputy = new Deputy(_ -> List.of("sleep", "0.1"));
    return Thread.startVirtualThread(() -> {
      try (deputy;
          var incarnation =
              new Incarnation(
                  host,
                  Map.of(),
                  settings,
                  streams,
                  hypervisor,
                  loop,
                  new Leader(loop),
                  deputy,
                  null,
                  HealthChecks.NONE)) {
        incarnation.run();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    });
  }

  /** Answers one end. Messages go through their wire form, to load that code too. */
  private final class Leader implements Uplink {
    private final AgentLoop end;

    Leader(AgentLoop end) {
      this.end = end;
    }

    @Override
    public void send(String scheduler, ToScheduler message) {
      broadcast(message);
    }

    @Override
    public void broadcast(ToScheduler message) {
      try {
        answer(ToScheduler.parseFrom(message.toByteArray()));
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() {}

    private void answer(ToScheduler message) throws InvalidProtocolBufferException {
      if (message.hasJoin()) {
        var welcome = Welcome.newBuilder().setIncarnation(1).setNonce(message.getJoin().getNonce());
        tell(end, ToAgent.newBuilder().setWelcome(welcome.addAttempts(attempt)));
      }
      for (AttemptReport side : message.getReport().getAttemptsList()) {
        if (end.equals(destination)) {
          if (side.getStep() == Step.DONE) {
            // Resuming at the source falls in a pause, and dropping a copy does not.
            decide(source, Outcome.REVERTED);
          }
        } else if (side.getStep() == Step.READY) {
          decide(destination, Outcome.COMMITTED);
        } else if (side.getStep() == Step.DONE || side.getStep() == Step.FAILED) {
          endings.add(side);
        } else {
          grant(message.getReport(), side.getProgress().getSentBytes() >= BYTES);
        }
      }
    }

    private void grant(Report report, boolean stop) throws InvalidProtocolBufferException {
      var order =
          Order.newBuilder()
              .setAttempt(attempt.getId())
              .addLanes(lane)
              .setCopy(true)
              .setHandsOn(true);
      var grant =
          Grant.newBuilder()
              .setTerm(1)
              .setSeq(report.getSeq())
              .setIncarnation(1)
              .setAskedAtS(report.getSentAtS())
              .setHeardAtS(report.getSentAtS())
              .setLeaseS(Timing.LEASE_S)
              .addOrders(
                  order.setNearBytes(1).setCompress(stop).setStopForS(stop ? PATIENCE_S : 0));
      tell(source, ToAgent.newBuilder().setGrant(grant));
    }

    private void decide(AgentLoop to, Outcome outcome) throws InvalidProtocolBufferException {
      var news = Assignments.newBuilder().addAttempts(attempt.toBuilder().setOutcome(outcome));
      tell(to, ToAgent.newBuilder().setAssignments(news));
    }

    private static void tell(AgentLoop to, ToAgent.Builder message)
        throws InvalidProtocolBufferException {
      ToAgent parsed = ToAgent.parseFrom(message.build().toByteArray());
      to.post((core, nowS) -> core.received(LEADER, parsed, nowS));
    }
  }
}
