package waves.scheduler.view;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.PowerOff;
import waves.report.BurnDown;
import waves.report.LinkUse;
import waves.report.Notice;
import waves.report.Rack;
import waves.report.Rack.RackState;
import waves.report.Report;
import waves.report.Report.Copying;
import waves.report.Report.Happening;
import waves.report.Report.Heading;
import waves.report.Report.Remainder;
import waves.report.Report.Source;
import waves.report.Report.Tone;
import waves.report.ReportFigures;
import waves.report.VmRow;
import waves.report.Wave;
import waves.scheduler.api.Action;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.Night;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.Status;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.VmStatus;
import waves.site.Times;
import waves.site.Units;

/** The report of a real evacuation, finished or not. */
public final class EvacuationReport {
  private static final int MOST_ACTIONS = 500;

  private final Night night;
  private final Status status;
  private final long zeroEpochMs;
  private final boolean underWay;

  private EvacuationReport(Night night, long zeroEpochMs) {
    this.night = night;
    status = night.status();
    underWay = status.vms().moved() < status.vms().due();
    this.zeroEpochMs = zeroEpochMs;
  }

  /**
   * The start, or the first move if that came sooner. Trial moves before the request do not count.
   */
  private static long zeroEpochMs(Night night) {
    Status status = night.status();
    Long askedMs = status.acknowledgedEpochMs();
    long startMs =
        Math.max(
            requireNonNullElse(askedMs, status.epochMs()),
            requireNonNullElse(status.startEpochMs(), 0L));
    for (VmStatus vm : night.vms()) {
      Long startedMs = vm.startedEpochMs();
      if (startedMs != null && (askedMs == null || startedMs >= askedMs)) {
        startMs = Math.min(startMs, startedMs);
      }
    }
    return startMs;
  }

  public static Report of(Night night) {
    return new EvacuationReport(night, zeroEpochMs(night)).report();
  }

  /** The report of one drain of hosts, from a record that has only its VMs. */
  static Report ofDrain(DrainStatus drain, List<RackStatus> racks, Night own) {
    return new EvacuationReport(own, drain.askedEpochMs()).reportOf(drain, racks);
  }

  private Report reportOf(DrainStatus drain, List<RackStatus> racks) {
    List<VmRow> vms = night.drained().stream().map(vm -> row(vm, "", false)).toList();
    Report.Drain line = line(drain);
    Count count = count(List.of(drain));
    var heading =
        new Heading(
            Source.CLUSTER,
            "drain " + drain.name(),
            targets(List.of(drain)),
            line.tone(),
            Reason.sentence(line.state()),
            status.epochMs(),
            zeroEpochMs,
            drain.left() > 0 ? since(status.epochMs()) : null,
            null,
            drain.reason() != null && drain.left() == 0 ? null : line.finishS(),
            null,
            line.deadlineS(),
            count.due(),
            count.moved(),
            drain.blocked(),
            VmRow.blockedBytes(vms),
            status.leader(),
            null);
    return new Report(
        heading,
        costs(vms),
        List.of(),
        StatusNotices.of(drain),
        drain.hall() == null ? List.of() : BurnDown.of(vms),
        drain.hall() == null || night.usage().isEmpty() ? List.of() : links(),
        racks(racks, vms),
        drain.hall() == null
            ? List.of()
            : Wave.asRun(vms, since(requireNonNullElse(drain.endEpochMs(), status.epochMs()))),
        copies(night.drained()),
        log(),
        vms,
        List.of(line),
        seeds(night.drained()));
  }

  private record Count(int moved, int due) {}

  /** Drains count moves. Where a rolling one moves a VM more than once, the rows count instead. */
  private Count count(List<DrainStatus> drains) {
    int moved = drains.stream().mapToInt(DrainStatus::moved).sum();
    int due = moved + drains.stream().mapToInt(DrainStatus::left).sum();
    List<VmStatus> rows = night.drained();
    if ((rows.size() < due || rows.stream().anyMatch(vm -> vm.moves() > 1))
        && drains.stream().anyMatch(one -> one.atOnce() > 0)) {
      long through = rows.stream().filter(vm -> vm.moves() > 0).count();
      return new Count((int) through, rows.size());
    }
    return new Count(
        moved, due + drains.stream().mapToInt(one -> one.givenUp() + one.lost()).sum());
  }

  private static String targets(List<DrainStatus> drains) {
    return drains.stream()
        .flatMap(one -> one.toHalls().isEmpty() ? Stream.of("other hosts") : one.toHalls().stream())
        .distinct()
        .collect(Collectors.joining(", "));
  }

  private Report.Drain line(DrainStatus drain) {
    Tone calm =
        drain.late() || (drain.reason() != null && drain.state() != DrainStatus.State.SCHEDULED)
            ? Tone.WARNING
            : drain.state() == DrainStatus.State.DONE ? Tone.GOOD : Tone.PLAIN;
    return new Report.Drain(
        drain.name(),
        drain.stateWords(),
        drain.needsAttention() ? Tone.WARNING : calm,
        drain.moved(),
        drain.left() + drain.givenUp() + drain.lost(),
        sinceOrNull(finishEpochMs(drain)),
        sinceOrNull(drain.deadlineEpochMs()),
        drain.hostWords() + (drain.reason() == null ? "" : ". " + drain.reason()));
  }

  /** A drain with no VM left may still have been given up, or wait for a host to be empty. */
  private static @Nullable Long finishEpochMs(DrainStatus drain) {
    if (drain.left() > 0) {
      return drain.forecastEpochMs();
    }
    boolean over =
        drain.state() == DrainStatus.State.DONE || drain.state() == DrainStatus.State.ENDED;
    if (!over) {
      return null;
    }
    return drain.reason() == null && !drain.late()
        ? drain.lastSwitchoverEpochMs()
        : drain.endEpochMs();
  }

  /** Those of these VMs, with what needs attention first. */
  private static List<Report.Seed> seeds(List<VmStatus> vms) {
    return vms.stream()
        .map(VmStatus::disks)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(DiskStatus.SeedStatus::state))
        .map(seed ->
            new Report.Seed(
                seed.vm(),
                seed.state().name().toLowerCase(Locale.ROOT),
                switch (seed.state()) {
                  case BLOCKED -> Tone.WARNING;
                  case SEEDED, MOVED -> Tone.GOOD;
                  case COPYING, CLEARING, WAITING -> Tone.PLAIN;
                },
                requireNonNullElse(seed.destination(), "")
                    + (seed.store() == null ? "" : ", on " + seed.store()),
                seed.bytes(),
                seed.leftBytes(),
                seed.bytesPerS(),
                requireNonNullElse(seed.reason(), "")))
        .toList();
  }

  private List<Happening> log() {
    List<Action> actions = night.actions();
    return actions.stream()
        .skip(Math.max(0, actions.size() - MOST_ACTIONS))
        .map(this::logged)
        .toList();
  }

  private Report report() {
    Set<String> ofDrains = night.drained().stream().map(VmStatus::vm).collect(Collectors.toSet());
    List<VmStatus> own = night.vms().stream().filter(this::takesPart).toList();
    List<VmRow> ownRows = own.stream().map(vm -> row(vm, status.fromHall(), true)).toList();
    Map<String, VmStatus> shown = new LinkedHashMap<>();
    List<VmRow> rows = new ArrayList<>();
    for (int i = 0; i < own.size(); i++) {
      VmStatus vm = own.get(i);
      if (isOfNight(vm) || !ofDrains.contains(vm.vm())) {
        shown.put(vm.vm(), vm);
        rows.add(ownRows.get(i));
      }
    }
    for (VmStatus vm : night.drained()) {
      if (shown.putIfAbsent(vm.vm(), vm) == null) {
        rows.add(row(vm, "", true));
      }
    }
    List<VmStatus> all = List.copyOf(shown.values());
    List<RackStatus> drainedRacks =
        DrainedRacks.ofAllBut(status.fromHall(), status.drains(), night.hosts());
    long endMs = requireNonNullElse(status.finishEpochMs(), status.epochMs());
    return new Report(
        showsDrains() ? headingOfDrains(rows) : heading(ownRows),
        figures(showsDrains() ? rows : ownRows),
        List.of(),
        StatusNotices.of(night),
        burnDown(),
        links(),
        Stream.concat(
                racks(
                    RackStatus.ofHall(status.fromHall(), night.hosts()),
                    showsDrains() ? rows : ownRows)
                    .stream(),
                racks(drainedRacks, rows).stream())
            .toList(),
        Wave.asRun(ownRows, since(endMs)),
        copies(StatusNotices.atWork(night)),
        log(),
        rows,
        Stream.concat(status.drains().stream(), night.endedDrains().reversed().stream())
            .map(this::line)
            .toList(),
        seeds(all));
  }

  /** Whether the evacuation has more to say of the VM than where it is. */
  private static boolean isOfNight(VmStatus vm) {
    return vm.dueIn() != null
        || vm.attempts() > 0
        || vm.state() == VmStatus.State.GONE
        || vm.state() == VmStatus.State.UNKNOWN;
  }

  /** With no evacuation, the heading counts the drains' VMs. */
  private boolean showsDrains() {
    return status.vms().due() == 0
        && status.acknowledgedEpochMs() == null
        && !(isPreparing() ? status.drains() : night.currentDrains()).isEmpty();
  }

  private boolean isPreparing() {
    return status.disks().preparingSinceEpochMs() != null;
  }

  private Heading headingOfDrains(List<VmRow> vms) {
    List<DrainStatus> drains = night.currentDrains();
    Verdict verdict = status.verdict();
    String names =
        (drains.size() > 1 ? "drains " : "drain ")
            + Notice.names(Lists.transform(drains, DrainStatus::name));
    boolean undone = drains.stream().anyMatch(one -> one.left() == 0 && one.reason() != null);
    List<Long> finishes =
        drains.stream().map(EvacuationReport::finishEpochMs).filter(Objects::nonNull).toList();
    Report.Drain last = line(drains.getLast());
    boolean ended = status.drains().isEmpty();
    Count count = count(drains);
    String work =
        verdict.work()
            + verdict.caveatWords()
            + "; "
            + names
            + (drains.size() == 1 ? ": " + last.state() : "");
    boolean troubled = !verdict.troubles().isEmpty();
    return new Heading(
        Source.CLUSTER,
        status.fromHall().isEmpty() ? names : status.fromHall(),
        status.fromHall().isEmpty() ? targets(drains) : status.toHall(),
        ended ? Comparators.max(verdict.tone(), last.tone()) : verdict.tone(),
        troubled ? verdict.troubleWords() : work,
        status.epochMs(),
        zeroEpochMs,
        drains.stream().anyMatch(one -> one.left() > 0) ? since(status.epochMs()) : null,
        null,
        undone || finishes.size() < drains.size() ? null : since(Collections.max(finishes)),
        null,
        drains.size() == 1 ? last.deadlineS() : null,
        count.due(),
        count.moved(),
        drains.stream().mapToInt(DrainStatus::blocked).sum(),
        VmRow.blockedBytes(vms),
        status.leader(),
        troubled ? work + "." : null);
  }

  private static List<Report.Figure> costs(List<VmRow> vms) {
    return ReportFigures.costs(
        vms,
        vms.stream()
            .map(VmRow::wireBytes)
            .filter(Objects::nonNull)
            .mapToDouble(Long::doubleValue)
            .sum());
  }

  private List<Report.Figure> figures(List<VmRow> vms) {
    List<Report.Figure> figures = new ArrayList<>(costs(vms));
    double leased =
        status.links().stream().mapToDouble(Status.LinkStatus::migrationBytesPerS).sum();
    double carried = status.links().stream().mapToDouble(Status.LinkStatus::carriedBytesPerS).sum();
    if (leased > 0) {
      figures.add(
          new Report.Figure(
              "Carried of leased",
              "%.1f of %.1f Gbps".formatted(carried / Units.GBPS, leased / Units.GBPS)));
    }
    if (status.disks().indexes() instanceof DiskStatus.Indexes indexes) {
      figures.add(new Report.Figure("Indexes", indexes.words()));
    }
    if (status.disks().vms() > 0) {
      figures.add(new Report.Figure("Disks", status.disks().words()));
    }
    if (status.disks().forecastEpochMs() instanceof Long seededMs) {
      String label = status.disks().blocked() > 0 ? "The rest seeded in" : "Seeded in";
      figures.add(new Report.Figure(label, Times.words((seededMs - status.epochMs()) / 1e3)));
    }
    if (underWay) {
      figures.add(new Report.Figure("Chatter now", status.chatter().words()));
    }
    return figures;
  }

  private Heading heading(List<VmRow> vms) {
    Verdict verdict = status.verdict();
    String work = verdict.work() + verdict.caveatWords();
    boolean troubled = !verdict.troubles().isEmpty();
    String detail =
        status.drainWords() instanceof String drain
            ? "%s: %s The figures below are the evacuation's.".formatted(work, drain)
            : troubled ? work + "." : null;
    return new Heading(
        Source.CLUSTER,
        night.intoHall() ? status.toHall() : status.fromHall(),
        night.intoHall() ? status.fromHall() : status.toHall(),
        verdict.tone(),
        troubled ? verdict.troubleWords() : work,
        status.epochMs(),
        zeroEpochMs,
        underWay ? since(status.epochMs()) : null,
        status.startEpochMs() instanceof Long startMs && startMs > status.epochMs()
            ? since(startMs)
            : null,
        sinceOrNull(status.finishEpochMs()),
        sinceOrNull(status.earliestFinishEpochMs()),
        sinceOrNull(status.deadlineEpochMs()),
        status.vms().due(),
        status.vms().moved(),
        status.vms().blocked(),
        VmRow.blockedBytes(vms),
        status.leader(),
        detail);
  }

  /** All but the VMs that were outside the hall throughout. */
  private boolean takesPart(VmStatus vm) {
    return vm.state() == VmStatus.State.GONE
        || vm.state() == VmStatus.State.UNKNOWN
        || vm.hall().equals(status.fromHall())
        || vm.dueIn() != null
        || vm.attempts() > 0;
  }

  /** A VM's state as the page and the CSV write it. */
  static String stateWord(VmStatus vm, String fromHall) {
    boolean back = vm.state() == VmStatus.State.MOVED && vm.hall().equals(fromHall);
    return back ? "returned" : vm.state().name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /**
   * {@code fromHall} is empty for a drain's row. {@code live} if it may say where the VM now is.
   */
  private VmRow row(VmStatus vm, String fromHall, boolean live) {
    VmStatus.Copy copy = vm.copy();
    boolean moved =
        vm.switchedEpochMs() != null || (!fromHall.isEmpty() && !vm.host().equals(vm.home()));
    String last = moved ? requireNonNullElse(vm.switchedTo(), vm.host()) : vm.home();
    boolean arrived = VmRows.ARRIVED.text().equals(vm.reason());
    return new VmRow(
        vm.vm(),
        stateWord(vm, fromHall),
        vm.app(),
        vm.group(),
        vm.memoryBytes(),
        vm.home(),
        copy != null ? copy.destination() : moved ? last : null,
        sinceOrNull(vm.startedEpochMs()),
        sinceOrNull(vm.switchedEpochMs()),
        vm.attempts(),
        Math.round(vm.sentBytes()),
        vm.wireBytes() > 0 ? Math.round(vm.wireBytes()) : null,
        vm.pauseS() instanceof Double pauseS && pauseS > 0 ? pauseS : null,
        vm.throttleS(),
        arrived ? "" : vm.reason() + (vm.fix() == null ? "" : " Run: " + vm.fix()),
        vm.hall().equals(fromHall) && !vm.host().equals(vm.home()) ? vm.host() : null,
        live && !vm.host().equals(last) ? vm.host() : null,
        unmeasured(vm),
        vm.moves(),
        vm.movedBytes(),
        String.join(", ", vm.via()));
  }

  private static String unmeasured(VmStatus vm) {
    List<String> gaps = new ArrayList<>();
    if (vm.pauseS() == null) {
      long leastMs = Math.round(1e3 * vm.leastPauseS());
      gaps.add(
          "a pause was not timed"
              + (leastMs > 0 ? ", so its longest was at least " + leastMs + " ms" : ""));
    }
    if (vm.undercounted()) {
      gaps.add("bytes and throttle are lower bounds");
    }
    return String.join("; ", gaps);
  }

  private List<Remainder> burnDown() {
    List<Remainder> points = new ArrayList<>();
    for (Night.Point point : night.usage()) {
      if (point.epochMs() >= zeroEpochMs) {
        points.add(
            new Remainder(since(point.epochMs()), point.vmsLeft(), Math.round(point.bytesLeft())));
      }
    }
    if (underWay) {
      // As in the logged points, a VM counts until its commit, though status waits for it to run.
      List<VmStatus> left =
          night.vms().stream()
              .filter(vm ->
                  vm.dueIn() != null
                      ? !vm.hall().equals(vm.dueIn())
                      : vm.state() == VmStatus.State.CANCELLED
                          && vm.hall().equals(status.fromHall()))
              .toList();
      long bytes = left.stream().mapToLong(VmStatus::memoryBytes).sum();
      points.add(new Remainder(Math.max(0, since(status.epochMs())), left.size(), bytes));
    }
    return BurnDown.thinned(points);
  }

  private List<LinkUse> links() {
    double endS = night.usage().isEmpty() ? 0 : since(night.usage().getLast().epochMs());
    Map<String, LinkUse.Builder> uses = new HashMap<>();
    for (Night.Point point : night.usage()) {
      for (Night.Load load : point.links()) {
        uses.computeIfAbsent(load.link(), _ -> new LinkUse.Builder(endS))
            .add(
                since(point.epochMs()),
                load.migrationBytesPerS(),
                load.chatterBytesPerS(),
                load.tenantBytesPerS(),
                load.budgetBytesPerS());
      }
    }
    return status.links().stream()
        .map(link ->
            uses.getOrDefault(link.link(), new LinkUse.Builder(endS))
                .build(link.link(), link.capacityBytesPerS()))
        .toList();
  }

  private List<Rack> racks(List<RackStatus> racks, List<VmRow> vms) {
    Map<String, List<VmRow>> byHome = Rack.byHome(vms);
    return racks.stream().map(rack -> rack(rack, byHome)).toList();
  }

  private Rack rack(RackStatus rack, Map<String, List<VmRow>> byHome) {
    List<HostStatus> hosts = rack.hosts();
    RackState state =
        switch (rack.state()) {
          case EMPTY, OFF -> RackState.SAFE;
          case UNKNOWN -> night.closed() ? RackState.EMPTY : RackState.UNKNOWN;
          case RESERVED -> RackState.RESERVED;
          case OCCUPIED -> RackState.OCCUPIED;
        };
    return Rack.of(
        hosts.getFirst().hall(),
        rack.rack(),
        state,
        hosts.stream().map(HostStatus::host).toList(),
        byHome,
        hosts.stream()
            .mapToInt(host -> Math.max(host.vms(), requireNonNullElse(host.guests(), 0)))
            .sum(),
        hosts.stream().filter(HostStatus::overdue).map(HostStatus::host).toList(),
        rack.hostsTakenOnWord().isEmpty()
            ? rack.reasons()
            : List.of(PowerOff.onWord(rack.hostsTakenOnWord())));
  }

  private static List<Copying> copies(Collection<VmStatus> vms) {
    List<Copying> copies = new ArrayList<>();
    for (VmStatus vm : vms) {
      VmStatus.Copy copy = vm.copy();
      if (copy != null && copy.round() > 0) {
        copies.add(
            new Copying(
                vm.vm(),
                copy.destination(),
                copy.round(),
                copy.remainingBytes(),
                copy.bytesPerS(),
                copy.throttle()));
      }
    }
    return copies.stream()
        .sorted(Comparator.comparingDouble(Copying::bytesPerS).reversed())
        .limit(Status.MOST_LISTED)
        .toList();
  }

  private Happening logged(Action action) {
    return new Happening(since(action.epochMs()), action.user(), action.words(), false);
  }

  private double since(long epochMs) {
    return (epochMs - zeroEpochMs) / 1000.0;
  }

  private @Nullable Double sinceOrNull(@Nullable Long epochMs) {
    return epochMs == null ? null : since(epochMs);
  }
}
