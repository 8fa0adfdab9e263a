package waves.scheduler.view;

import static waves.site.Problems.quote;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.EventRecord;
import waves.report.Notice;
import waves.report.ReportFigures;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.Status;
import waves.scheduler.api.Trouble;
import waves.scheduler.api.Trouble.Kind;
import waves.scheduler.api.VmStatus;
import waves.site.Shell;
import waves.site.Times;

/** Finds what is wrong now, the worst first, and says for each trouble what to do about it. */
final class Troubles {
  private final StatusSnapshot.Facts facts;
  private final List<Trouble> found = new ArrayList<>();

  private Troubles(StatusSnapshot.Facts facts) {
    this.facts = facts;
  }

  /** The record of an earlier evacuation has none, since they would not be of the present. */
  static List<Trouble> of(
      StatusSnapshot.Facts facts,
      Status.State state,
      VmCounts tally,
      List<HostStatus> hosts,
      List<DrainStatus> drains) {
    if (facts.powerOff().closed()) {
      return List.of();
    }
    var troubles = new Troubles(facts);
    Status.Counts vms = tally.counts();
    troubles.runningTwice();
    troubles.stopped(tally.stopped());
    troubles.lost(vms.lost(), tally.lost);
    if (facts.settings().getPaused()) {
      troubles.paused(vms.due() - vms.moved(), drains);
    }
    if (!facts.rows().silent().isEmpty()) {
      troubles.silent(hosts);
    }
    // A forecast can be missing for a moment after a command, so wait for the stall's event.
    if (facts.outlook().isStalled()
        && !troubles.announced(EventRecord.Trouble.STALLED).isEmpty()
        && (state == Status.State.MOVING
            || drains.stream()
                .anyMatch(
                    drain -> drain.state() == DrainStatus.State.RUNNING && drain.left() > 0))) {
      troubles.stalled();
    }
    return List.copyOf(troubles.found);
  }

  private List<EventRecord> announced(EventRecord.Trouble trouble) {
    return facts.troubles().stream().filter(event -> event.getTrouble() == trouble).toList();
  }

  private void runningTwice() {
    List<EventRecord> told = announced(EventRecord.Trouble.RUNS_TWICE);
    if (told.isEmpty()) {
      return;
    }
    EventRecord first = told.getFirst();
    add(
        Kind.RUNS_TWICE,
        Lists.transform(told, EventRecord::getVm),
        ReportFigures.count(told.size()) + " running on two hosts",
        ("VM %s runs on host %s, and %s. Two copies can corrupt a disk that they share. Find out"
                + " which copy its users reach, and power off the other one on its host.")
            .formatted(quote(first.getVm()), quote(first.getHost()), first.getReason()),
        null);
  }

  private void stopped(List<VmStatus> stopped) {
    if (stopped.isEmpty()) {
      return;
    }
    VmRows rows = facts.rows();
    boolean unheard =
        stopped.stream()
            .anyMatch(vm ->
                rows.silent().contains(vm.host())
                    || (rows.flights().get(vm.vm()) instanceof OpenAttempt flight
                        && (flight.stalled() || flight.hindrance().orderUnanswered())));
    VmStatus first = stopped.getFirst();
    add(
        Kind.STOPPED,
        Lists.transform(stopped, VmStatus::vm),
        ReportFigures.count(stopped.size())
            + " not running"
            + (unheard ? ", as far as is known" : ""),
        "A move has stopped VM %s for longer than its downtime limit. %s"
            .formatted(quote(first.vm()), first.reason()),
        first.fix());
  }

  private void lost(int count, List<VmState> first) {
    if (count == 0) {
      return;
    }
    List<String> names = Lists.transform(first, VmState::name);
    found.add(
        new Trouble(
            Kind.LOST,
            count,
            ReportFigures.count(count) + " lost",
            ("%s ended with a host or around a move, and %s nowhere: %s. %s`waves why VM` says"
                    + " where each can be started. If one is meant to be gone, confirm that with"
                    + " `waves resolve --gone VM`.")
                .formatted(
                    ReportFigures.count(count),
                    count == 1 ? "runs" : "run",
                    quoted(names, count),
                    first.stream().anyMatch(RestartAdvice::hasLocalDisks)
                        ? "A VM with local disks must not be started on another host. "
                        : ""),
            Shell.command("waves why", names.getFirst()),
            List.copyOf(names)));
  }

  private void paused(int vmsLeft, List<DrainStatus> drains) {
    List<String> held = new ArrayList<>();
    if (vmsLeft > 0) {
      held.add("the evacuation has %s left".formatted(ReportFigures.count(vmsLeft)));
    }
    for (DrainStatus drain : drains) {
      if (drain.state() == DrainStatus.State.PAUSED) {
        held.add(
            "%s %s has %s left"
                .formatted(drain.noun(), quote(drain.name()), ReportFigures.count(drain.left())));
      }
    }
    String since =
        announced(EventRecord.Trouble.PAUSED).stream()
            .map(event ->
                " were %s %s ago"
                    .formatted(
                        event.getReason(),
                        Times.words(
                            Math.max(0, facts.rows().epochMs() - event.getEpochMs()) / 1e3)))
            .findAny()
            .orElse(" are paused");
    String waiting = held.isEmpty() ? "Nothing is waiting" : "Meanwhile " + Notice.names(held);
    found.add(
        new Trouble(
            Kind.PAUSED,
            1,
            "Paused",
            "All moves%s. %s.".formatted(since, waiting),
            "waves resume",
            List.of()));
  }

  /** A new leader's hosts are silent only once they have had the time to answer it. */
  private void silent(List<HostStatus> hosts) {
    List<HostStatus> silent =
        hosts.stream().filter(host -> !host.connected() && host.overdue()).toList();
    if (silent.isEmpty()) {
      return;
    }
    List<String> names = Lists.transform(silent, HostStatus::host);
    int vms = silent.stream().mapToInt(HostStatus::vms).sum();
    add(
        Kind.SILENT_HOST,
        names,
        "%,d host%s silent".formatted(names.size(), names.size() == 1 ? "" : "s"),
        ("No agent answers on %s%s. Start the agent. If the host is dead, make sure that its power"
                + " is off, and only then run `waves resolve --host-off HOST`. To start its guests"
                + " elsewhere, list them with `waves vms --host HOST`, and take each one's XML from"
                + " `waves definition VM`.")
            .formatted(
                quoted(names, names.size()),
                vms == 0 ? "" : ", so %s there may be down".formatted(ReportFigures.count(vms))),
        null);
  }

  private void stalled() {
    String cause = Reason.sentence(facts.outlook().warnings().getLast());
    found.add(new Trouble(Kind.STALLED, 1, "Stalled", cause, null, List.of()));
  }

  private static String quoted(List<String> names, int count) {
    return Notice.names(Lists.transform(names, name -> quote(name)), count);
  }

  private void add(
      Kind kind, List<String> subjects, String headline, String text, @Nullable String fix) {
    List<String> first = subjects.stream().limit(Status.MOST_LISTED).toList();
    found.add(new Trouble(kind, subjects.size(), headline, text, fix, first));
  }
}
