package waves.planner.cost;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.JointConvergence.Shortfall;
import waves.planner.model.PauseBudget;
import waves.planner.model.PreCopy;
import waves.planner.model.WireRate;
import waves.planner.work.Controls;
import waves.planner.work.Obstacle;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Shell;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;

/**
 * How a unit can cross, by what is known now.
 *
 * @param obstacle why it cannot; null if it can
 */
public record Feasibility(boolean staged, boolean throttled, @Nullable Obstacle obstacle) {
  private static final double MOST_THROTTLE = 0.99;

  /** The pause limits that may be suggested. */
  private static final List<Integer> PAUSES_MS = List.of(500, 1000, 2000, 5000, 10_000, 30_000);

  /**
   * Judges a declared group or a lone VM.
   *
   * @param split part of the group has crossed already, so the rest goes VM by VM
   * @param squeeze how much of the room the group's own chatter would take while it was split
   */
  public static Feasibility of(
      List<Member> members,
      boolean split,
      Site site,
      Controls controls,
      CostModel costs,
      WireRate room,
      DoubleSupplier squeeze) {
    Limits limits = site.limits();
    for (Member member : members) {
      if (ofPause(member.vm(), costs.roundTripS()) instanceof Obstacle obstacle) {
        return new Feasibility(false, false, obstacle);
      }
    }
    JointConvergence.Verdict joint = costs.judge(members, room);
    Shortfall shortfall = joint.shortfall();
    if (shortfall == null && !split) {
      return new Feasibility(false, joint.needsThrottle(), null);
    }
    boolean throttled = false;
    for (Member member : members) {
      JointConvergence.Verdict own = costs.judge(List.of(member), room);
      var top = new WireRate(Math.min(member.topBytesPerS(limits), room.bytesPerS()));
      if (own.shortfall() != null) {
        return new Feasibility(false, false, tooFast(member, own.shortfall(), costs, top));
      }
      throttled |= own.needsThrottle();
    }
    if (split || shortfall == null) {
      return new Feasibility(true, throttled, null);
    }
    String group = members.getFirst().vm().affinityGroup();
    double takenBytesPerS = Math.min(squeeze.getAsDouble(), room.bytesPerS());
    var apart = new WireRate(Math.max(1, room.bytesPerS() - takenBytesPerS));
    var crossing = new CrossingTime(costs, apart);
    members.forEach(member -> crossing.add(member, (double) member.vm().memoryBytes()));
    double splitS = crossing.timeS();
    String why = "group %s cannot commit at once: %s; ".formatted(group, words(shortfall));
    if (takenBytesPerS > 0 && (Double.isInfinite(splitS) || takenBytesPerS == room.bytesPerS())) {
      why +=
          "if it were staged, its own chatter would leave %.0f MB/s, too little to finish; "
              .formatted(apart.bytesPerS() / Units.MB);
      return new Feasibility(false, false, loosened(why, members, costs, room));
    } else if (splitS > limits.maxSplitS() / 2) {
      why += "staging it would need a max_split_s of %.0f; ".formatted(Math.ceil(2 * splitS));
      return new Feasibility(false, false, loosened(why, members, costs, room));
    } else if (members.stream().anyMatch(member -> member.vm().disks().localBytes() > 0)) {
      why += "it is never staged, since its local disks could not turn back in time; ";
      return new Feasibility(false, false, loosened(why, members, costs, room));
    } else if (!controls.allowsStaging(site, group)) {
      why += "raise its VMs' limits, or let it cross VM by VM";
      return new Feasibility(
          false, false, new Obstacle(why, Shell.command("waves staging", group)));
    }
    for (Member member : members) {
      String host = member.vm().host();
      if (controls.cordoned().contains(host)) {
        why += "a cordon on %s would leave it no way back if it were staged".formatted(host);
        String fix = Shell.command("waves cordon --undo", host);
        return new Feasibility(false, false, new Obstacle(why, fix));
      } else if (shortfallBack(member, costs, room) instanceof Shortfall back) {
        why +=
            "if it were staged, %s could not come back: %s; "
                .formatted(member.vm().name(), words(back));
        return new Feasibility(false, false, loosened(why, members, costs, room));
      }
    }
    return new Feasibility(true, throttled, null);
  }

  /** Compressing takes more cores than undoing it, so a move may converge in one direction only. */
  private static @Nullable Shortfall shortfallBack(Member member, CostModel costs, WireRate room) {
    if (!(member.to() instanceof Host to)) {
      return null;
    }
    var back = new Member(member.vm(), member.writes(), member.compression(), to, member.from());
    return costs.judge(List.of(back), room).shortfall();
  }

  /** Why the VM's pause limit cannot be kept with the halls this far apart; null if it can. */
  public static @Nullable Obstacle ofPause(Vm vm, double roundTripS) {
    if (!PauseBudget.canKeep(vm.maxDowntimeS())) {
      return tooBrief(vm);
    }
    return PauseBudget.canKeep(vm.maxDowntimeS(), roundTripS) ? null : tooFar(vm, roundTripS);
  }

  private static Obstacle tooBrief(Vm vm) {
    return new Obstacle(
        "%s may pause for %.0f ms, and no switchover is sure to take under %.0f; allow a longer pause"
            .formatted(vm.name(), 1000 * vm.maxDowntimeS(), 1000 * PauseBudget.LEAST_LIMIT_S),
        Shell.command("waves limits --max-downtime-ms 100", vm.name()));
  }

  private static Obstacle tooFar(Vm vm, double roundTripS) {
    return new Obstacle(
        "%s may pause for %.0f ms, and a round trip of %.0f ms between the halls is too long for that; allow a longer pause"
            .formatted(vm.name(), 1000 * vm.maxDowntimeS(), 1000 * roundTripS),
        Shell.command(
            "waves limits --max-downtime-ms %.0f"
                .formatted(1000 * PauseBudget.easyLimitS(roundTripS)),
            vm.name()));
  }

  private static Obstacle tooFast(
      Member member, Shortfall shortfall, CostModel costs, WireRate top) {
    String vm = member.vm().name();
    String why = "%s writes too fast: %s; ".formatted(vm, words(shortfall));
    double throttle =
        PreCopy.leastThrottle(
            member.writes(),
            costs.encoding().memory(top).bytesPerS(),
            costs.windowS(member.vm().maxDowntimeS()));
    if (throttle > MOST_THROTTLE) {
      return loosened(why, List.of(member), costs, top);
    }
    String raise =
        "waves limits --max-throttle-pct %.0f"
            .formatted(Math.min(99, Math.ceil(100 * throttle) + 10));
    return new Obstacle(why + "allow a deeper throttle", Shell.command(raise, vm));
  }

  /** Names the shortest pause with which, under the deepest throttle, they would converge. */
  private static Obstacle loosened(
      String why, List<Member> members, CostModel costs, WireRate room) {
    String vm = members.getFirst().vm().name();
    String raise =
        "waves limits" + (members.size() > 1 ? " --with-group" : "") + " --max-throttle-pct 99";
    if (converge(members, 0, costs, room)) {
      return new Obstacle(why + "allow a deeper throttle", Shell.command(raise, vm));
    }
    for (int pauseMs : PAUSES_MS) {
      if (converge(members, pauseMs / 1000.0, costs, room)) {
        return new Obstacle(
            why + "give it a faster path, or allow a longer pause",
            Shell.command(raise + " --max-downtime-ms " + pauseMs, vm));
      }
    }
    return new Obstacle(
        why + "give it a faster path, or leave it out and move it cold",
        Shell.command("waves exclude", vm));
  }

  /** Under the deepest throttle, and with this pause limit unless it is 0. */
  private static boolean converge(
      List<Member> members, double pauseS, CostModel costs, WireRate room) {
    List<Member> loose = new ArrayList<>();
    for (Member member : members) {
      Vm vm =
          member.vm().withLimits(pauseS > 0 ? pauseS : member.vm().maxDowntimeS(), MOST_THROTTLE);
      loose.add(new Member(vm, member.writes(), member.compression(), member.from(), member.to()));
    }
    return costs.judge(loose, room).converges();
  }

  private static String words(Shortfall shortfall) {
    return "at the most throttle allowed it needs %.0f MB/s, and %s can carry %.0f"
        .formatted(
            shortfall.neededBytesPerS() / Units.MB,
            shortfall.what(),
            shortfall.bytesPerS() / Units.MB);
  }
}
