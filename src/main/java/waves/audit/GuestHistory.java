package waves.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.DoublePredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.site.Power;
import waves.site.Vm;

/** All that the hypervisors and status reads recorded of one VM. */
public final class GuestHistory {
  /** One unbroken stretch of running on one host. */
  static final class Run {
    final Event.Running start;

    /** How many times the guest had been booted again after it had died or been deleted. */
    final int life;

    /** What stopped or dropped it; none while it runs. */
    @Nullable Event end;

    /** Whether a fault or its tenant ended this copy, while it ran or after it had stopped. */
    boolean crashed;

    /** Whether its tenant ended it. */
    boolean deleted;

    /** Whether it is paused or shut off, so that only its owner may let it execute. */
    boolean paused;

    Run(Event.Running start, int life) {
      paused = start.paused();
      this.start = start;
      this.life = life;
    }
  }

  /**
   * From a stop until the guest ran again on {@code to}, which is {@code from} after an abort.
   *
   * @param idle its owner had paused the guest, which lost no time by the stop
   */
  public record Pause(double stopS, double resumeS, String from, String to, boolean idle) {
    Pause(double stopS, double resumeS, String from, String to) {
      this(stopS, resumeS, from, to, false);
    }

    public double downtimeS() {
      return idle ? 0 : lengthS();
    }

    public double lengthS() {
      return resumeS - stopS;
    }

    public boolean moved() {
      return !from.equals(to);
    }
  }

  /** The time for which a host held a copy of the guest: partial, stopped or running. */
  static final class Stay {
    final String host;
    final double fromS;

    /** Whether a move made it, and not a boot. */
    final boolean received;

    double toS = Double.POSITIVE_INFINITY;

    /** Whether it ended unasked, by a fault or by its tenant. */
    boolean lost;

    Stay(String host, double fromS, boolean received) {
      this.host = host;
      this.fromS = fromS;
      this.received = received;
    }
  }

  /** One attempt's copy out of a host, which gave out this much memory. */
  record Transfer(double fromS, double toS, String host, double bytes) {}

  record Throttle(double fromS, double toS, double throttle) {}

  /** The time that a cluster has to notice a new guest. Agents list theirs every 20 s. */
  static final double FOUND_WITHIN_S = 30;

  private final Vm vm;
  private final Map<String, Run> copies = new HashMap<>();
  private final Map<String, Stay> openStays = new HashMap<>();
  private Event.@Nullable Throttled throttled;
  private @Nullable Double firstSentS;
  private double sendingSinceS = Double.NEGATIVE_INFINITY;
  private int life;

  /** From each of these times on, whether it was shut off. */
  private final NavigableMap<Double, Boolean> shutOffAt = new TreeMap<>();

  /** An owner's start of a guest that was shut off. */
  record Start(String host, double atS) {}

  private final List<Start> starts = new ArrayList<>();

  /** In the order of cause. */
  final List<Run> runs = new ArrayList<>();

  final List<Stay> stays = new ArrayList<>();

  /** When a tenant booted it. */
  final List<Event.Created> boots = new ArrayList<>();

  final List<Pause> pauses = new ArrayList<>();
  final List<Throttle> throttles = new ArrayList<>();
  final List<Transfer> transfers = new ArrayList<>();
  final List<Event.Receiving> receivings = new ArrayList<>();

  /** The first event by which each of those copies ran or ended. */
  private final Map<Event.Receiving, Event> receivingEnds = new HashMap<>();

  private final NavigableSet<Double> sendingsAtS = new TreeSet<>();

  final List<Event.Compared> comparisons = new ArrayList<>();
  final List<Event.StatusRead> reads = new ArrayList<>();
  double sentBytes;
  int attempts;

  GuestHistory(Vm vm) {
    this.vm = vm;
  }

  public Vm vm() {
    return vm;
  }

  /** Where it ran last. */
  public String host() {
    return runs.isEmpty() ? vm.host() : runs.getLast().start.host();
  }

  public List<Pause> pauses() {
    return List.copyOf(pauses);
  }

  public int attempts() {
    return attempts;
  }

  /** When its first attempt began to copy. */
  public @Nullable Double firstSentS() {
    return firstSentS;
  }

  public double sentBytes() {
    return sentBytes;
  }

  /** Throttle times time. */
  public double throttleS() {
    return throttleS(_ -> true);
  }

  /** The same, of the throttles that began at these times. */
  public double throttleS(DoublePredicate beganS) {
    return throttles.stream()
        .filter(t -> beganS.test(t.fromS()))
        .mapToDouble(t -> t.throttle() * (t.toS() - t.fromS()))
        .sum();
  }

  /**
   * The memory that a move of it sends at the least, in the state in which the records leave it.
   */
  public long memoryToMove() {
    boolean keepsState = vm.isShutOff() && !shutOffAt.containsValue(false);
    return isShutOff()
        ? vm.withPower(keepsState ? vm.power() : Power.SHUT_OFF).asItMoves().memoryBytes()
        : vm.memoryBytes();
  }

  private boolean isShutOff() {
    return !shutOffAt.isEmpty() && shutOffAt.lastEntry().getValue();
  }

  /** Whether it was defined with no process at some time in this span. */
  boolean wasShutOff(double fromS, double toS) {
    Map.Entry<Double, Boolean> before = shutOffAt.floorEntry(fromS);
    return (before != null && before.getValue())
        || shutOffAt.subMap(fromS, true, toS, true).containsValue(true);
  }

  /** When its owner had started it by then, after it was shut off. */
  Stream<Start> startsBy(double atS) {
    return starts.stream().filter(start -> start.atS() <= atS);
  }

  private void noteRunning(String host, double atS) {
    if (isShutOff()) {
      starts.add(new Start(host, atS));
    }
    shutOffAt.put(atS, false);
  }

  /** Whether its tenant shut it down or deleted it, for good. */
  boolean deleted() {
    return !runs.isEmpty() && runs.getLast().deleted;
  }

  /**
   * That time, if it then ran on one of these hosts; else when it was next booted on one, or
   * infinity.
   */
  double firstOnS(Collection<String> hosts, double atS) {
    if (hosts.contains(hostAt(atS))) {
      return atS;
    }
    return runs.stream()
        .map(run -> run.start)
        .filter(start -> start.atS() > atS && start.run() == 0 && hosts.contains(start.host()))
        .mapToDouble(Event::atS)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Where it had last run by then. */
  String hostAt(double atS) {
    String host = vm.host();
    for (Run run : runs) {
      host = run.start.atS() <= atS ? run.start.host() : host;
    }
    return host;
  }

  /** Whether a fault or its tenant ended the copy that held its latest state. */
  public boolean died() {
    return !runs.isEmpty() && runs.getLast().crashed;
  }

  /** Whether it had died, and had not been booted again, at some time in this span. */
  boolean wasDead(double fromS, double toS) {
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      Run next = i + 1 < runs.size() ? runs.get(i + 1) : null;
      if (run.crashed
          && run.end != null
          && run.end.atS() <= toS
          && (next == null || (next.life > run.life && next.start.atS() >= fromS))) {
        return true;
      }
    }
    return false;
  }

  /** The stops from before this span's end, after which it had not run by the span's start. */
  List<Double> stopsDuring(double fromS, double toS) {
    List<Double> stops = new ArrayList<>();
    for (int i = 0; i < runs.size(); i++) {
      if (runs.get(i).end instanceof Event.Stopped stop
          && stop.atS() < toS
          && (i + 1 == runs.size() || runs.get(i + 1).start.atS() >= fromS)) {
        stops.add(stop.atS());
      }
    }
    return stops;
  }

  /** The stops from before then that were the last of their life. */
  Stream<Double> fatalStops(double byS) {
    return runs.stream()
        .filter(run -> run.crashed && run.end instanceof Event.Stopped stop && stop.atS() < byS)
        .map(run -> requireNonNull(run.end).atS());
  }

  /** Whether one of these hosts had held a copy of it by then. */
  boolean wasOn(Collection<String> hosts, double byS) {
    return stays.stream().anyMatch(stay -> stay.fromS <= byS && hosts.contains(stay.host));
  }

  /** Whether it had run on that host before then, in any life. */
  boolean ranOn(String host, double beforeS) {
    return runs.stream()
        .anyMatch(run -> run.start.atS() < beforeS && run.start.host().equals(host));
  }

  /** What an earlier evacuation left of a dead guest's last move is dated at its death. */
  boolean diedAt(double atS) {
    return runs.stream().anyMatch(run -> run.crashed && run.end != null && run.end.atS() == atS);
  }

  boolean diedBy(double atS) {
    Event end = died() ? runs.getLast().end : null;
    return end != null && end.atS() <= atS;
  }

  /**
   * The destination of the attempt that was under way at that time, or its first host. A host that
   * has been cut off can begin to receive an aborted attempt during a later one, and then drops it.
   */
  String destinationAt(double atS) {
    List<Event.Receiving> begun = receivings.stream().filter(one -> one.atS() <= atS).toList();
    if (begun.isEmpty()) {
      return vm.host();
    }
    Event.Receiving last = begun.getLast();
    if (sendingsAtS.floor(atS) instanceof Double sendingS
        && last.atS() > sendingS
        && receivingEnds.get(last) instanceof Event.Destroyed dropped
        && dropped.atS() < atS) {
      return begun.reversed().stream()
          .filter(one -> one.atS() <= sendingS)
          .findFirst()
          .filter(one -> !(receivingEnds.get(one) instanceof Event end) || end.atS() > atS)
          .orElse(last)
          .host();
    }
    return last.host();
  }

  private void endReceiving(String host, Event end) {
    receivings.stream()
        .filter(one -> one.host().equals(host))
        .forEach(one -> receivingEnds.putIfAbsent(one, end));
  }

  /** The events that leave it as it is now, between two moves, and say nothing of its past. */
  List<Event> state() {
    List<Event> events = new ArrayList<>(boots);
    if (!runs.isEmpty()) {
      Run last = runs.getLast();
      events.add(last.start);
      if (last.paused && isShutOff()) {
        events.add(new Event.ShutOff(last.start.atS(), vm.name(), host()));
      } else if (last.start.paused() && !last.paused) {
        events.add(new Event.Resumed(last.start.atS(), vm.name(), host()));
      }
      if (last.crashed) {
        double atS = last.end == null ? last.start.atS() : last.end.atS();
        events.add(
            last.deleted
                ? new Event.Deleted(atS, vm.name(), host())
                : new Event.Crashed(atS, vm.name(), host()));
        if (last.end instanceof Event.Stopped
            || receivings.stream().anyMatch(carried -> carried.atS() == atS)) {
          // It may have been committed to a destination that never ran it.
          events.add(new Event.Receiving(atS, vm.name(), destinationAt(atS)));
          events.add(new Event.Crashed(atS, vm.name(), destinationAt(atS)));
        }
      }
    }
    return events;
  }

  Event.@Nullable StatusRead lastRead() {
    return reads.isEmpty() ? null : reads.getLast();
  }

  /** Takes the next event. Those of one host come in the order in which they happened. */
  void add(Event event) {
    switch (event) {
      case Event.Running running -> {
        endReceiving(running.host(), event);
        life += running.run() <= 0 && died() ? 1 : 0;
        if (!running.paused() && !shutOffAt.isEmpty()) {
          noteRunning(running.host(), event.atS());
        }
        runs.add(new Run(running, life));
        copies.put(running.host(), runs.getLast());
        arrive(running.host(), running.atS(), false);
      }
      case Event.Resumed resumed -> {
        if (copies.get(resumed.host()) instanceof Run run && run.end == null) {
          run.paused = false;
        }
        noteRunning(resumed.host(), event.atS());
      }
      case Event.ShutOff off -> {
        if (copies.get(off.host()) instanceof Run run && run.end == null) {
          run.paused = true;
        }
        shutOffAt.put(event.atS(), true);
      }
      case Event.Stopped stopped -> end(stopped.host(), event);
      case Event.Destroyed destroyed -> {
        endReceiving(destroyed.host(), event);
        end(destroyed.host(), event);
        copies.remove(destroyed.host());
        leave(destroyed.host(), event.atS(), false);
      }
      case Event.Crashed crashed -> lose(crashed.host(), event);
      case Event.Deleted deleted -> lose(deleted.host(), event);
      case Event.Created created -> boots.add(created);
      case Event.Throttled next -> {
        endThrottle(event.atS());
        throttled = next.throttle() > 0 ? next : null;
      }
      case Event.Receiving receiving -> {
        receivings.add(receiving);
        arrive(receiving.host(), receiving.atS(), true);
      }
      case Event.Sending _ -> {
        firstSentS = attempts == 0 ? Double.valueOf(event.atS()) : firstSentS;
        attempts++;
        sendingsAtS.add(event.atS());
        sendingSinceS = event.atS();
      }
      case Event.Sent sent -> {
        sentBytes += sent.bytes();
        transfers.add(new Transfer(sendingSinceS, sent.atS(), sent.host(), sent.bytes()));
        endThrottle(event.atS());
      }
      case Event.Compared compared -> comparisons.add(compared);
      case Event.StatusRead read -> {
        if (read.standing() != Event.Standing.UNREQUESTED
            || boots.isEmpty()
            || read.sentS() > boots.getLast().atS() + FOUND_WITHIN_S) {
          reads.add(read);
        }
      }
      default -> throw new IllegalArgumentException("not about a guest: " + event);
    }
  }

  void close(double endS) {
    endThrottle(endS);
    if (runs.stream().allMatch(run -> run.start.run() != Event.UNCOUNTED)) {
      runs.sort(
          Comparator.<Run>comparingInt(run -> run.life).thenComparingLong(run -> run.start.run()));
    }
    for (int i = 1; i < runs.size(); i++) {
      Run before = runs.get(i - 1);
      Run after = runs.get(i);
      if (before.life == after.life && before.end instanceof Event.Stopped stop) {
        pauses.add(
            new Pause(
                stop.atS(), after.start.atS(), stop.host(), after.start.host(), before.paused));
      }
    }
  }

  private void arrive(String host, double atS, boolean received) {
    if (!openStays.containsKey(host)) {
      stays.add(new Stay(host, atS, received));
      openStays.put(host, stays.getLast());
    }
  }

  private void leave(String host, double atS, boolean lost) {
    Stay stay = openStays.remove(host);
    if (stay != null) {
      stay.toS = atS;
      stay.lost = lost;
    }
  }

  private void lose(String host, Event event) {
    endReceiving(host, event);
    leave(host, event.atS(), true);
    end(host, event);
    Run copy = copies.remove(host);
    if (copy != null) {
      copy.crashed = true;
      copy.deleted = event instanceof Event.Deleted;
    }
  }

  private void end(String host, Event event) {
    Run copy = copies.get(host);
    if (copy != null && copy.end == null) {
      copy.end = event;
      endThrottle(event.atS());
    }
  }

  private void endThrottle(double atS) {
    if (throttled != null) {
      throttles.add(new Throttle(throttled.atS(), atS, throttled.throttle()));
      throttled = null;
    }
  }
}
