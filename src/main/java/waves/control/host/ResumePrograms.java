package waves.control.host;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import waves.control.proto.Outcome;
import waves.control.proto.ProgramResult;
import waves.control.proto.Step;

/**
 * Decides when the operator's program runs for a guest that has arrived, and keeps the results for
 * the listing. The log remembers which runs are owed, so this incarnation's end loses none.
 */
final class ResumePrograms {
  private static final int MOST_AT_ONCE = 4;

  /**
   * Starting a program takes processor time, so it waits this long for other guests here to resume.
   */
  private static final double YIELD_S = 1;

  private final HostEffects effects;
  private final Set<String> waiting = new LinkedHashSet<>();
  private final Set<String> running = new HashSet<>();
  private final Map<String, ProgramResult> results = new TreeMap<>();
  private double yieldsUntilS = Side.NEVER;

  ResumePrograms(HostEffects effects) {
    this.effects = effects;
  }

  void owe(String vm) {
    if (effects.hasResumeProgram()) {
      results.remove(vm);
      waiting.add(vm);
    }
  }

  /** A run for an earlier arrival says nothing of one that is owed now. */
  void ended(String vm, String failure) {
    running.remove(vm);
    if (!waiting.contains(vm)) {
      results.put(vm, ProgramResult.newBuilder().setVm(vm).setFailure(failure).build());
    }
  }

  void forget(String vm) {
    waiting.remove(vm);
    results.remove(vm);
  }

  List<ProgramResult> results() {
    return List.copyOf(results.values());
  }

  private static boolean awaitsResume(Side side) {
    return side.holdsStoppedGuest()
        || (side instanceof Destination
            && side.outcome == Outcome.COMMITTED
            && side.busy()
            && side.step != Step.IN_DOUBT);
  }

  /** Starts what may start, and returns when to try again. */
  double advance(Sides sides, double nowS) {
    if (waiting.isEmpty() || sides.all().stream().noneMatch(ResumePrograms::awaitsResume)) {
      yieldsUntilS = Side.NEVER;
    } else {
      yieldsUntilS = Math.min(yieldsUntilS, nowS + YIELD_S);
      if (nowS < yieldsUntilS) {
        return yieldsUntilS;
      }
    }
    for (var next = waiting.iterator(); next.hasNext() && running.size() < MOST_AT_ONCE; ) {
      String vm = next.next();
      if (running.add(vm)) {
        next.remove();
        effects.runResumeProgram(vm);
      }
    }
    return Side.NEVER;
  }
}
