package waves.scheduler.view;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.planner.work.Obstacle;
import waves.report.Notice;
import waves.report.Report.Tone;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Night;
import waves.scheduler.api.Status;
import waves.scheduler.api.Trouble;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.VmStatus;
import waves.site.Shell;
import waves.site.Times;

/** What in a status needs a person, the most urgent first. */
final class StatusNotices {
  private final List<Notice> notices = new ArrayList<>();

  private StatusNotices() {}

  /** Each VM once, as a drain has it if that is to move it, and else as the evacuation has it. */
  static Collection<VmStatus> atWork(Night night) {
    return Stream.concat(night.vms().stream(), night.drained().stream())
        .collect(
            toMap(
                VmStatus::vm,
                vm -> vm,
                (own, drained) ->
                    !own.state().underWay() && drained.state().underWay() ? drained : own,
                LinkedHashMap::new))
        .values();
  }

  static List<Notice> of(Night night) {
    Status status = night.status();
    List<VmStatus> vms = night.vms();
    Collection<VmStatus> all = atWork(night);
    var attention = new StatusNotices();
    status.verdict().troubles().forEach(attention::trouble);
    attention.guests(status);
    status.warnings().forEach(text -> attention.warn("held up", "", text, null));
    attention.programs(status);
    status.drains().forEach(drain -> attention.notices.addAll(of(drain)));
    attention.seeds(status.disks());
    attention.coldMoves(all);
    attention.vms(
        all.stream().filter(vm -> vm.coldMove() == null).toList(), VmStatus.State.BLOCKED);
    attention.vms(vms, VmStatus.State.UNKNOWN);
    attention.vms(status.gone(), VmStatus.State.GONE);
    attention.leftBehind(status, night.intoHall() ? List.of() : vms);
    attention.caveat(status, Verdict.Kind.UNCHECKED_VMS, "unchecked");
    attention.caveat(status, Verdict.Kind.BROKEN_SPREADS, "too near");
    attention.racks(status);
    attention.hosts(status.hosts());
    attention.queues(status);
    attention.notices.sort(Comparator.comparing(Notice::tone).reversed());
    return attention.notices;
  }

  /**
   * Why a drain is held up or has left work undone, and why its hosts are not empty though no VM is
   * left to move.
   */
  static List<Notice> of(DrainStatus drain) {
    List<Notice> notices = new ArrayList<>();
    if (drain.needsAttention() || drain.reason() != null) {
      notices.add(
          Notice.warning(
              "drain",
              drain.name(),
              Reason.sentence(
                  "It is "
                      + drain.stateWords()
                      + (drain.reason() == null ? "" : ": " + drain.reason()))));
    }
    notices.addAll(
        Notice.about(
            "not empty",
            drain.hosts().stream()
                .filter(host -> drain.left() == 0 && host.stage() == DrainStatus.Stage.EMPTYING)
                .flatMap(host ->
                    Stream.ofNullable(host.reason())
                        .map(why -> new Notice.Case(host.host(), why, null)))));
    return notices;
  }

  /** Stopped guests and stalls have notices of their own, one for each guest or cause. */
  private void trouble(Trouble trouble) {
    Trouble.Kind kind = trouble.kind();
    if (kind != Trouble.Kind.STOPPED && kind != Trouble.Kind.STALLED) {
      String label = kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      notices.add(new Notice(kind.tone(), label, "", trouble.text(), trouble.fix()));
    }
  }

  private void seeds(DiskStatus disks) {
    if (disks.blocked() > 0) {
      warn(
          "seeds",
          "",
          "The disks of %,d of %,d VMs cannot be seeded as things are."
              .formatted(disks.blocked(), disks.vms()),
          "waves disks");
    }
    if (disks.indexes() instanceof DiskStatus.Indexes indexes) {
      notices.addAll(
          Notice.about(
              "no index",
              indexes.failures().stream()
                  .map(
                      index -> new Notice.Case(index.vm(), Reason.sentence(index.words()), null))));
    }
  }

  private void guests(Status status) {
    for (VmStatus vm : status.stopped()) {
      String label = vm.state() == VmStatus.State.IN_DOUBT ? "in doubt" : "stopped";
      notices.add(new Notice(Tone.ALARM, label, vm.vm(), vm.reason(), vm.fix()));
    }
    for (Status.Split split : status.splits()) {
      String text =
          "In both halls for %s, of at most %s.%s"
              .formatted(
                  Times.words(split.forS()),
                  Times.words(split.limitS()),
                  split.retreating() ? " It is moving back." : "");
      Tone tone = split.forS() > split.limitS() ? Tone.ALARM : Tone.WARNING;
      notices.add(new Notice(tone, "split", split.group(), text, null));
    }
  }

  private void vms(List<VmStatus> vms, VmStatus.State state) {
    notices.addAll(
        Notice.about(
            state.name().toLowerCase(Locale.ROOT),
            vms.stream()
                .filter(vm -> vm.state() == state)
                .map(vm -> new Notice.Case(vm.vm(), vm.reason(), vm.fix()))));
  }

  /** The VMs that will keep the hall from emptying, with the command for the first of each kind. */
  private void leftBehind(Status status, List<VmStatus> vms) {
    Map<String, List<VmStatus>> byKind = new LinkedHashMap<>();
    for (VmStatus vm : vms) {
      boolean stays =
          switch (vm.state()) {
            case EXCLUDED, CANCELLED, MOVED -> true;
            case STAYING -> status.state() != Status.State.IDLE;
            default -> false;
          };
      if (stays && vm.hall().equals(status.fromHall())) {
        byKind
            .computeIfAbsent(
                EvacuationReport.stateWord(vm, status.fromHall()), _ -> new ArrayList<>())
            .add(vm);
      }
    }
    byKind.forEach((kind, some) ->
        warn(
            kind,
            Notice.names(some.stream().map(VmStatus::vm).toList()),
            "Not due to leave, so %s will not be empty.".formatted(status.fromHall()),
            some.getFirst().fix()));
  }

  private void programs(Status status) {
    for (Status.FailedProgram failed : status.failedPrograms()) {
      warn(
          "resume program",
          failed.vm(),
          "On %s, %s. %s".formatted(failed.host(), failed.reason(), Status.FailedProgram.ADVICE),
          null);
    }
  }

  private void coldMoves(Collection<VmStatus> vms) {
    List<Notice.Case> cases = new ArrayList<>();
    for (VmStatus vm : vms) {
      if (vm.coldMove() instanceof VmStatus.ColdMove cold) {
        Reason reason = Reason.of(new Obstacle(cold.reason(), cold.fix()));
        cases.add(new Notice.Case(vm.vm(), reason.text(), reason.fix()));
      }
    }
    notices.addAll(Notice.about("cold move", cases.stream()));
  }

  private void caveat(Status status, Verdict.Kind kind, String label) {
    for (Verdict.Caveat caveat : status.verdict().caveats()) {
      if (caveat.kind() == kind) {
        warn(label, "", Notice.names(caveat.details()) + ".", null);
      }
    }
  }

  private void racks(Status status) {
    Status.Racks racks = status.racks();
    caveat(status, Verdict.Kind.UNSAFE_RACKS, "not safe");
    schedulers(status);
    if (!racks.safeOnWord().isEmpty()) {
      String text =
          "A host there was declared off, which no listing bears out. Check its power first.";
      notices.add(
          new Notice(Tone.PLAIN, "on your word", Notice.names(racks.safeOnWord()), text, null));
    }
    if (racks.shutOffCount() > 0) {
      String text =
          "They stay where they are, and cannot be started once their racks are off. `waves racks`"
              + " says why. A rack is safe only once they are gone, or you have left them there"
              + " with `waves leave VM` or `evacuate --leave-shut-off`.";
      notices.add(
          new Notice(
              Tone.PLAIN,
              "shut off",
              Notice.names(racks.shutOff(), racks.shutOffCount()),
              text,
              null));
    }
    if (!racks.reserved().isEmpty()) {
      String text =
          "Empty, but not safe to power off: %s. To free a rack now, cancel any such move, or cordon its hosts."
              .formatted(Notice.names(racks.reservedFor()));
      warn("reserved", Notice.names(racks.reserved()), text, null);
    }
  }

  private void schedulers(Status status) {
    for (Verdict.Caveat caveat : status.verdict().caveats()) {
      if (caveat.kind() == Verdict.Kind.SCHEDULERS) {
        warn("schedulers", Notice.names(caveat.details()), Verdict.Caveat.SCHEDULERS_ADVICE, null);
        return;
      }
    }
    if (!status.schedulersInHall().isEmpty()) {
      String text = "Powering off its rack leaves the other schedulers with less to spare.";
      notices.add(
          new Notice(
              Tone.PLAIN, "schedulers", Notice.names(status.schedulersInHall()), text, null));
    }
  }

  private void queues(Status status) {
    for (Status.Waiting some : status.waiting()) {
      if (!some.routine()) {
        warn(
            "waiting",
            Notice.names(List.of(some.example()), some.vms()),
            some.reason(),
            some.fix());
      }
    }
    if (status.state() == Status.State.NO_INVENTORY) {
      warn("no inventory", "", "The cluster has not been told of any hall.", "waves survey SITE");
    }
  }

  private void hosts(Status.Hosts hosts) {
    for (Status.Guests guests : hosts.silentGuests()) {
      String text = "On %s, which does not answer, so not known to run.".formatted(guests.host());
      warn("may be down", Notice.names(guests.names(), guests.vms()), text, null);
    }
    for (Status.FailingHost host : hosts.failing()) {
      warn("failing", host.host(), Reason.sentence(host.reason()), host.fix());
    }
    if (!hosts.slow().isEmpty()) {
      String names = Notice.names(hosts.slow().stream().map(Status.SlowHost::words).toList());
      warn(
          "slow",
          names,
          "They are leased only what they carry. Look at their processors and ports.",
          null);
    }
    if (!hosts.unlisted().isEmpty()) {
      String text =
          "No rack counts these hosts, and they may hold guests. Add them to hosts.csv, or say that"
              + " they are off.";
      warn("not in the inventory", Notice.names(hosts.unlisted()), text, "waves survey SITE");
    }
    for (Status.Stray stray : hosts.strays()) {
      String text = "On %s, and will not be moved: %s.".formatted(stray.host(), stray.reason());
      warn("stray", stray.guest(), text, null);
    }
    if (!hosts.cordoned().isEmpty()) {
      String fix = Shell.command("waves cordon --undo", hosts.cordoned().getFirst());
      notices.add(
          new Notice(
              Tone.PLAIN,
              "cordoned",
              Notice.names(hosts.cordoned()),
              "No VM is placed on these hosts.",
              fix));
    }
  }

  private void warn(String label, String subject, String text, @Nullable String fix) {
    notices.add(new Notice(Tone.WARNING, label, subject, text, fix));
  }
}
