package waves.control.flows;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.proto.FlowSummary;
import waves.control.proto.SampledFlow;
import waves.control.proto.WatchedGuest;

/** One host's tally of its heaviest flows. It is bounded, and old samples fade. */
public final class FlowTable {
  /** No summary has more flows. The table holds twice as many. */
  static final int MOST_FLOWS = 4096;

  private static final int LEAST_FLOWS = 256;
  private static final int FLOWS_A_GUEST = 32;

  /** A sample's weight falls by a factor of e in this time. */
  private static final double MEMORY_S = 1800;

  /** A flow or a guest is forgotten once its samples or its seconds have faded to this. */
  private static final double FORGOTTEN = 0.05;

  /** A flow is new if, at its rate, this many samples would have come before its first. */
  private static final double MISSED_SAMPLES = 12;

  private static final class Tally {
    final FlowKey key;
    double watchedBeforeS;
    double bytes;
    double samples;

    Tally(FlowKey key, double watchedBeforeS) {
      this.key = key;
      this.watchedBeforeS = watchedBeforeS;
    }
  }

  private final Map<FlowKey, Tally> flows = new LinkedHashMap<>();

  /** A guest that has left stays here for as long as its flows do, in case it comes back. */
  private final Map<String, Double> watchedSByGuest = new LinkedHashMap<>();

  private @Nullable List<String> running;
  private double watchedS;
  private double uncreditedS;
  private double unfadedS;
  private boolean overflowed;
  private long badDatagrams;

  /** Takes all that the switch has sampled in a span of time. */
  public void add(Collection<FlowSamples> batch, double spanS) {
    for (FlowSamples samples : batch) {
      Tally tally = flows.computeIfAbsent(samples.key(), key -> new Tally(key, watchedS));
      tally.bytes += samples.bytes();
      tally.samples += (double) samples.count();
      if (flows.size() > 2 * MOST_FLOWS) {
        heaviestFirst().stream().skip(MOST_FLOWS).forEach(light -> flows.remove(light.key));
        overflowed = true;
      }
    }
    watchedS += spanS;
    uncreditedS += spanS;
    unfadedS += spanS;
  }

  public void addBadDatagrams(long count) {
    badDatagrams += count;
  }

  /** The guests that run here from now on. The first list also stands for the time before it. */
  public void follow(List<String> guests) {
    creditGuests();
    running = guests;
  }

  private void creditGuests() {
    if (running != null && uncreditedS > 0) {
      running.forEach(vm -> watchedSByGuest.merge(vm, uncreditedS, Double::sum));
      uncreditedS = 0;
    }
  }

  /** States what it holds, and then lets that fade. */
  public FlowSummary summarize() {
    creditGuests();
    FlowSummary.Builder summary =
        FlowSummary.newBuilder().setBadDatagrams(badDatagrams).setWatchedS((float) watchedS);
    for (String vm : running == null ? List.<String>of() : running) {
      Double guestS = watchedSByGuest.get(vm);
      if (guestS != null) {
        summary.addGuests(WatchedGuest.newBuilder().setVm(vm).setWatchedS(guestS.floatValue()));
      }
    }
    if (summary.getGuestsCount() > 0) {
      int most = Math.clamp((long) FLOWS_A_GUEST * watchedSByGuest.size(), LEAST_FLOWS, MOST_FLOWS);
      summary.setTruncated(overflowed || flows.size() > most);
      heaviestFirst().stream().limit(most).forEach(tally -> summary.addFlows(state(tally)));
    }
    fade(Math.exp(-unfadedS / MEMORY_S));
    unfadedS = 0;
    return summary.build();
  }

  private List<Tally> heaviestFirst() {
    return flows.values().stream().sorted(Comparator.comparingDouble(t -> -t.bytes)).toList();
  }

  private SampledFlow.Builder state(Tally tally) {
    double runningS = watchedS - tally.watchedBeforeS;
    boolean isNew =
        tally.samples >= MISSED_SAMPLES
            && tally.samples * tally.watchedBeforeS > MISSED_SAMPLES * runningS;
    return SampledFlow.newBuilder()
        .setFromMac(tally.key.fromMac())
        .setFromIp(tally.key.fromIp())
        .setToMac(tally.key.toMac())
        .setToIp(tally.key.toIp())
        .setBytes((float) tally.bytes)
        .setSamples((float) tally.samples)
        .setRunningS(isNew ? (float) runningS : 0);
  }

  private void fade(double factor) {
    for (Tally tally : flows.values()) {
      tally.bytes *= factor;
      tally.samples *= factor;
      tally.watchedBeforeS *= factor;
    }
    flows.values().removeIf(tally -> tally.samples < FORGOTTEN);
    watchedSByGuest.replaceAll((_, seconds) -> factor * seconds);
    watchedSByGuest.values().removeIf(seconds -> seconds < FORGOTTEN);
    watchedS *= factor;
  }
}
