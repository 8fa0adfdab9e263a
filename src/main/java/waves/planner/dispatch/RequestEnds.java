package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Works out when each request will end, during one count of the queue. A request waits for the
 * moves that are ahead of its own, whoever asked for them, and for none that are behind.
 */
final class RequestEnds {
  /** Enough to find when the links come free to within a few hundredths. */
  private static final int STEPS = 12;

  /** What a move under way has yet to send, the fastest that it can, and its request's priority. */
  private record Flow(double bytes, double topBytesPerS, int priority) {}

  /** What one request still needs. */
  private static final class Need {
    /** The queued bytes that go before its last move. */
    double aheadBytes;

    /** The time of its longest move that has yet to begin. */
    double queuedS;

    /** The longest that a stream, host or rack needs for one of its moves and those before it. */
    double portsS;
  }

  private final List<Flow> underWay = new ArrayList<>();
  private final Map<String, Need> needs = new HashMap<>();
  private final ToIntFunction<String> priorities;
  private double queuedBytes;

  RequestEnds(ToIntFunction<String> priorities) {
    this.priorities = priorities;
  }

  /** Counts a move that has begun. */
  void addUnderWay(List<String> requests, double bytes, double topBytesPerS, double portsS) {
    int priority = requests.stream().mapToInt(priorities).max().orElse(0);
    underWay.add(new Flow(bytes, topBytesPerS, priority));
    requests.forEach(request -> need(request, portsS));
  }

  /** Counts the next unit in the queue's order. */
  void addQueued(List<String> requests, double bytes, double longestS, double portsS) {
    for (String request : requests) {
      Need need = need(request, portsS);
      need.aheadBytes = queuedBytes;
      need.queuedS = Math.max(need.queuedS, longestS);
    }
    queuedBytes += bytes;
  }

  /** Counts a unit that is set aside, which delays only the requests that it serves. */
  void addAside(List<String> requests, double bytes, double longestS) {
    for (String request : requests) {
      Need need = need(request, 0);
      need.aheadBytes += bytes;
      need.queuedS = Math.max(need.queuedS, longestS);
    }
  }

  private Need need(String request, double portsS) {
    Need need = needs.computeIfAbsent(request, _ -> new Need());
    need.portsS = Math.max(need.portsS, portsS);
    return need;
  }

  /**
   * By request, the time until its end. The request that ends last has an infinite one, since the
   * forecast of the whole night is its own.
   */
  Map<String, Double> leftS(double roomBytesPerS) {
    Map<String, Double> leftS = new HashMap<>();
    needs.forEach((request, need) ->
        leftS.put(
            request,
            Math.max(need.portsS, linksS(need, priorities.applyAsInt(request), roomBytesPerS))));
    if (!leftS.isEmpty()) {
      leftS.put(
          Collections.max(leftS.entrySet(), Map.Entry.comparingByValue()).getKey(),
          Double.POSITIVE_INFINITY);
    }
    return leftS;
  }

  /**
   * A long move under way takes only its own stream's share of the links, so the time at which they
   * come free is approached from above. A move of a lower priority gives way, and takes none.
   */
  private double linksS(Need need, int priority, double roomBytesPerS) {
    double freeS = Double.POSITIVE_INFINITY;
    for (int step = 0; step < STEPS; step++) {
      double bytes = need.aheadBytes;
      for (Flow flow : underWay) {
        bytes += flow.priority < priority ? 0 : Math.min(flow.bytes, flow.topBytesPerS * freeS);
      }
      freeS = bytes / roomBytesPerS;
    }
    return freeS + need.queuedS;
  }
}
