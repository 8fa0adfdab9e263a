package waves.cli.status;

import static waves.site.Times.words;
import static waves.site.Units.GBPS;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import waves.cli.common.When;
import waves.cli.text.VmText;
import waves.report.Notice;
import waves.scheduler.api.Status;
import waves.scheduler.api.Trouble;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.VmStatus;
import waves.site.Units;

/** The evacuation in words, with what needs a person first. */
public final class StatusText {
  private static final int MOST_SHOWN = 5;
  private static final int MOST_NAMES = 8;
  private static final double STALE_COUNTERS_S = 5;

  private StatusText() {}

  static void print(Status status, PrintWriter out) {
    status.verdict().troubles().forEach(trouble -> printTrouble(trouble, status, out));
    if (status.verdict().troubles().isEmpty()) {
      printStopped(status, out); // An earlier scheduler names no troubles.
    }
    out.println(work(status));
    if (status.state() == Status.State.NO_INVENTORY) {
      return;
    }
    if (status.state() == Status.State.PAUSED
        && status.waiting().isEmpty()
        && status.verdict().troubles().stream()
            .noneMatch(one -> one.kind() == Trouble.Kind.PAUSED)) {
      out.println(
          "  To go on, run: waves resume, or after a pause of the evacuation alone, waves drain"
              + " --resume evacuation");
    }
    if (status.verdict().drain() == null || status.verdict().outcome() == Verdict.Outcome.OPEN) {
      printProgress(status, out);
    }
    for (Verdict.Caveat caveat : status.verdict().caveats()) {
      if (!caveat.details().isEmpty()) {
        out.printf("  %-9s %s%n", caveat.doubt() ? "DOUBT" : "WARNING", detailed(caveat));
      }
    }
    status.warnings().forEach(warning -> out.println("  WARNING   " + warning));
    printLinks(status.links(), out);
    printVms(status, out);
    if (status.disks().vms() + status.disks().setAsideCount() > 0
        || status.disks().indexes() != null) {
      out.printf("%nDisks%n");
      DisksCommand.describe(status.disks(), MOST_SHOWN, out);
      out.println("  For more, run: waves disks");
    }
    if (!status.drains().isEmpty()) {
      out.printf("%nDrains (%,d)%n", status.drains().size());
      status.drains().stream()
          .limit(MOST_SHOWN)
          .forEach(drain -> out.println("  " + DrainsCommand.line(drain)));
      out.println("  For more, run: waves drains");
    }
    out.println();
    printHosts(status, out);
  }

  /** A caveat with the names behind it. */
  public static String detailed(Verdict.Caveat caveat) {
    return "%s: %s%s"
        .formatted(
            caveat.words(),
            names(caveat.details()),
            caveat.kind() == Verdict.Kind.SCHEDULERS
                ? ". " + Verdict.Caveat.SCHEDULERS_ADVICE
                : "");
  }

  private static void printTrouble(Trouble trouble, Status status, PrintWriter out) {
    if (trouble.kind() == Trouble.Kind.STOPPED) {
      printStopped(status, out);
    } else {
      out.printf(
          "%s%n  %s%s%n%n",
          trouble.headline().toUpperCase(Locale.ROOT), trouble.text(), fix(trouble.fix()));
    }
  }

  private static void printStopped(Status status, PrintWriter out) {
    List<VmStatus> stopped = status.stopped();
    if (!stopped.isEmpty()) {
      section(out, "STOPPED GUESTS", stopped, stopped.size(), StatusText::stuck, "stopped");
      out.println();
    }
  }

  /** All that matters most, in one line. */
  static String headline(Status status) {
    Verdict verdict = status.verdict();
    return (verdict.troubles().isEmpty() ? "" : verdict.troubleWords() + ". ") + work(status);
  }

  private static String work(Status status) {
    Status.Counts vms = status.vms();
    String moved = vms.words();
    Verdict verdict = status.verdict();
    String caveats = verdict.caveatWords();
    if (status.drainWords() instanceof String drain) {
      return "%s%s: %s".formatted(verdict.work(), caveats, drain);
    }
    String judged = "%s: %s%s.".formatted(verdict.work(), moved, caveats);
    String state =
        verdict.outcome() != Verdict.Outcome.OPEN
            ? judged
            : switch (status.state()) {
              case NO_INVENTORY ->
                  "No inventory yet. Run: waves survey SITE, or waves evacuate SITE";
              case IDLE ->
                  status.drains().isEmpty()
                      ? "%s: no VM is due to move%s. To begin, run: %s"
                          .formatted(
                              verdict.work(),
                              caveats,
                              status.fromHall().isEmpty()
                                  ? "waves drain --host HOST"
                                  : "waves evacuate SITE")
                      : "%s, with no evacuation%s.".formatted(verdict.work(), caveats);
              case SCHEDULED -> "Scheduled: %s%s.".formatted(moved, caveats);
              case PAUSED -> "PAUSED: %s%s.".formatted(moved, caveats);
              case MOVING ->
                  "Moving: %s%s%s%s."
                      .formatted(
                          moved,
                          some(vms.blocked(), "blocked"),
                          some(vms.unheard(), "held up by SILENT agents"),
                          caveats);
              case BLOCKED -> "BLOCKED: %s, and the rest cannot move%s.".formatted(moved, caveats);
              case DONE, UNRECOGNIZED -> judged;
            };
    Long deadline = status.deadlineEpochMs();
    if (!status.late() || deadline == null) {
      return state;
    }
    return (deadline < status.epochMs() ? "DEADLINE MISSED. " : "DEADLINE AT RISK. ") + state;
  }

  private static String some(int vms, String what) {
    return vms > 0 ? ", %,d %s".formatted(vms, what) : "";
  }

  public static String names(List<String> names) {
    return names(names, names.size());
  }

  public static String names(List<String> names, int count) {
    String shown = String.join(", ", names.subList(0, Math.min(names.size(), MOST_NAMES)));
    return count > MOST_NAMES ? "%s and %,d more".formatted(shown, count - MOST_NAMES) : shown;
  }

  private static void printProgress(Status status, PrintWriter out) {
    long now = status.epochMs();
    Long start = status.startEpochMs();
    if (start != null && start > now) {
      out.printf("  starts    %s, in %s%n", When.words(start, now), words((start - now) / 1e3));
    }
    if (status.vms().due() > 0) {
      out.println("  finish    " + finish(status));
    }
    if (status.bytesLeft() > 0) {
      String wave =
          status.wave() > 0
              ? "; %d of %d waves begun".formatted(status.wave(), status.waves())
              : "";
      out.printf("  left      %s of memory%s%n", Units.size(status.bytesLeft()), wave);
      out.println("  chatter   " + status.chatter().words());
    }
    if (status.memoryBytesPerS() > 0) {
      double leased =
          status.links().stream().mapToDouble(Status.LinkStatus::migrationBytesPerS).sum();
      out.printf(
          "  copying   %.1f Gbps of memory, as %.1f on the links%n",
          status.memoryBytesPerS() / GBPS, leased / GBPS);
    }
    if (status.vms().staying() > 0) {
      out.printf(
          "  staying   %,d in %s, not due to leave it%n",
          status.vms().staying(), status.fromHall());
    }
    if (status.vms().returning() > 0) {
      out.printf("  returning %,d to %s%n", status.vms().returning(), status.fromHall());
    }
  }

  private static String finish(Status status) {
    long now = status.epochMs();
    Long finish = status.earliestFinishEpochMs();
    Long deadline = status.deadlineEpochMs();
    if (finish == null) {
      return (status.vms().unheard() > 0 ? "not until the silent agents answer" : "no forecast")
          + (deadline == null ? "" : "; the deadline is " + When.words(deadline, now));
    }
    String text =
        When.words(finish, now) + (finish > now ? ", in " + words((finish - now) / 1e3) : "");
    if (status.vms().blocked() > 0) {
      text += " for those that can move";
    }
    if (status.finishEpochMs() == null) {
      text = "not until the silent agents answer; if they do now, " + text;
    }
    if (deadline == null) {
      return text;
    }
    return "%s; %s %s the deadline of %s"
        .formatted(
            text,
            words(Math.abs(deadline - finish) / 1e3),
            finish > deadline ? "AFTER" : "before",
            When.words(deadline, now));
  }

  public static void printLinks(List<Status.LinkStatus> links, PrintWriter out) {
    if (links.isEmpty()) {
      return;
    }
    int width = links.stream().mapToInt(link -> link.link().length()).reduce(10, Math::max);
    out.printf(
        "%n%-" + width + "s  carried  leased  budget    room  tenants  chatter%n", "link, Gbps");
    for (Status.LinkStatus link : links) {
      Double ageS = link.countersAgeS();
      String note = "";
      if (ageS == null) {
        note = "  no counters";
      } else if (ageS > STALE_COUNTERS_S) {
        note = "  counters " + words(ageS) + " old";
      } else if (link.capacityBytesPerS() == 0) {
        note = "  DOWN";
      }
      out.printf(
          "%-" + width + "s %8.1f %7.1f %7.1f %7.1f %8.1f %8.1f%s%n",
          link.link(),
          link.carriedBytesPerS() / GBPS,
          link.migrationBytesPerS() / GBPS,
          link.budgetBytesPerS() / GBPS,
          link.roomBytesPerS() / GBPS,
          link.tenantBytesPerS() / GBPS,
          link.chatterBytesPerS() / GBPS,
          note);
    }
  }

  private static void printVms(Status status, PrintWriter out) {
    Status.Counts vms = status.vms();
    section(out, "\nUNKNOWN", status.unknown(), vms.unknown(), StatusText::stuck, "unknown");
    section(out, "\nGONE", status.gone(), vms.gone(), StatusText::stuck, "gone");
    section(out, "\nBlocked", status.blocked(), vms.blocked(), StatusText::stuck, "blocked");
    if (status.failedProgramCount() > 0) {
      out.printf(
          "%nRESUME PROGRAM FAILED (%,d), though the guests run%n", status.failedProgramCount());
      status.failedPrograms().stream()
          .limit(MOST_SHOWN)
          .forEach(failed ->
              out.printf("  %s on %s: %s%n", failed.vm(), failed.host(), failed.reason()));
      out.println("    " + Status.FailedProgram.ADVICE);
    }
    if (vms.coldMoves() > 0) {
      out.printf(
          "%nTo move cold (%,d): %s%n    For each one's reason, run: waves status --cold%n",
          vms.coldMoves(),
          names(status.coldMoves().stream().map(VmStatus::vm).toList(), vms.coldMoves()));
    }
    section(
        out,
        "\nSplit groups",
        status.splits(),
        status.splits().size(),
        StatusText::split,
        "moving");
    section(
        out,
        "\nMoving",
        status.moving(),
        vms.moving() - status.stopped().size(),
        StatusText::moving,
        "moving");
    if (vms.waiting() > 0) {
      out.printf("%nWaiting (%,d)%n", vms.waiting());
      for (Status.Waiting some : status.waiting().stream().limit(MOST_SHOWN).toList()) {
        String who =
            some.example() + (some.vms() > 1 ? " and %,d more".formatted(some.vms() - 1) : "");
        out.printf("  %s: %s%s%n", who, some.reason(), fix(some.fix()));
      }
      if (status.waiting().size() > MOST_SHOWN) {
        out.println("  and others: waves status --list waiting");
      }
    }
  }

  private static void printHosts(Status status, PrintWriter out) {
    Status.Hosts hosts = status.hosts();
    String silent =
        hosts.silentCount() > 0 ? "; SILENT: " + names(hosts.silent(), hosts.silentCount()) : "";
    out.printf("Agents: %,d of %,d connected%s%n", hosts.connected(), hosts.total(), silent);
    for (Status.Guests guests : hosts.silentGuests().stream().limit(MOST_NAMES).toList()) {
      out.printf(
          "  On %s, so not known to run: %s%n", guests.host(), names(guests.names(), guests.vms()));
    }
    if (!hosts.slow().isEmpty()) {
      out.println(
          "Slow, and leased only what they carry: "
              + names(hosts.slow().stream().map(Status.SlowHost::words).toList()));
    }
    for (Status.FailingHost host : hosts.failing().stream().limit(MOST_SHOWN).toList()) {
      String state = host.retrying() ? "on trial" : "avoided";
      out.println("FAILING, and " + state + ": " + host.reason() + fix(host.fix()));
    }
    if (hosts.failing().size() > MOST_SHOWN) {
      out.println(
          "All that fail: "
              + names(hosts.failing().stream().map(Status.FailingHost::host).toList()));
    }
    if (!hosts.unlisted().isEmpty()) {
      out.println("NOT IN THE INVENTORY, so in no rack: " + names(hosts.unlisted()));
      out.println("    Add them to hosts.csv, and run: waves survey SITE");
      out.println("    Or, for one that is powered off: waves resolve --host-off HOST");
    }
    for (Status.Stray stray : hosts.strays().stream().limit(MOST_SHOWN).toList()) {
      out.printf("STRAY, and will not be moved: %s%n", stray.words());
    }
    if (hosts.strays().size() > MOST_SHOWN) {
      out.println("    For the other strays, run: waves racks");
    }
    if (!hosts.cordoned().isEmpty()) {
      out.println("Cordoned: " + names(hosts.cordoned()));
    }
    if (!hosts.off().isEmpty()) {
      out.println("Declared off: " + names(hosts.off()));
    }
    Status.Racks racks = status.racks();
    if (!status.fromHall().isEmpty()) {
      out.printf(
          "Racks safe to power off: %,d of %,d in %s%s%n",
          racks.safe().size(),
          racks.total(),
          status.fromHall(),
          racks.safe().isEmpty() ? "" : ": " + names(racks.safe()));
    }
    if (!status.schedulersInHall().isEmpty()) {
      out.println("    Schedulers in that hall: " + names(status.schedulersInHall()));
    }
    if (!racks.safeOnWord().isEmpty()) {
      out.println(
          "    Only on your word that a host is off, which no listing bears out: "
              + names(racks.safeOnWord()));
    }
    if (racks.shutOffCount() > 0) {
      out.println(
          "Shut off, and so left behind: " + Notice.names(racks.shutOff(), racks.shutOffCount()));
      out.println(
          "    A rack is safe only once you have moved them, or left them there with `waves leave"
              + " VM`.");
    }
    if (!racks.unknown().isEmpty()) {
      out.println(
          "Racks UNKNOWN, for a silent host, an unknown VM or an untraced disk: "
              + names(racks.unknown()));
    }
    if (!racks.reserved().isEmpty()) {
      out.printf(
          "Racks empty but NOT SAFE, as %s: %s%n    To free a rack now, cancel any such move, or"
              + " cordon its hosts.%n",
          names(racks.reservedFor()), names(racks.reserved()));
    }
    out.printf(
        "As of %s, from %s.%n",
        When.words(status.epochMs(), System.currentTimeMillis()), status.leader());
  }

  private static String stuck(VmStatus vm) {
    return VmText.line(vm) + fix(vm.fix());
  }

  private static String split(Status.Split split) {
    return "%s: for %s of the %s allowed%s"
        .formatted(
            split.group(),
            words(split.forS()),
            words(split.limitS()),
            split.retreating() ? ", moving back" : "");
  }

  private static String moving(VmStatus vm) {
    VmStatus.Copy copy = vm.copy();
    return vm.vm()
        + ": "
        + (copy == null || copy.bytesPerS() == 0 ? vm.reason() + fix(vm.fix()) : VmText.copy(copy));
  }

  private static String fix(@Nullable String command) {
    return command == null ? "" : "\n    Run: " + command;
  }

  private static <T> void section(
      PrintWriter out,
      String title,
      List<T> items,
      int count,
      Function<T, String> line,
      String state) {
    if (items.isEmpty()) {
      return;
    }
    out.printf("%s (%,d)%n", title, count);
    items.stream().limit(MOST_SHOWN).forEach(item -> out.println("  " + line.apply(item)));
    if (count > MOST_SHOWN) {
      out.printf("  and %,d more: waves status --list %s%n", count - MOST_SHOWN, state);
    }
  }
}
