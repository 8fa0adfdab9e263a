package waves.control.leader.grants;

import java.util.List;
import waves.control.ClockGaps;
import waves.control.SchedulerEffects;
import waves.control.Timing;
import waves.control.leader.leases.Exposure.Boost;
import waves.control.leader.leases.LaneLease;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.Session;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.LinkAddresses;
import waves.control.proto.AgentState;
import waves.control.proto.Clocks;
import waves.control.proto.Grant;
import waves.control.proto.Lane;
import waves.control.proto.Order;
import waves.control.proto.ToAgent;
import waves.site.HallPair;
import waves.site.LinkPath;

/** Writes a host's leases into a grant, and notes in the book what that grant may cause. */
public final class Granter {
  /** A new leader waits this long to learn a destination's clock. */
  private static final double PEER_AWAITED_S = 1;

  private final long term;
  private final Ledger ledger;
  private final Leases leases;
  private final ReadLeases reads;
  private final LoweredBudgets budgets;
  private final ClockGaps gaps;
  private final SchedulerEffects effects;
  private final Grant.Builder draft = Grant.newBuilder();
  private final ToAgent.Builder envelope = ToAgent.newBuilder();
  private long seq;

  public Granter(
      long term,
      Ledger ledger,
      Leases leases,
      ReadLeases reads,
      LoweredBudgets budgets,
      ClockGaps gaps,
      SchedulerEffects effects) {
    this.gaps = gaps;
    this.term = term;
    this.ledger = ledger;
    this.leases = leases;
    this.reads = reads;
    this.budgets = budgets;
    this.effects = effects;
  }

  public void grant(Session session, double nowS) {
    Grant.Builder grant =
        draft
            .clear()
            .setEra(ledger.era().getNumber())
            .setTerm(term)
            .setSeq(++seq)
            .setIncarnation(session.incarnation)
            .setProgress(progress(ledger, session.host))
            .setRelist(session.asked)
            .setNoFlows(session.noFlows)
            .setListingSeq(session.listing == null ? 0 : session.listing.getSeq());
    if (nowS >= leases.opensAtS() && session.proved.arrivedAtS() > Session.LONG_AGO) {
      grant
          .setAskedAtS(session.proved.sentAtS())
          .setLeaseS(Timing.LEASE_S)
          .setHeardAtS(session.latest.sentAtS());
      for (LeaderAttempt flight : session.sending) {
        if (flight.streaming() && flight.reports.sourceHeard()) {
          flight.lease.endsAtS = leases.endOf(session.proved);
          Order order = order(flight, nowS);
          grant.addOrders(order);
          if (order.getThrottle() > 0 || order.getStopForS() > 0) {
            session.metered.add(flight);
          }
        }
      }
    }
    budgets.state(session, grant);
    if (session.readings.call(seq, nowS) || !session.calls.isEmpty()) {
      grant.setCall(true);
      session.calls.forEach(call -> call.called(seq));
      session.calls.clear();
    }
    if (!session.offeredBack.isEmpty() || !session.takenBack.isEmpty()) {
      grant.addAllOfferedBack(session.offeredBack).addAllTakenBack(session.takenBack);
      session.offeredBack.clear();
      session.takenBack.clear();
    }
    if (ledger.hasInventory()) {
      grant.setMigrationCores(ledger.fleet().migrationCores(session.host));
    }
    if (session.heard()) {
      stateClocks(session, grant, nowS);
    }
    effects.send(session.host, envelope.setGrant(grant.build()).build());
  }

  public static long progress(Ledger ledger, String host) {
    return 2 * ledger.agent(host).getSettled() + ledger.attempts().countAwaiting(host);
  }

  private void stateClocks(Session session, Grant.Builder grant, double nowS) {
    gaps.read(nowS);
    Clocks.Builder clocks =
        Clocks.newBuilder()
            .setReportSentAtS(session.latest.sentAtS())
            .setReportArrivedAtS(session.latest.arrivedAtS())
            .setGrantSentAtS(nowS)
            .setLeaderGapsS(gaps.totalS());
    if (!session.metered.isEmpty()) {
      clocks.setWallAheadS(effects.epochMs() / 1000.0 - nowS);
    }
    for (LeaderAttempt flight : session.metered) {
      Session peer = flight.receiver;
      if (peer.incarnation != flight.attempt.getDestinationIncarnation()) {
        continue;
      }
      if (peer.heard()) {
        clocks.putPeerAheadS(flight.attempt(), peer.latest.sentAtS() - peer.latest.arrivedAtS());
      } else if (nowS - flight.seenAtS < PEER_AWAITED_S) {
        return;
      }
    }
    grant.setClocks(clocks);
  }

  private Order order(LeaderAttempt flight, double nowS) {
    double stopForS = flight.switchover.stopForS(nowS);
    boolean prepareStop = flight.switchover.notice.stands(nowS);
    boolean copy = flight.leasedBytesPerS() > 0 && !flight.lease.isYielding();
    double throttle = flight.grantedThrottle();
    flight.throttled |= throttle > 0;
    double readBytesPerS = reads.grant(flight, seq);
    Order last = flight.lease.order;
    if (stateLanes(flight)
        || last.getAttempt() != flight.attempt()
        || last.getCopy() != copy
        || last.getPrime() != flight.lease.primed
        || last.getReferBytesPerS() != readBytesPerS
        || last.getCompress() != flight.compresses()
        || last.getThrottle() != throttle
        || last.getMaxThrottle() != flight.vm.maxThrottle()
        || last.getExpectsThrottle() != flight.expectsThrottle()
        || last.getDiskBytesPerS() != flight.diskBytesPerS
        || last.getNearBytes() != flight.markBytes()
        || last.getMayBeReady() != flight.lastCall.hasBegun()
        || last.getPrepareStop() != prepareStop
        || last.getStopForS() != stopForS) {
      Order.Builder order =
          Order.newBuilder()
              .setAttempt(flight.attempt())
              .setCopy(copy)
              .setPrime(flight.lease.primed)
              .setReferBytesPerS(readBytesPerS)
              .setCompress(flight.compresses())
              .setThrottle(throttle)
              .setMaxThrottle(flight.vm.maxThrottle())
              .setExpectsThrottle(flight.expectsThrottle())
              .setDiskBytesPerS(flight.diskBytesPerS)
              .setNearBytes(flight.markBytes())
              .setHandsOn(stopForS > 0 && flight.commitsAlone())
              .setAsksFirst(stopForS > 0 && flight.lastCall.isOrdered())
              .setMayBeReady(flight.lastCall.hasBegun())
              .setMayStandForS(stopForS > 0 ? flight.switchover.mayStandForS() : 0)
              .setPrepareStop(prepareStop)
              .setStopForS(stopForS);
      for (LaneLease lane : flight.lease.lanes) {
        if (lane.stated != null) {
          order.addLanes(lane.stated);
        }
      }
      flight.lease.order = order.build();
    }
    return flight.lease.order;
  }

  /** States each lane for this grant, and returns whether the last order had other lanes. */
  private boolean stateLanes(LeaderAttempt flight) {
    boolean changed = false;
    int count = 0;
    for (LaneLease lane : flight.lease.lanes) {
      lane.rateLoweredSeq = Math.min(lane.rateLoweredSeq, seq);
      lane.allowanceLoweredSeq = Math.min(lane.allowanceLoweredSeq, seq);
      if (lane.grantedAllowanceBytes <= 0) {
        lane.stated = null;
        continue;
      }
      count++;
      Lane last = lane.stated;
      double bytesPerS =
          flight.lease.isYielding() ? 0 : lane.grantedBytesPerS / flight.sender.clock.pace();
      Boost boost = lane.exposure.state(seq);
      if (last == null
          || (boost == null ? last.hasBoostUntilS() : !isStated(boost, last, flight))
          || last.getBytesPerS() != bytesPerS
          || last.getAllowanceBytes() != lane.grantedAllowanceBytes
          || last.getBudgetBytesPerS() != lane.raisedUnderBytesPerS
          || last.getMtu() != lane.account.mtu) {
        changed = true;
        Lane.Builder stated =
            Lane.newBuilder()
                .setLink(lane.account.name)
                .setAddress(last == null ? address(flight, lane) : last.getAddress())
                .setBytesPerS(bytesPerS)
                .setAllowanceBytes(lane.grantedAllowanceBytes)
                .setMtu(lane.account.mtu)
                .setBudgetBytesPerS(lane.raisedUnderBytesPerS);
        if (boost != null) {
          stated.setBoostBytesPerS(bytesPerS(boost, flight)).setBoostUntilS(boost.untilS);
        }
        lane.stated = stated.build();
      }
    }
    return changed || count != flight.lease.order.getLanesCount();
  }

  private static double bytesPerS(Boost boost, LeaderAttempt flight) {
    return boost.bytesPerS / flight.sender.clock.pace();
  }

  private static boolean isStated(Boost boost, Lane last, LeaderAttempt flight) {
    return last.getBoostUntilS() == boost.untilS
        && last.getBoostBytesPerS() == bytesPerS(boost, flight);
  }

  /** It cannot change during an attempt, which names one incarnation of the destination. */
  private String address(LeaderAttempt flight, LaneLease lane) {
    AgentState agent = ledger.agent(flight.receiver.host);
    HallPair halls = lane.account.halls;
    List<LinkPath> paths = ledger.fleet().site().paths(halls.from(), halls.to());
    return paths.stream()
        .filter(path -> path.name().equals(lane.account.name))
        .findAny()
        .map(path -> LinkAddresses.of(agent, path, paths))
        .orElse("");
  }
}
