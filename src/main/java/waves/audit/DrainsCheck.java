package waves.audit;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import waves.audit.GuestHistory.Pause;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.DrainShown;
import waves.audit.evidence.Event.DrainsRead;
import waves.audit.evidence.Event.Request;
import waves.site.Vm;

/** What the promises mean for a drain's hosts. Its guests are judged as the evacuation's are. */
record DrainsCheck(RunEvidence night, DrainHistory drain, Findings findings) {
  /** A stopped VM keeps its place for two minutes, and agents list their guests every 20 s. */
  private static final double CALLED_EMPTY_WITHIN_S = 150;

  /** Runs one of the checks on every drain of the run. */
  static Findings onEach(RunEvidence run, Findings findings, Consumer<DrainsCheck> check) {
    if (!run.drains.isEmpty() && run.drainsReads.isEmpty()) {
      findings.doubt("no client read the drains");
    }
    run.drains.forEach(drain -> check.accept(new DrainsCheck(run, drain, findings)));
    return findings;
  }

  /** It keeps each host until it is told to give it back, and has no more out than it may. */
  void durable() {
    for (DrainsRead read : night.drainsReads) {
      DrainShown shown = drain.in(read);
      List<String> out = shown == null ? List.of() : DrainHistory.out(shown);
      Set<String> held = new HashSet<>(out);
      held.addAll(shown == null ? List.of() : shown.waiting());
      List<String> sure =
          drain.hosts.stream()
              .filter(host -> drain.surelyHolds(host, read.sentS(), read.atS()))
              .toList();
      List<String> lost =
          sure.stream()
              .filter(host -> !held.contains(host) && !night.steering.wasLeftOut(host))
              .toList();
      if (!lost.isEmpty()) {
        findings.lack(
            "at %.3f s drain %s had lost %s", night.since(read.sentS()), drain.name, lost);
        return;
      } else if (!sure.isEmpty() && out.size() > drain.atOnce) {
        tooManyOut(read.sentS(), out);
        return;
      }
    }
    if (drain.certain && drain.atOnce < drain.hosts.size()) {
      countHostsOut();
    }
  }

  /** A host is out from the first switchover that nothing else can have asked for. */
  private void countHostsOut() {
    Map<String, Double> outS = new TreeMap<>();
    for (GuestHistory guest : night.guests()) {
      for (Pause move : guest.pauses) {
        if (move.moved()
            && drain.surelyHolds(move.from(), move.stopS(), move.resumeS())
            && isItsAlone(guest, move)) {
          outS.merge(move.from(), move.resumeS(), Math::min);
        }
      }
    }
    for (double atS : new TreeSet<>(outS.values())) {
      List<String> out =
          outS.entrySet().stream()
              .filter(host -> host.getValue() <= atS && atS < drain.perhapsBackS(host.getKey()))
              .map(Map.Entry::getKey)
              .toList();
      if (out.size() > drain.atOnce) {
        tooManyOut(atS, out);
        return;
      }
    }
  }

  /** A guest that crosses may be going with its group, or with an evacuation. */
  private boolean isItsAlone(GuestHistory guest, Pause move) {
    double fromS = move.stopS();
    double toS = move.resumeS();
    Vm vm = guest.vm();
    return !new Drains(night).mayUndo(guest, move.to(), fromS, toS)
        && !new Drains(night).mayTarget(guest, move.to(), fromS, toS)
        && new Drains(night)
            .mayAsk(guest, move.from(), move.to(), fromS, toS)
            .toList()
            .equals(List.of(drain))
        && (night.hall(move.from()).equals(night.hall(move.to()))
            || (night.groups.of(vm.name(), fromS, toS).isEmpty()
                && night.evacuations.stream()
                    .allMatch(one ->
                        one.steering.wanted(vm).most(fromS, toS)
                                    + one.steering.wantedBack(vm).most(fromS, toS)
                                == 0
                            || one.behind(move.from()) == one.behind(move.to()))));
  }

  private void tooManyOut(double atS, List<String> out) {
    findings.lack(
        "at %.3f s drain %s had %s out, and may have %d",
        night.since(atS), drain.name, out, drain.atOnce);
  }

  /** It takes the next host when it may, and calls one empty that has long been so. */
  void progress() {
    DrainsRead last = night.drainsReads.isEmpty() ? null : night.drainsReads.getLast();
    if (last == null || !(drain.in(last) instanceof DrainShown shown)) {
      return;
    }
    if (shown.waiting().stream().anyMatch(host -> drain.surelyHolds(host, last.sentS(), last.atS()))
        && DrainHistory.out(shown).size() < drain.atOnce
        && !(drain.putsBack && hasGuestsAway())
        && drain.paused().most(last.sentS(), last.atS()) == 0
        && night.steering.paused().most(last.sentS(), last.atS()) == 0) {
      findings.lack("drain %s may take out one of %s, and does not", drain.name, shown.waiting());
    }
    double sinceS = last.sentS() - CALLED_EMPTY_WITHIN_S;
    for (String host : shown.emptying().keySet()) {
      if (drain.surelyHasOut(host, sinceS, last.atS())
          && !night.faults.any(sinceS, last.atS())
          && isPlainlyEmpty(host, sinceS)) {
        findings.lack(
            "drain %s does not call %s empty, which has long held nothing: %s",
            drain.name, host, shown.emptying().get(host));
      }
    }
  }

  /** A drain that puts its guests back may wait for one that has yet to return. */
  private boolean hasGuestsAway() {
    return night.guests().stream()
        .anyMatch(guest ->
            guest.pauses.stream()
                .anyMatch(move ->
                    move.moved()
                        && drain.mayHold(move.from(), move.stopS(), move.resumeS())
                        && !guest.host().equals(move.from())));
  }

  /** Whether files may list it though it does not run, and the operator has not said so since. */
  private boolean mayBeUnknown(GuestHistory guest) {
    boolean listed = guest.runs.isEmpty();
    for (Request request : night.requests) {
      listed &= request.action() != Action.GONE || !request.names().contains(guest.vm().name());
    }
    return listed;
  }

  /** A store may serve from it, and a split group may turn back to it. */
  private boolean isPlainlyEmpty(String host, double sinceS) {
    return night.site.stores().isEmpty()
        && night.guests().stream()
            .noneMatch(guest -> guest.host().equals(host) && mayBeUnknown(guest))
        && night.guests().stream()
            .noneMatch(guest ->
                guest.stays.stream()
                    .anyMatch(stay ->
                        stay.host.equals(host)
                            && (stay.toS > sinceS
                                || SplitPeriods.perhapsKnown(night, guest, sinceS, night.endS)
                                    .findAny()
                                    .isPresent())));
  }
}
