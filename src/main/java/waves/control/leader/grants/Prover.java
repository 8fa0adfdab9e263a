package waves.control.leader.grants;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleConsumer;
import waves.control.leader.leases.LaneLease;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.Session;
import waves.control.leader.log.SubmittedEntries;
import waves.control.proto.Allowance;
import waves.control.proto.Entry;
import waves.control.proto.Proof;

/**
 * Shows that this leader still leads, with one entry at a time for all the lease requests and reads
 * that arrived before it. The same entry logs the allowances that have changed, and now and then
 * what the moves have cost so far.
 */
public final class Prover {
  private static final double COSTS_EVERY_S = 1;

  private final SubmittedEntries outbox;
  private final Leases leases;
  private final LogSpeed speed;
  private final Set<Session> toGrant;
  private final Runnable onProved;
  private final List<Session> asking = new ArrayList<>();
  private final List<DoubleConsumer> readers = new ArrayList<>();
  private final List<DoubleConsumer> orderedReaders = new ArrayList<>();
  private boolean inFlight;
  private boolean urgent;
  private double costedAtS = Session.LONG_AGO;

  private record Request(Session session, long incarnation, Session.Ask ask) {}

  public Prover(
      SubmittedEntries outbox,
      Leases leases,
      LogSpeed speed,
      Set<Session> toGrant,
      Runnable onProved) {
    this.speed = speed;
    this.outbox = outbox;
    this.leases = leases;
    this.toGrant = toGrant;
    this.onProved = onProved;
  }

  public void ask(Session session) {
    if (!session.asking) {
      session.asking = true;
      asking.add(session);
    }
  }

  /** The reader runs once all that this leader has submitted so far has committed. */
  public void read(DoubleConsumer reader, double nowS) {
    (outbox.isBusy() ? orderedReaders : readers).add(reader);
    hurry(nowS);
  }

  /** The reader needs only what had committed before the call, so no heavy command delays it. */
  public void readCommitted(DoubleConsumer reader, double nowS) {
    readers.add(reader);
    hurry(nowS);
  }

  /** Submits a proof as soon as the one under way is through. */
  public void hurry(double nowS) {
    urgent = true;
    tick(nowS);
  }

  /** Submits a proof if anything is waiting for one. */
  public void tick(double nowS) {
    if (!inFlight && !outbox.isHolding()) {
      submit(nowS);
    }
  }

  private void submit(double nowS) {
    urgent = false;
    Proof.Builder proof = Proof.newBuilder();
    List<LaneLease> lanes = new ArrayList<>();
    // Beside a heavy command the proof holds nothing, so that the leases in force are renewed.
    boolean bare = outbox.isBusy();
    if (!bare) {
      readers.addAll(orderedReaders);
      orderedReaders.clear();
    }
    for (LeaderAttempt flight : leases.flights()) {
      if (bare || !flight.lease.unlogged) {
        continue;
      }
      flight.lease.unlogged = false;
      for (LaneLease lane : flight.lease.lanes) {
        if (lane.allowanceToLogBytes() != lane.loggedAllowanceBytes) {
          lane.loggingAllowanceBytes = lane.allowanceToLogBytes();
          lanes.add(lane);
          proof.addAllowances(
              Allowance.newBuilder()
                  .setAttempt(flight.attempt())
                  .setLink(lane.account.name)
                  .setBytes(lane.loggingAllowanceBytes));
        }
      }
    }
    if (lanes.isEmpty() && asking.isEmpty() && readers.isEmpty()) {
      return;
    }
    if (!bare && nowS - costedAtS >= COSTS_EVERY_S) {
      costedAtS = nowS;
      leases.flights().stream()
          .filter(flight -> flight.undecided() && flight.sentBytes() > 0)
          .map(LeaderAttempt::cost)
          .forEach(proof::addCosts);
    }
    List<Request> requests = new ArrayList<>(asking.size());
    for (Session session : asking) {
      session.asking = false;
      requests.add(new Request(session, session.incarnation, session.latest));
    }
    List<DoubleConsumer> reads = List.copyOf(readers);
    asking.clear();
    readers.clear();
    inFlight = true;
    speed.submitted(nowS);
    boolean alone = outbox.isIdle();
    outbox.submit(
        Entry.newBuilder().setProof(proof),
        (_, atS) -> {
          speed.steady.committed(speed.committed(atS), alone, atS);
          proved(requests, lanes, reads, atS);
        });
  }

  private void proved(
      List<Request> requests, List<LaneLease> lanes, List<DoubleConsumer> reads, double nowS) {
    inFlight = false;
    for (Request request : requests) {
      if (request.session().incarnation == request.incarnation()) {
        request.session().proved = request.ask();
        toGrant.add(request.session());
      }
    }
    lanes.forEach(lane -> lane.loggedAllowanceBytes = lane.loggingAllowanceBytes);

    onProved.run();
    reads.forEach(reader -> reader.accept(nowS));
    if (urgent) {
      tick(nowS);
    }
  }
}
