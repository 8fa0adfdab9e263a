package waves.world;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import waves.site.CsvTable;
import waves.site.Host;
import waves.site.Problems;
import waves.site.Row;
import waves.site.Site;
import waves.world.Fault.Action;
import waves.world.Fault.Kind;
import waves.world.Fault.Step;
import waves.world.Fault.Target;

/** Reads and writes {@code faults.csv}. */
final class FaultFile {
  private static final CsvTable TABLE =
      new CsvTable(List.of("at_s", "action", "target"), List.of("for_s", "step", "amount"));

  private final Site site;
  private final Problems problems;

  FaultFile(Site site, Problems problems) {
    this.site = site;
    this.problems = problems;
  }

  static void write(List<Fault> faults, Path file) throws IOException {
    TABLE.write(
        file,
        faults,
        fault ->
            List.of(
                fault.atS(),
                Fault.word(fault.action()),
                fault.target().toString(),
                fault.forS(),
                fault.step() == null ? "" : Fault.word(fault.step()),
                fault.amount() == 0 ? "" : fault.amount()));
  }

  List<Fault> read(Path file) throws IOException {
    List<Fault> faults = new ArrayList<>();
    TABLE.read(file, problems, row -> fault(row).ifPresent(faults::add));
    return faults;
  }

  private Optional<Fault> fault(Row row) {
    double atS = row.number("at_s");
    double forS = row.number("for_s", 0);
    double amount = row.number("amount", 0);
    if (atS < 0 || forS < 0) {
      problems.add(row.place(), "at_s and for_s must not be negative");
    }
    Optional<Action> action = word(row, "action", row.text("action"), Action.values());
    Optional<Target> target = target(row);
    Optional<Step> step =
        row.text("step").isEmpty()
            ? Optional.empty()
            : word(row, "step", row.text("step"), Step.values());
    if (action.isEmpty() || target.isEmpty()) {
      return Optional.empty();
    }
    var fault = new Fault(atS, action.get(), target.get(), forS, step.orElse(null), amount);
    objection(fault).ifPresent(text -> problems.add(row.place(), text));
    return Optional.of(fault);
  }

  private static Optional<String> objection(Fault fault) {
    Action action = fault.action();
    if ((action == Action.CUT_HALLS) != (fault.target().kind() == Kind.HALLS)) {
      return Optional.of("the action cut-halls and the target halls go together");
    }
    if ((action == Action.KILL_HYPERVISOR || action == Action.KILL_LIBVIRT)
        && fault.target().kind().isScheduler()) {
      return Optional.of("a scheduler has no hypervisor");
    }
    if (action == Action.SLOW && fault.target().kind().isScheduler()) {
      return Optional.of("slow is for hosts, and a scheduler sends no memory");
    }
    if (action == Action.SLOW && !(fault.amount() > 0 && fault.amount() < 1)) {
      return Optional.of(
          "slow needs an amount above 0 and below 1: the share of its speed that is left");
    }
    if ((action == Action.CLOCK_JUMP || action == Action.CLOCK_DRIFT) && fault.amount() == 0) {
      return Optional.of(Fault.word(action) + " needs an amount");
    }
    return Optional.empty();
  }

  private Optional<Target> target(Row row) {
    String[] parts = row.text("target").split(":", 2);
    String name = parts.length > 1 ? parts[1].strip() : "";
    Optional<Kind> found = word(row, "target", parts[0], Kind.values());
    found.ifPresent(kind -> {
      if (kind.isNamed() == name.isEmpty()) {
        problems.add(
            row.place(),
            "the target "
                + Fault.word(kind)
                + (kind.isNamed() ? " needs a name after a colon" : " takes no name"));
      } else if (kind == Kind.SCHEDULER && !name.matches("\\d{1,3}")) {
        problems.add(row.place(), "schedulers are numbered from 0, as in scheduler:0");
      } else if (kind == Kind.AGENT) {
        requireKnown(row, "host", name, Host::name);
      } else if (kind == Kind.RACK) {
        requireKnown(row, "rack", name, Host::rack);
      }
    });
    return found.map(kind -> new Target(kind, name));
  }

  private void requireKnown(Row row, String what, String name, Function<Host, String> property) {
    List<String> known = site.hosts().stream().map(property).toList();
    if (!known.contains(name)) {
      problems.unknown(row.place(), what, name, known);
    }
  }

  private <E extends Enum<E>> Optional<E> word(Row row, String what, String text, E[] values) {
    Optional<E> found =
        Arrays.stream(values)
            .filter(value -> value.name().equalsIgnoreCase(CsvTable.key(text)))
            .findFirst();
    if (found.isEmpty()) {
      List<String> words = Arrays.stream(values).map(Fault::word).toList();
      problems.add(
          row.place(),
          what + " " + Problems.quote(text) + " is none of " + String.join(", ", words));
    }
    return found;
  }
}
