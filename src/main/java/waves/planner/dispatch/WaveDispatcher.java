package waves.planner.dispatch;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import waves.planner.Blocked;
import waves.planner.Directives;
import waves.planner.Dispatcher;
import waves.planner.Estate;
import waves.planner.LinkReading;
import waves.planner.Move;
import waves.planner.Outlook;
import waves.planner.Plan;
import waves.planner.Writes;
import waves.site.Vm;

/**
 * The product's dispatcher. Nothing here is logged: a new leader rebuilds the convoys from the
 * moves and gives them their rates at once, while it samples and plans again.
 */
public final class WaveDispatcher implements Dispatcher {
  /** Rates are handed out when something happens, and at least this often. */
  private static final double REVIEW_S = 0.24;

  private static final double CLOSING_REVIEW_S = 0.04;

  /**
   * While nothing else moves, VMs that found no room, or cannot start, are planned for again this
   * often.
   */
  private static final double IDLE_REPLAN_S = 60;

  /** A member of a group starts again alone this often, before the whole group does. */
  private static final int MOST_RESTARTS = 3;

  /** Nothing more is launched while this many convoys have been unable to go on for this long. */
  private static final int MOST_STUCK = 500;

  private static final double STUCK_S = 0.5;

  private final Estate estate;
  private final Rooms rooms;
  private final Sampler sampler;
  private final Supply supply = new Supply();
  private final Lineup lineup = new Lineup();
  private final Horizon horizon;
  private final Patience patience;
  private final Packer packer;
  private final Convoys convoys;
  private final Splits splits;
  private final Launcher launcher;
  private final Corrector corrector;
  private final Planning planning;
  private final Account account;

  private boolean changed;
  private boolean admissionsDue;
  private double reviewAtS = Double.NEGATIVE_INFINITY;

  public WaveDispatcher(Estate estate) {
    this(estate, UnaryOperator.identity());
  }

  /** One that follows each plan as it has been rearranged, to measure what the order is worth. */
  public WaveDispatcher(Estate estate, UnaryOperator<Plan> rearrange) {
    this.estate = estate;
    rooms = new Rooms(estate);
    sampler = new Sampler(estate);
    convoys = new Convoys(estate, sampler, supply);
    splits = new Splits(estate, convoys, sampler);
    horizon = new Horizon(estate, supply, lineup, sampler);
    packer = new Packer(supply, horizon);
    patience = new Patience(estate, sampler, lineup, horizon, rooms);
    launcher = new Launcher(estate, sampler, lineup, convoys, supply, splits, patience, horizon);
    corrector = new Corrector(estate, sampler);
    planning = new Planning(estate, sampler, rooms, lineup, rearrange);
    account = new Account(estate, planning, lineup, convoys, rooms);
  }

  @Override
  public void sampled(String vm, double windowS, double dirtyBytes, double nowS) {
    sampler.sampled(vm, windowS, dirtyBytes, nowS);
    Mover mover = convoys.of(vm);
    if (mover != null) {
      mover.convoy.judgedAtS = Double.NEGATIVE_INFINITY;
    }
  }

  @Override
  public void counted(LinkReading reading, double nowS) {
    rooms.counted(reading, nowS);
  }

  @Override
  public double roomBytesPerS(String link, double nowS) {
    return rooms.roomBytesPerS(link, nowS);
  }

  @Override
  public Directives steer(
      Collection<? extends Move> moves, double usableBytesPerS, boolean mayAdmit, double nowS) {
    var directives = new Directives();
    changed |= convoys.follow(moves, nowS);
    Planning.Current fresh = planning.review(nowS);
    if (fresh != null) {
      adopt(fresh, nowS);
    }
    if (changed || nowS >= reviewAtS || usableBytesPerS != supply.usableBytesPerS()) {
      changed = false;
      review(usableBytesPerS, directives, nowS);
    }
    Planning.Current current = planning.current();
    if (mayAdmit && admissionsDue && current != null) {
      admissionsDue = false;
      directives.admissions.addAll(Berthing.admit(convoys, current.book(), estate, nowS));
    }
    sampler.tick(directives.samples, nowS);
    return directives;
  }

  private void adopt(Planning.Current fresh, double nowS) {
    changed = true;
    launcher.wave = 0;
    supply.use(fresh.draft().ports);
    lineup.adopt(fresh.draft(), fresh.revised(), nowS);
    lineup.ready().forEach(ticket -> sampler.expect(ticket.unit));
    patience.adopt();
    double nightS = fresh.plan().forecast().timeS();
    horizon.recountSoon(nightS);
    if (fresh.revised() || !Double.isFinite(sampler.nightS)) {
      sampler.nightS = nightS > 0 ? nightS : Double.POSITIVE_INFINITY;
    }
    convoys.adopt(fresh.book());
    for (Convoy convoy : convoys.all()) {
      Ticket ticket = lineup.of(convoy.movers.getFirst().vm.name());
      if (ticket != null && !convoy.staged && convoy.abandoned == null) {
        lineup.remove(ticket);
        patience.started(ticket);
      }
    }
    // What the plan thinks too fast is looked at now, so that status can say so early.
    for (Blocked blocked : fresh.plan().blocked()) {
      Ticket ticket = lineup.of(blocked.vm());
      if (ticket != null && lineup.ready().contains(ticket)) {
        lineup.setAside(ticket, "its writes are being measured", nowS);
      }
    }
  }

  private void review(double usableBytesPerS, Directives directives, double nowS) {
    boolean holding = estate.controls().holds(estate.epochMs());
    splits.follow(holding);
    int stuck = 0;
    for (Convoy convoy : List.copyOf(convoys.all())) {
      Corrector.Failure failure = corrector.review(convoy, usableBytesPerS, nowS);
      stuck += nowS - convoy.stuckSinceS > STUCK_S ? 1 : 0;
      if (failure != null) {
        abandon(convoy, failure.reason(), failure.futile(), nowS);
      }
      for (Mover mover : convoy.movers) {
        if (convoy.abandoned != null && mover.move != null) {
          directives.aborts.put(mover.move.attempt(), convoy.abandoned);
        }
      }
    }
    Planning.Current current = planning.current();
    if (current != null) {
      horizon.review(convoys.all(), usableBytesPerS, nowS);
    }
    packer.pack(convoys.all(), usableBytesPerS, directives.paces, nowS);
    if (current != null && usableBytesPerS > 0) {
      if (stuck < MOST_STUCK && launcher.launch(current, packer, holding, nowS)) {
        directives.paces.clear();
        packer.pack(convoys.all(), usableBytesPerS, directives.paces, nowS);
      }
      directives.retreats.addAll(splits.retreats(usableBytesPerS, nowS));
      if (convoys.all().isEmpty()
          && (lineup.hasHomeless() || !lineup.aside().isEmpty())
          && planning.ageS(nowS) > IDLE_REPLAN_S) {
        planning.replan();
      }
    }
    admissionsDue = true;
    reviewAtS = nowS + (packer.alert ? CLOSING_REVIEW_S : REVIEW_S);
  }

  /** Gives a convoy up. It lingers until its attempts have ended. */
  private void abandon(Convoy convoy, String reason, boolean futile, double nowS) {
    convoy.abandoned = reason;
    Ticket ticket = lineup.of(convoy.movers.getFirst().vm.name());
    if (ticket != null) {
      lineup.failed(ticket, reason, futile, nowS);
    }
    for (Mover mover : List.copyOf(convoy.movers)) {
      if (ticket != null && mover.to != null && (mover.failures > 0 || !mover.isAble())) {
        ticket.failedOn = mover.to.name();
      }
      if (mover.move == null) {
        dismiss(mover);
      }
    }
  }

  private void dismiss(Mover mover) {
    convoys.remove(mover);
    Planning.Current current = planning.current();
    if (current != null) {
      current.book().unpin(mover.vm.name());
    }
  }

  @Override
  public void ended(String name, Ending ending, String reason, double nowS) {
    changed = true;
    horizon.stirred(name);
    Mover mover = convoys.of(name);
    Vm vm = estate.vm(name);
    if (ending != Ending.ABORTED && vm != null) {
      planning.landed(vm);
    }
    if (ending == Ending.REVERTED) {
      planning.replan();
    } else if (ending == Ending.COMMITTED && mover != null) {
      convoys.remove(mover);
    } else if (mover != null) {
      aborted(mover, reason, nowS);
    }
  }

  private void aborted(Mover mover, String reason, double nowS) {
    Convoy convoy = mover.convoy;
    boolean late = mover.isStopping();
    mover.reset();
    mover.failures++;
    mover.admitAtS = nowS + 0.25 * mover.failures;
    if (convoy.abandoned != null) {
      dismiss(mover);
    } else if (!convoy.isAdmitted()
        || mover.failures > MOST_RESTARTS
        || estate.goal(mover.vm.name()) == null) {
      abandon(convoy, reason, late, nowS);
    }
  }

  @Override
  public Outlook outlook(double nowS) {
    return account.outlook(launcher.wave, horizon.leftS, nowS);
  }

  @Override
  public String why(String vm, double nowS) {
    return account.why(vm, supply);
  }

  @Override
  public double emptyShare() {
    return 1 - sampler.emptiness.filledShare();
  }

  @Override
  public Supplier<Map<String, Measured>> measured() {
    Supplier<Map<String, Writes>> known = sampler.measured();
    return () ->
        Maps.transformValues(
            known.get(), writes -> new Measured(writes.bytesPerS(), writes.hotBytes()));
  }
}
