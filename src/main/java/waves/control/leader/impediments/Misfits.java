package waves.control.leader.impediments;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import waves.planner.cost.Impediments.Refusal;
import waves.planner.work.Obstacle;
import waves.site.Shell;

/**
 * The destinations that cannot take a guest, as the last check found, and when the next check is
 * due. Nothing here is logged: a new leader asks again. A destination checks each guest once more
 * before its copy, so a finding that is missing or old costs only an attempt.
 */
public final class Misfits {
  /** What a host lacks is mended without a word to the leader. */
  private static final double AGAIN_S = 30;

  private static final double LEAST_GAP_S = 1;

  /** A large hall's check takes a while, and the agents rest this many times as long. */
  private static final double REST = 4;

  /** A check that has not ended by then is taken as lost. */
  private static final double LONGEST_S = 600;

  private final Consumer<String> onChange;
  private final Set<String> tellers = new HashSet<>();
  private final Map<String, String> sources = new HashMap<>();
  private Map<String, Refusal> refusals = new TreeMap<>();
  private Map<String, Obstacle> homeless = new TreeMap<>();
  private boolean wanted;
  private double askedAtS;
  private double mayAskAtS = Double.NEGATIVE_INFINITY;
  private double againAtS = Double.POSITIVE_INFINITY;

  /** {@code onChange} is told each VM for which the findings have changed. */
  Misfits(Consumer<String> onChange) {
    this.onChange = onChange;
  }

  /** By VM. */
  Map<String, Refusal> refusals() {
    return Map.copyOf(refusals);
  }

  /** By VM that every destination which answered has refused, why. */
  Map<String, Obstacle> homeless() {
    return homeless;
  }

  boolean bars(String vm, String host) {
    return refusals.get(vm) instanceof Refusal refusal && refusal.hosts().contains(host);
  }

  boolean concerns(String vm) {
    return refusals.containsKey(vm);
  }

  /**
   * Notes a host whose hypervisor can say what guests need. The first word of one calls for a
   * check.
   */
  void heard(String host) {
    wanted |= tellers.add(host);
  }

  /** Calls for a check, since something may have changed. */
  void review() {
    wanted = !tellers.isEmpty();
  }

  /** Whether a check should begin now. */
  public boolean takeTurn(double nowS) {
    if (nowS < mayAskAtS || !(wanted || nowS >= againAtS)) {
      return false;
    }
    wanted = false;
    askedAtS = nowS;
    mayAskAtS = nowS + LONGEST_S;
    againAtS = mayAskAtS;
    return true;
  }

  /**
   * Takes what a check has found, in place of all that was known.
   *
   * @param destinations by VM, those of its way that answered
   * @param whole every host has answered, and nothing but the misfits calls for another check
   */
  public void found(
      List<Misfit> misfits,
      Function<String, Set<String>> destinations,
      boolean whole,
      double nowS) {
    boolean own = mayAskAtS == askedAtS + LONGEST_S;
    mayAskAtS = nowS + Math.max(LEAST_GAP_S, own ? REST * (nowS - askedAtS) : 0);
    againAtS = whole && misfits.isEmpty() ? Double.POSITIVE_INFINITY : nowS + AGAIN_S;
    Map<String, Refusal> next = new TreeMap<>();
    Map<String, Misfit> widest = new HashMap<>();
    sources.clear();
    for (Misfit misfit : misfits) {
      var refusal = new Refusal(misfit.need(), Set.copyOf(misfit.objections().keySet()));
      sources.putAll(misfit.sources());
      for (String vm : misfit.sources().keySet()) {
        next.merge(vm, refusal, Refusal::and);
        widest.merge(
            vm,
            misfit,
            (one, other) -> other.objections().size() > one.objections().size() ? other : one);
      }
    }
    Map<String, Obstacle> without = new TreeMap<>();
    widest.forEach((vm, misfit) -> {
      if (next.get(vm) instanceof Refusal refusal
          && refusal.hosts().containsAll(destinations.apply(vm))) {
        without.put(vm, obstacle(vm, misfit));
      }
    });
    replace(next, without);
  }

  /** Forgets each VM that no longer runs on the host where it was asked about. */
  void keepOnly(BiPredicate<String, String> runsOn) {
    if (sources.entrySet().removeIf(each -> !runsOn.test(each.getKey(), each.getValue()))) {
      Map<String, Refusal> next = new TreeMap<>(refusals);
      Map<String, Obstacle> without = new TreeMap<>(homeless);
      next.keySet().retainAll(sources.keySet());
      without.keySet().retainAll(sources.keySet());
      replace(next, without);
    }
  }

  private void replace(Map<String, Refusal> next, Map<String, Obstacle> without) {
    Set<String> changed = new TreeSet<>(refusals.keySet());
    changed.addAll(next.keySet());
    changed.removeIf(vm ->
        Objects.equals(refusals.get(vm), next.get(vm))
            && Objects.equals(homeless.get(vm), without.get(vm)));
    refusals = next;
    homeless = without;
    changed.forEach(onChange);
  }

  private static Obstacle obstacle(String vm, Misfit misfit) {
    var first = misfit.objections().firstEntry();
    return new Obstacle(
        "no destination can take it: %s cannot, as %s; %s"
            .formatted(first.getKey(), first.getValue(), GuestCheck.REMEDY),
        Shell.command("waves move", vm));
  }
}
