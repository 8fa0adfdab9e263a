package waves.control.ledger;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import waves.control.ledger.rows.DrainPauses;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.Cost;
import waves.control.proto.DrainPause;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.FailedCheck;
import waves.control.proto.ObservedVm.Check;
import waves.control.proto.Request;
import waves.site.Shell;

/** The guests that were unwell after a move. Too many of them pause the drain that moved them. */
public final class FailedChecks {
  /** Stands for the evacuation among the ids of drains. */
  static final long EVACUATION = 0;

  private static final int MOST_REASON_CHARS = 400;
  private static final String TOO_MANY = "too many guests failed their check after moving; ";

  private FailedChecks() {}

  /** How many more failures would pause a drain that this attempt serves. */
  public static long untilPause(Ledger ledger, Attempt attempt) {
    int most = drainsOf(attempt).stream().mapToInt(id -> of(ledger, id).size()).max().orElse(0);
    return ledger.fleet().site().limits().maxFailedChecks() + 1L - most;
  }

  /** By VM, what is wrong and what the operator can do. */
  public static Map<String, String> inWords(Ledger ledger) {
    Map<String, String> words = new TreeMap<>();
    for (VmState vm : ledger.fleet().unwell()) {
      words.put(
          vm.name(),
          "%s failed its check on %s: %s. `%s` moves it back, and `waves resume` accepts it as it is."
              .formatted(
                  vm.name(),
                  vm.host().name(),
                  vm.observed().getFailedCheck().getReason(),
                  moveBack(ledger, List.of(vm))));
    }
    return words;
  }

  /** What a survey says of the VMs that their agents have no address to probe at, if any. */
  static String unaddressed(Ledger ledger) {
    List<String> vms = new ArrayList<>();
    for (AgentState agent : ledger.agents()) {
      if (agent.getChecksGuests()) {
        ledger.fleet().residents(agent.getHost()).stream()
            .filter(vm -> ledger.fleet().get(vm).vm().ips().isEmpty())
            .forEach(vms::add);
      }
    }
    return vms.isEmpty()
        ? ""
        : "`--verify ping` and `tcp` cannot check VMs with no `ips` in vms.csv: %,d, such as %s, unless their hosts' ARP tables have them"
            .formatted(vms.size(), Collections.min(vms));
  }

  /** Takes the word of a landed attempt's source. */
  static void note(Ledger ledger, Attempt attempt, Cost word, long epochMs) {
    Fleet fleet = ledger.fleet();
    String failure = word.getCheckFailure();
    if (!fleet.residents(attempt.getDestination()).contains(attempt.getVm())) {
      return;
    } else if (failure.isEmpty()) {
      Check result =
          word.getCheckPassed()
              ? Check.PASSED
              : attempt.hasCheck() || word.getUnchecked() ? Check.UNCHECKED : Check.NO_CHECK;
      fleet.observe(attempt.getVm(), row -> row.clearFailedCheck().setCheck(result));
      // Only --verify bounds the guests that go unchecked.
      if (attempt.hasCheck() || result == Check.PASSED) {
        new Vlans(fleet, fleet.host(attempt.getDestination()).hall())
            .checked(fleet.get(attempt.getVm()));
      }
      return;
    }
    String reason = Ascii.truncate(failure, MOST_REASON_CHARS, "...");
    var check = FailedCheck.newBuilder().setReason(reason).addAllDrains(drainsOf(attempt));
    fleet.observe(attempt.getVm(), row -> row.setFailedCheck(check).clearCheck());
    new EventEntries(ledger, epochMs).ofVm(Kind.CHECK_FAILED, attempt.getVm(), reason);
    for (long drain : check.getDrainsList()) {
      if (hasLostTooMany(ledger, drain)) {
        List<VmState> failed = of(ledger, drain);
        String why = TOO_MANY + "`%s` moves them back".formatted(moveBack(ledger, failed));
        pause(
            ledger,
            drain,
            why.length() <= MOST_REASON_CHARS
                ? why
                : TOO_MANY + "`waves status` has each one's way back",
            epochMs);
      }
    }
  }

  /** The operator resumes the drain in spite of its failures. */
  static void accept(Ledger ledger, long drain) {
    forget(ledger, of(ledger, drain));
  }

  static void acceptAll(Ledger ledger) {
    forget(ledger, ledger.fleet().unwell());
    for (String vm : ledger.fleet().unchecked()) {
      ledger.fleet().observe(vm, row -> row.setCheck(Check.ACCEPTED));
    }
  }

  private static void forget(Ledger ledger, List<VmState> vms) {
    for (VmState vm : vms) {
      ledger.fleet().observe(vm.name(), row -> row.clearFailedCheck());
    }
  }

  private static void pause(Ledger ledger, long id, String why, long epochMs) {
    if (id == EVACUATION) {
      new DrainCommands(ledger, epochMs).pauseEvacuation(why);
    }
    ledger.fleet().hostDrains().open().stream()
        .filter(drain -> drain.getId() == id)
        .forEach(drain ->
            new DrainCommands(ledger, epochMs)
                .pause(drain, DrainPauses.by(DrainPause.Owner.FAILED_CHECKS, why)));
  }

  private static List<Long> drainsOf(Attempt attempt) {
    List<Long> drains = new ArrayList<>(attempt.getDrainsList());
    if (!attempt.getDrainsOnly()) {
      drains.add(EVACUATION);
    }
    return drains;
  }

  private static List<VmState> of(Ledger ledger, long drain) {
    return ledger.fleet().unwell().stream()
        .filter(vm -> vm.observed().getFailedCheck().getDrainsList().contains(drain))
        .toList();
  }

  /** A host that a drain has out takes no guest, so the command first has it given back. */
  private static String moveBack(Ledger ledger, List<VmState> vms) {
    Set<String> steps = new LinkedHashSet<>();
    List<VmState> back = new ArrayList<>(vms);
    for (VmState vm : vms) {
      String left =
          vm.observed().getFailedCheck().getDrainsList().contains(EVACUATION)
              ? vm.leftHost()
              : vm.observed().getDrainedFrom().getHost();
      if (left.equals(vm.host().name())
          && Iterables.getLast(Journeys.latest(vm).getViaList(), null) instanceof String stopover) {
        // It failed on its own host, to which a drain had put it back.
        steps.add(Shell.command(Shell.option("waves move --to", stopover), vm.name()));
        back.remove(vm);
        continue;
      }
      for (Request drain : ledger.fleet().hostDrains().havingOut(left)) {
        String name = drain.getName();
        steps.add(
            hasLostTooMany(ledger, drain.getId())
                ? Shell.option("waves drain --end", name)
                : Shell.option(Shell.option("waves drain --skip", left) + " --name", name));
        if (drain.getPutBack()) {
          back.remove(vm);
          if (hasLostTooMany(ledger, drain.getId())) {
            steps.add(Shell.option("waves drain --resume", name));
          }
        }
      }
    }
    if (back.isEmpty()) {
      return String.join(" && ", steps);
    }
    boolean dashed = back.stream().anyMatch(vm -> vm.name().startsWith("-"));
    steps.add(
        back.stream()
            .map(vm -> Shell.word(vm.name()))
            .collect(
                Collectors.joining(
                    " ", dashed ? "waves move --back -- " : "waves move --back ", "")));
    return String.join(" && ", steps);
  }

  private static boolean hasLostTooMany(Ledger ledger, long drain) {
    return of(ledger, drain).size() > ledger.fleet().site().limits().maxFailedChecks();
  }
}
