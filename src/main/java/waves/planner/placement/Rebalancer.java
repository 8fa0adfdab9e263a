package waves.planner.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.Backlog;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Vm;

/**
 * Chooses few bytes to move, so that each host of one hall comes within {@link #BAND} of the hall's
 * mean load, in memory and in vCPUs.
 *
 * <p>The imbalance is the sum of what the hosts have above that band and lack below it. Moves are
 * taken in the order of the imbalance that they remove for each byte. Then those are dropped that
 * later ones have made needless, and smaller VMs take the place of larger ones. It ends when no
 * move, and no exchange of two VMs, lessens the imbalance, which is why a second run finds none. A
 * destination must have room beside the VMs that are to leave it, so no move waits for another. See
 * journal/rebalance.md.
 */
public final class Rebalancer {
  /** How far a host's share in use may lie from the mean. */
  public static final double BAND = 0.10;

  /** Each pass takes the moves that gain this share of what the last pass asked for. */
  private static final double PASS_STEP = 0.8;

  /** The gain for each byte of the first pass, and of the last but one. The last takes any gain. */
  private static final double FIRST_YIELD = 4;

  private static final double LEAST_YIELD = 0.02;
  private static final int TRIMMING_ROUNDS = 3;

  /** Gains that differ by less than this many bytes are equal. */
  private static final double ROUNDING_BYTES = 1024;

  /** One host. Its vCPUs are counted as the memory that the hall's VMs have for as many. */
  private static final class Node {
    final HostCapacity capacity;
    final List<Guest> movable = new ArrayList<>();
    double memorySize;
    double vcpuSize;
    double memory;
    double vcpus;
    double imbalance;

    Node(HostCapacity capacity) {
      this.capacity = capacity;
    }
  }

  /** A VM that may be moved. {@code cost} is the bytes that its move would copy. */
  private static final class Guest {
    final Vm vm;
    final Node home;
    final double memory;
    final double vcpus;
    final double cost;
    Node at;

    Guest(Vm vm, Node home, double bytesPerVcpu) {
      this.vm = vm;
      this.home = home;
      at = home;
      memory = (double) vm.roomBytes();
      vcpus = vm.vcpus() * bytesPerVcpu;
      cost = (double) (vm.memoryBytes() + vm.disks().localBytes());
    }

    boolean isMoved() {
      return !at.equals(home);
    }

    boolean isLike(Guest other) {
      return at.equals(other.at)
          && memory == other.memory
          && vcpus == other.vcpus
          && cost == other.cost;
    }
  }

  /**
   * A possible move. {@code talk} is the traffic that it brings within a rack, less what it takes
   * out.
   */
  private record Choice(Guest guest, Node to, double gain, double talk, double fill) {
    boolean beats(@Nullable Choice other) {
      if (other == null || Math.abs(gain - other.gain) > ROUNDING_BYTES) {
        return other == null || gain > other.gain;
      }
      return talk != other.talk ? talk > other.talk : fill < other.fill;
    }
  }

  private final Destinations book;
  private final List<Node> nodes = new ArrayList<>();

  /** The largest first, with those that are alike on one host next to each other. */
  private final List<Guest> guests = new ArrayList<>();

  private final ListMultimap<String, Flow> flows = ArrayListMultimap.create();
  private final Map<String, Integer> rackByVm = new HashMap<>();
  private final double meanMemory;
  private final double meanVcpus;

  /** The hosts that are below the band in memory or in vCPUs, or were when the pass began. */
  private List<Node> lacking = List.of();

  /**
   * {@code hall} has the hosts and VMs of one hall. Of its hosts, the usable ones that take VMs
   * take part.
   */
  public Rebalancer(Backlog hall, Set<String> usable, Predicate<Vm> movable) {
    book = new Destinations(hall.withGoals(Map.of()), Map.of());
    Map<String, Node> byName = new HashMap<>();
    for (Host host : hall.site().hosts()) {
      var node = new Node(requireNonNull(book.capacity(host.name())));
      if (usable.contains(host.name()) && node.capacity.open && host.memoryBytes() > 0) {
        node.memorySize = (double) host.memoryBytes();
        node.vcpuSize = host.cores() * hall.site().limits().vcpusPerCore();
        node.memory = node.memorySize - (double) node.capacity.freeBytes();
        node.vcpus = node.vcpuSize - node.capacity.freeVcpus();
        nodes.add(node);
        byName.put(host.name(), node);
      }
    }
    meanMemory = sum(node -> node.memory) / sum(node -> node.memorySize);
    meanVcpus = sum(node -> node.vcpus) / sum(node -> node.vcpuSize);
    double bytesPerVcpu =
        meanVcpus > 0 && meanMemory > 0 ? sum(node -> node.memory) / sum(node -> node.vcpus) : 1;
    for (Node node : nodes) {
      node.vcpus *= bytesPerVcpu;
      node.vcpuSize *= bytesPerVcpu;
      node.imbalance = imbalance(node, 0, 0);
    }
    for (Vm vm : hall.site().vms()) {
      rackByVm.put(vm.name(), requireNonNull(book.capacity(vm.host())).rackNumber());
      // A shut-off server of a cloud takes room and is cheap to move, but its move relieves no
      // host.
      if (byName.get(vm.host()) instanceof Node node && !vm.isShutOff() && movable.test(vm)) {
        guests.add(new Guest(vm, node, bytesPerVcpu));
      }
    }
    guests.sort(
        Comparator.<Guest>comparingDouble(guest -> -guest.cost)
            .thenComparingDouble(guest -> guest.vcpus)
            .thenComparingInt(guest -> guest.home.capacity.number));
    guests.forEach(guest -> guest.home.movable.add(guest));
    for (Flow flow : hall.site().traffic()) {
      if (rackByVm.containsKey(flow.from())
          && rackByVm.containsKey(flow.to())
          && !flow.from().equals(flow.to())) {
        flows.put(flow.from(), flow);
        flows.put(flow.to(), flow);
      }
    }
  }

  private double sum(ToDoubleFunction<Node> part) {
    return nodes.stream().mapToDouble(part).sum();
  }

  public int hostCount() {
    return nodes.size();
  }

  public double meanMemory() {
    return meanMemory;
  }

  public double meanVcpus() {
    return meanVcpus;
  }

  /** How far the furthest host lies from either mean, with the moves that have been chosen. */
  public double worstDeviation() {
    return nodes.stream()
        .mapToDouble(node ->
            Math.max(
                Math.abs(node.memory / node.memorySize - meanMemory),
                Math.abs(node.vcpus / node.vcpuSize - meanVcpus)))
        .max()
        .orElse(0);
  }

  /** Chooses the moves, and returns each VM's destination. */
  public Map<String, Host> balance() {
    if (nodes.stream().allMatch(node -> node.imbalance == 0)) {
      return Map.of();
    }
    for (double perByte = FIRST_YIELD; perByte > LEAST_YIELD; perByte *= PASS_STEP) {
      pass(guests, perByte);
    }
    finish();
    for (int round = 0; round < TRIMMING_ROUNDS && trim(); round++) {
      finish();
    }
    return guests.stream()
        .filter(Guest::isMoved)
        .collect(Collectors.toMap(guest -> guest.vm.name(), guest -> guest.at.capacity.host));
  }

  /** Takes every move that still gains anything, the smallest first, and then every exchange. */
  private void finish() {
    boolean moved = true;
    while (moved) {
      moved = pass(guests.reversed(), 0);
      for (Node node : moved ? List.<Node>of() : nodes) {
        while (node.imbalance > 0 && exchange(node)) {
          moved = true;
        }
      }
    }
  }

  /**
   * Helps a host that no single move can, since it is beyond one edge of the band in memory and at
   * the other in vCPUs, or the other way round, or has only VMs that are too large. It gives up one
   * VM and takes another, the cheapest pair for its gain. Says whether there was such a pair.
   */
  private boolean exchange(Node node) {
    List<Guest> offered = new ArrayList<>();
    for (Guest guest : guests) {
      boolean known =
          !offered.isEmpty()
              && offered.getLast().cost == guest.cost
              && offered.getLast().vcpus == guest.vcpus;
      if (!known && !guest.at.equals(node) && relief(guest) >= 0 && takes(node, guest)) {
        offered.add(guest);
      }
    }
    Guest bestIn = null;
    Choice bestOut = null;
    double bestYield = 0;
    for (Guest out : Iterables.filter(node.movable, guest -> !guest.isMoved())) {
      for (Guest in : offered) {
        double gain =
            node.imbalance - imbalance(node, in.memory - out.memory, in.vcpus - out.vcpus);
        if (gain > 2 * ROUNDING_BYTES
            && excess(node, in.memory - out.memory, in.vcpus - out.vcpus) <= excess(node, 0, 0)
            && gain / (in.cost + out.cost) > bestYield
            && harmlessHost(out, in.at) instanceof Node to) {
          bestYield = gain / (in.cost + out.cost);
          bestIn = in;
          bestOut = new Choice(out, to, gain, 0, 0);
        }
      }
    }
    if (bestIn == null || bestOut == null) {
      return false;
    }
    Node source = bestIn.at;
    move(bestIn, node);
    if (!takes(bestOut.to, bestOut.guest)) {
      // The two are of one spread group, and would now share a rack.
      move(bestIn, source);
      return false;
    }
    move(bestOut.guest, bestOut.to);
    return true;
  }

  /** The emptiest host, other than that one, that the VM would take no further from the band. */
  private @Nullable Node harmlessHost(Guest guest, Node other) {
    return nodes.stream()
        .filter(to ->
            !to.equals(guest.at)
                && !to.equals(other)
                && imbalance(to, guest.memory, guest.vcpus) <= to.imbalance
                && excess(to, guest.memory, guest.vcpus) <= excess(to, 0, 0)
                && takes(to, guest))
        .min(Comparator.comparingDouble(to -> to.memory / to.memorySize))
        .orElse(null);
  }

  /** Takes the moves that gain so much for each byte, and says whether there were any. */
  private boolean pass(List<Guest> order, double perByte) {
    lacking =
        nodes.stream()
            .filter(node ->
                node.memory < (meanMemory - BAND) * node.memorySize
                    || node.vcpus < (meanVcpus - BAND) * node.vcpuSize)
            .toList();
    boolean moved = false;
    for (int i = 0; i < order.size(); i++) {
      Guest first = order.get(i);
      Choice best = bestMove(first, perByte);
      for (int next = i + 1;
          best != null && next < order.size() && order.get(next).isLike(first);
          next++) {
        if (!flows.isEmpty()
            && bestMove(order.get(next), perByte) instanceof Choice other
            && other.beats(best)) {
          best = other;
        }
      }
      if (best != null) {
        move(best.guest, best.to);
        moved = true;
        // If one that is like it went in its place, this one is looked at again.
        i -= best.guest.equals(first) ? 0 : 1;
      }
    }
    return moved;
  }

  private @Nullable Choice bestMove(Guest guest, double perByte) {
    double least = Math.max(ROUNDING_BYTES, perByte * guest.cost);
    double relief = relief(guest);
    if (relief + guest.memory + guest.vcpus < least) {
      return null;
    }
    Choice best = null;
    Map<Integer, Double> talk = null;
    for (Node to : relief >= least ? nodes : lacking) {
      double gain = relief + to.imbalance - imbalance(to, guest.memory, guest.vcpus);
      if (gain >= least
          && !to.equals(guest.at)
          && (best == null || gain >= best.gain - ROUNDING_BYTES)) {
        talk = talk == null ? talkByRack(guest) : talk;
        var choice =
            new Choice(
                guest,
                to,
                gain,
                talk.isEmpty()
                    ? 0
                    : talk.getOrDefault(to.capacity.rackNumber(), 0.0)
                        - talk.getOrDefault(guest.at.capacity.rackNumber(), 0.0),
                to.memory / to.memorySize);
        best = choice.beats(best) && !overloads(guest, to) && takes(to, guest) ? choice : best;
      }
    }
    return best;
  }

  private Map<Integer, Double> talkByRack(Guest guest) {
    Map<Integer, Double> talk = new HashMap<>();
    String name = guest.vm.name();
    for (Flow flow : flows.get(name)) {
      talk.merge(
          requireNonNull(rackByVm.get(flow.from().equals(name) ? flow.to() : flow.from())),
          flow.bytesPerS(),
          Double::sum);
    }
    return talk;
  }

  /** Within every rule, and never onto a host that has a VM of the same soft spread group. */
  private static boolean takes(Node to, Guest guest) {
    return to.equals(guest.home)
        || (to.capacity.fits(guest.vm) && !to.capacity.hasSoftMate(guest.vm));
  }

  /**
   * Undoes each move that is not needed, or has a smaller VM make it. Says whether any byte was
   * spared.
   */
  private boolean trim() {
    boolean spared = false;
    for (Guest guest : guests) {
      if (!guest.isMoved()) {
        continue;
      }
      Node to = guest.at;
      double allowed = guest.home.imbalance + to.imbalance;
      move(guest, guest.home);
      double missing = guest.home.imbalance + to.imbalance - allowed;
      Choice smaller = missing > 0 ? cheapest(guest, to, missing) : null;
      if (missing > 0) {
        move(smaller == null ? guest : smaller.guest, smaller == null ? to : smaller.to);
      }
      spared |= missing <= 0 || smaller != null;
    }
    return spared;
  }

  /**
   * The cheapest move that gains so much, off this VM's host or onto that one, if it costs less
   * than this VM's.
   */
  private @Nullable Choice cheapest(Guest guest, Node to, double gain) {
    Choice cheapest = null;
    for (Guest other : guest.home.movable.reversed()) {
      if (other.cost >= guest.cost) {
        break;
      } else if (!other.isMoved()
          && bestMove(other, (gain - ROUNDING_BYTES) / other.cost) instanceof Choice choice) {
        cheapest = choice;
        break;
      }
    }
    double most = cheapest == null ? guest.cost : cheapest.guest.cost;
    for (Guest other : to.imbalance > 0 ? guests.reversed() : List.<Guest>of()) {
      if (other.cost >= most) {
        break;
      } else if (!other.isMoved()
          && !other.at.equals(to)
          && relief(other) + to.imbalance - imbalance(to, other.memory, other.vcpus)
              >= gain - ROUNDING_BYTES
          && !overloads(other, to)
          && takes(to, other)) {
        return new Choice(other, to, gain, 0, 0);
      }
    }
    return cheapest;
  }

  /** What its leaving takes off its host's imbalance. */
  private double relief(Guest guest) {
    return guest.at.imbalance - imbalance(guest.at, -guest.memory, -guest.vcpus);
  }

  private double imbalance(Node node, double moreMemory, double moreVcpus) {
    return beyondBand(node.memory + moreMemory, node.memorySize, meanMemory)
        + beyondBand(node.vcpus + moreVcpus, node.vcpuSize, meanVcpus);
  }

  /**
   * Whether the move would add to what lies above the band. No host is overloaded in memory to make
   * up for idle cores, or the reverse.
   */
  private boolean overloads(Guest guest, Node to) {
    return excess(to, guest.memory, guest.vcpus) + excess(guest.at, -guest.memory, -guest.vcpus)
        > excess(to, 0, 0) + excess(guest.at, 0, 0) + ROUNDING_BYTES;
  }

  private double excess(Node node, double moreMemory, double moreVcpus) {
    return Math.max(0, node.memory + moreMemory - (meanMemory + BAND) * node.memorySize)
        + Math.max(0, node.vcpus + moreVcpus - (meanVcpus + BAND) * node.vcpuSize);
  }

  private static double beyondBand(double used, double size, double mean) {
    double beyond = Math.abs(used - mean * size) - BAND * size;
    return beyond > 0 ? beyond : 0;
  }

  private void move(Guest guest, Node to) {
    count(guest, guest.at, -1);
    book.drop(guest.vm);
    guest.at = to;
    if (guest.isMoved()) {
      book.plan(guest.vm, to.capacity);
    }
    count(guest, to, 1);
    rackByVm.put(guest.vm.name(), to.capacity.rackNumber());
  }

  private void count(Guest guest, Node node, int sign) {
    node.memory += sign * guest.memory;
    node.vcpus += sign * guest.vcpus;
    node.imbalance = imbalance(node, 0, 0);
  }
}
