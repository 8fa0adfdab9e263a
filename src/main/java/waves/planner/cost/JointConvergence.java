package waves.planner.cost;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.SharedResource.Kind;
import waves.planner.model.Compression;
import waves.planner.model.MemoryBytes;
import waves.planner.model.MemoryRate;
import waves.planner.model.PreCopy;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Vm;

/**
 * Joint convergence: whether VMs that commit together can all be held ready at once, within the
 * tightest of their pause limits, and how little throttling that takes. A lone VM is a group of
 * one. A member is held ready compressed or raw, whichever is cheaper and needs no more throttling.
 */
public final class JointConvergence {
  /**
   * One VM of the group.
   *
   * @param to null while it has no destination
   */
  public record Member(
      Vm vm, Writes writes, Compression compression, Host from, @Nullable Host to) {
    public Member to(@Nullable Host other) {
      return new Member(vm, writes, compression, from, other);
    }

    /** The fastest that its move can go raw, on the wire. */
    public double topBytesPerS(Limits limits) {
      double top = Math.min(limits.streamBytesPerS(), limits.rackBudgetBytesPerS());
      top = Math.min(top, from.migrationBytesPerS());
      return to == null ? top : Math.min(top, to.migrationBytesPerS());
    }
  }

  /**
   * Something that cannot carry its members' writes even with each throttled to its limit.
   *
   * @param neededBytesPerS on the wire, like what it can carry
   * @param what such as {@code host a-0007}
   */
  public record Shortfall(String what, double neededBytesPerS, double bytesPerS) {}

  /**
   * The answer for one group.
   *
   * @param throttles from 0 to 1, in the members' order; all 0 where none is needed
   * @param compressed in the same order, which of them are held ready compressed
   * @param shortfall null if the group converges
   */
  public record Verdict(
      List<Double> throttles,
      List<Boolean> compressed,
      double windowS,
      @Nullable Shortfall shortfall) {
    /** The member's ports for catching up. */
    public ResourceCosts later(int member, ResourceCosts ports) {
      return compressed.get(member) ? ports.pages() : ports.raw();
    }

    /** Any throttle is milder than a shortfall. */
    private double hardship() {
      return shortfall == null
          ? throttles.stream().mapToDouble(Double::doubleValue).sum()
          : throttles.size() + shortfall.neededBytesPerS / (1 + shortfall.bytesPerS);
    }

    public boolean converges() {
      return shortfall == null;
    }

    public boolean needsThrottle() {
      return throttles.stream().anyMatch(throttle -> throttle > 0);
    }
  }

  /** A member, and what it takes of some resource for each byte on the wire. */
  private record User(int member, double cost) {}

  private static final int BISECTIONS = 30;

  private final List<Member> members;
  private final List<ResourceCosts> ports;
  private final CostModel costs;
  private final double windowS;
  private final double[] throttles;
  private @Nullable Shortfall shortfall;

  private JointConvergence(
      List<Member> members, List<ResourceCosts> ports, CostModel costs, double windowS) {
    this.members = members;
    this.ports = ports;
    this.costs = costs;
    this.windowS = windowS;
    throttles = new double[members.size()];
  }

  /** Judges a group against its streams, hosts and racks, and the room of all links together. */
  static Verdict judge(List<Member> members, CostModel costs, WireRate room) {
    var resources = new Resources();
    List<ResourceCosts> ports = new ArrayList<>(members.size());
    double downtimeS = Double.POSITIVE_INFINITY;
    for (Member member : members) {
      ports.add(resources.of(member, costs.limits()));
      downtimeS = Math.min(downtimeS, member.vm().maxDowntimeS());
    }
    double windowS = costs.windowS(downtimeS);
    var compressed = new JointConvergence(members, ports, costs, windowS);
    if (ports.stream().noneMatch(ResourceCosts::isCompressed)) {
      return compressed.judge(room);
    }
    Verdict best =
        new JointConvergence(members, compressed.cheapest(room), costs, windowS).judge(room);
    if (best.hardship() == 0) {
      return best;
    }
    var raw =
        new JointConvergence(members, Lists.transform(ports, ResourceCosts::raw), costs, windowS);
    return Collections.min(
        List.of(best, compressed.judge(room), raw.judge(room)),
        Comparator.comparingDouble(Verdict::hardship));
  }

  /**
   * Each member's cheaper ports. Where members share cores, the calmest have first call on them.
   */
  private List<ResourceCosts> cheapest(WireRate room) {
    ResourceCosts[] chosen = new ResourceCosts[members.size()];
    var held = new Load();
    IntStream.range(0, members.size())
        .boxed()
        .sorted(Comparator.comparingDouble(i -> members.get(i).writes().bytesPerS()))
        .forEach(i -> {
          ResourceCosts own = ports.get(i);
          Writes writes = members.get(i).writes();
          var round = new MemoryBytes(windowS * costs.top(own, room).bytesPerS());
          chosen[i] = costs.cheaper(own, writes, round, room);
          double least = costs.on(own).leastRate(writes, windowS).bytesPerS();
          held.add(chosen[i], least);
          if (held.longestS(chosen[i], Kind.CORES) > 1) {
            held.add(chosen[i], -least);
            chosen[i] = own.raw();
          }
        });
    return List.of(chosen);
  }

  private Verdict judge(WireRate room) {
    if (!isEasy(room)) {
      fitAll(room);
    }
    return new Verdict(
        Arrays.stream(throttles).boxed().toList(),
        ports.stream().map(ResourceCosts::isCompressed).toList(),
        windowS,
        shortfall);
  }

  /** Most groups write less in all than their slowest stream carries. */
  private boolean isEasy(WireRate room) {
    double written = 0;
    double least = Double.POSITIVE_INFINITY;
    for (int i = 0; i < members.size(); i++) {
      written += members.get(i).writes().bytesPerS();
      least = Math.min(least, costs.top(ports.get(i), room).bytesPerS());
    }
    return written <= PreCopy.MOST_LOAD * least;
  }

  private void fitAll(WireRate room) {
    Map<SharedResource, List<User>> users = new LinkedHashMap<>();
    List<User> all = new ArrayList<>();
    for (int i = 0; i < members.size(); i++) {
      ResourceCosts own = ports.get(i);
      all.add(new User(i, 1));
      fit("the stream of " + members.get(i).vm().name(), own.streamPerS(), List.of(all.getLast()));
      for (int at = 0; at < own.size(); at++) {
        users
            .computeIfAbsent(own.resource(at), _ -> new ArrayList<>())
            .add(new User(i, own.cost(at)));
      }
    }
    users.forEach((resource, some) -> fit(resource.words(), resource.perS(), some));
    fit("the links", room.bytesPerS(), all);
  }

  /** Slows the busiest writers to one common rate, the highest at which all the users fit. */
  private void fit(String what, double perS, List<User> users) {
    if (needed(users, Double.POSITIVE_INFINITY) <= perS) {
      return;
    }
    double low = 0;
    double least = needed(users, low);
    if (least <= perS) {
      double high =
          users.stream().mapToDouble(user -> members.get(user.member).writes().bytesPerS()).sum();
      for (int step = 0; step < BISECTIONS; step++) {
        double middle = (low + high) / 2;
        if (needed(users, middle) <= perS) {
          low = middle;
        } else {
          high = middle;
        }
      }
    } else if (shortfall == null && !scrapesThrough(perS / users.getFirst().cost)) {
      double wire = needed(Lists.transform(users, user -> new User(user.member, 1)), low);
      shortfall = new Shortfall(what, wire, perS * (wire / least));
    }
    for (User user : users) {
      throttles[user.member] = throttleTo(user.member, low);
    }
  }

  private boolean scrapesThrough(double wireBytesPerS) {
    Member lone = members.getFirst();
    MemoryRate rate = costs.on(ports.getFirst()).encoding().memory(new WireRate(wireBytesPerS));
    return members.size() == 1
        && PreCopy.scrapesThrough(lone.vm(), lone.writes(), rate.bytesPerS(), windowS);
  }

  private double needed(List<User> users, double capBytesPerS) {
    double sum = 0;
    for (User user : users) {
      int i = user.member;
      Writes slowed = members.get(i).writes().throttled(throttleTo(i, capBytesPerS));
      sum += user.cost * costs.on(ports.get(i)).leastRate(slowed, windowS).bytesPerS();
    }
    return sum;
  }

  private double throttleTo(int i, double capBytesPerS) {
    Member member = members.get(i);
    double rate = member.writes().bytesPerS();
    double wanted = rate > capBytesPerS ? 1 - capBytesPerS / rate : 0;
    return Math.max(throttles[i], Math.min(wanted, member.vm().maxThrottle()));
  }
}
