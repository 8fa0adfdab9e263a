package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.Destinations;
import waves.planner.Estate;
import waves.planner.Goal;
import waves.planner.GroupCopy.Member;
import waves.planner.Move;
import waves.planner.PauseBudget;
import waves.site.Host;
import waves.site.Vm;

/** The convoys that are on their way. After a failover they are rebuilt from the moves. */
final class Convoys {
  private final Estate estate;
  private final Sampler sampler;
  private final Supply supply;
  private final List<Convoy> all = new ArrayList<>();
  private final Map<String, Mover> movers = new HashMap<>();

  /** In the order of the moves as last seen, which spares looking each up in every round. */
  private final List<Mover> followed = new ArrayList<>();

  private long serial;

  Convoys(Estate estate, Sampler sampler, Supply supply) {
    this.estate = estate;
    this.sampler = sampler;
    this.supply = supply;
  }

  /** Oldest first. */
  Collection<Convoy> all() {
    return all;
  }

  /** How many VMs they hold. */
  int moves() {
    return movers.size();
  }

  @Nullable Mover of(String vm) {
    return movers.get(vm);
  }

  /** Follows the attempts, and returns whether rates must be handed out again. */
  boolean follow(Collection<? extends Move> moves, double nowS) {
    boolean changed = false;
    int place = 0;
    for (Move move : moves) {
      if (place == followed.size() || !move.equals(followed.get(place).move)) {
        followed.subList(place, followed.size()).clear();
        followed.add(moverOf(move, nowS));
      }
      changed |= followed.get(place++).follow(move, nowS);
    }
    followed.subList(place, followed.size()).clear();
    return changed;
  }

  private Mover moverOf(Move move, double nowS) {
    Mover mover = movers.get(move.vm().name());
    if (mover == null) {
      mover = adopt(move, nowS);
    }
    if (mover.move == null) {
      route(mover, move.destination());
    }
    return mover;
  }

  private Mover adopt(Move move, double nowS) {
    Vm vm = move.vm();
    String group = vm.affinityGroup();
    Convoy convoy = open(group.isEmpty() ? vm.name() : group, move.staged());
    Mover first = join(convoy, vm, move.source());
    if (!group.isEmpty() && !move.staged()) {
      for (String name : estate.members(group)) {
        Vm mate = estate.vm(name);
        Goal goal = estate.goal(name);
        if (mate != null && goal != null && !movers.containsKey(name)) {
          join(convoy, mate, estate.host(mate.host()));
        }
      }
    }
    convoy.movers.forEach(mover -> sampler.refresh(mover.writer, 1, nowS));
    return first;
  }

  /** Sets the members on their way: as one convoy, or one each if they are staged. */
  List<Convoy> launch(String unit, List<Member> members, boolean staged) {
    List<Convoy> launched = new ArrayList<>();
    for (Member member : members) {
      if (staged || launched.isEmpty()) {
        launched.add(open(unit, staged));
      }
      route(join(launched.getLast(), member.vm(), member.from()), member.to());
    }
    return launched;
  }

  private Convoy open(String unit, boolean staged) {
    var convoy = new Convoy(unit, staged, serial++);
    convoy.windowS = Double.POSITIVE_INFINITY;
    all.add(convoy);
    return convoy;
  }

  private Mover join(Convoy convoy, Vm vm, Host from) {
    var mover = new Mover(convoy, vm, from, sampler.of(vm));
    convoy.movers.add(mover);
    convoy.windowS = Math.min(convoy.windowS, PauseBudget.copyS(vm.maxDowntimeS()));
    movers.put(vm.name(), mover);
    return mover;
  }

  /** Follows a new plan. What has not been admitted at all goes back to the lineup. */
  void adopt(Destinations book) {
    for (Mover mover : all.stream().flatMap(convoy -> convoy.movers.stream()).toList()) {
      String name = mover.vm.name();
      Vm vm = estate.vm(name);
      if (mover.move != null) {
        route(mover, mover.move.destination());
      } else if (vm == null || estate.goal(name) == null || !mover.convoy.isAdmitted()) {
        remove(mover);
        continue;
      } else {
        mover.vm = vm;
        route(mover, book.hostOf(name));
      }
      if (mover.to != null) {
        book.pin(name, mover.to.name());
      }
    }
  }

  void route(Mover mover, @Nullable Host to) {
    mover.to = to;
    mover.path = to == null ? null : supply.path(mover.from, to, estate.inventory().limits());
  }

  void remove(Mover mover) {
    movers.remove(mover.vm.name());
    followed.remove(mover);
    mover.convoy.movers.remove(mover);
    if (mover.convoy.movers.isEmpty()) {
      all.remove(mover.convoy);
    }
  }
}
