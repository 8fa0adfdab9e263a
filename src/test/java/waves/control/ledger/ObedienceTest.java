package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Outcome;
import waves.control.proto.Reply;
import waves.site.Host;

/**
 * Holds each acknowledged command against what then moves, while files regroup, drop and restore
 * VMs and hosts in any state. It keeps its own account of what was asked, from the commands alone.
 */
class ObedienceTest {
  private static final int ENTRIES = 400;

  /** {@code -Dreplay.seeds=N} runs more. */
  @Test
  void onlyACommandChangesWhatWasAsked() {
    int commits =
        LongStream.range(0, Long.getLong("replay.seeds", 1_000))
            .mapToInt(seed -> new Account(seed).run())
            .sum();
    assertThat(commits).isGreaterThan(100);
  }

  private static final class Account {
    private final long seed;
    private final Ledger ledger = new Ledger();
    private final Set<String> excluded = new HashSet<>();
    private final Set<String> cancelled = new HashSet<>();

    /** By VM, the hall that it was asked to be in and has not reached. */
    private final Map<String, String> asked = new HashMap<>();

    private List<VmState> before = List.of();
    private boolean paused;
    private int commits;

    Account(long seed) {
      this.seed = seed;
    }

    int run() {
      var entries = new RandomEntries(seed, ledger);
      for (int i = 0; i < ENTRIES; i++) {
        step(entries.next());
      }
      return commits;
    }

    private void step(Entry entry) {
      before = ledger.hasInventory() ? List.copyOf(ledger.fleet().all()) : List.of();
      List<VmState> crossing =
          before.stream().filter(vm -> ledger.fleet().isCrossing(vm.group())).toList();
      List<String> split =
          before.stream().filter(vm -> ledger.isSeenSplit(vm.group())).map(VmState::name).toList();
      List<String> whole =
          before.stream()
              .filter(vm -> ledger.fleet().groups().of(vm.group()).split() == null)
              .map(VmState::name)
              .toList();
      List<String> halls = halls();
      boolean fresh = ledger.history().action(entry.getCommand().getId()) == null;
      Ledger.Applied applied = ledger.apply(entry);
      if (!halls.equals(halls())) {
        cancelled.clear();
        asked.clear();
      }
      if (fresh
          && applied.reply() instanceof Reply reply
          && reply.getResult() == Reply.Result.ACCEPTED) {
        note(entry.getCommand());
      }
      for (Attempt attempt : applied.attempts()) {
        if (entry.hasCommit() && attempt.getOutcome() == Outcome.COMMITTED) {
          commits++;
          String hall = ledger.fleet().host(attempt.getSource()).hall();
          check(
              !whole.contains(attempt.getVm())
                  || withMates(Stream.of(attempt.getVm()))
                      .noneMatch(mate -> mate.keepsPlace() && mate.host().hall().equals(hall)),
              attempt.getVm(),
              "left an absent member behind",
              entry);
          boolean goesOn = crossing.stream().anyMatch(vm -> vm.name().equals(attempt.getVm()));
          check(
              !excluded.contains(attempt.getVm()), attempt.getVm(), "moved while excluded", entry);
          check(
              goesOn || !cancelled.contains(attempt.getVm()),
              attempt.getVm(),
              "moved while cancelled",
              entry);
          check(
              goesOn || split.contains(attempt.getVm()) || !paused,
              attempt.getVm(),
              "moved during a pause",
              entry);
        }
      }
      for (String vm : excluded) {
        check(
            ledger.fleet().find(vm) instanceof VmState now && now.excluded(),
            vm,
            "lost its exclusion",
            entry);
      }
      before.forEach(vm -> checkRequest(vm, entry));
    }

    /** Files may take back a VM that only earlier files knew of. */
    private void checkRequest(VmState was, Entry entry) {
      String hall = asked.get(was.name());
      VmState vm = ledger.fleet().find(was.name());
      if (vm == null ? !was.seen() : vm.host().hall().equals(hall)) {
        asked.remove(was.name());
      } else if (hall != null) {
        check(vm != null && vm.goalHall().equals(hall), was.name(), "lost its request", entry);
      }
    }

    private void check(boolean holds, String vm, String otherwise, Entry entry) {
      assertThat(holds)
          .withFailMessage(() ->
              "seed %d: %s %s at %s, from %s"
                  .formatted(
                      seed,
                      vm,
                      otherwise,
                      TextFormat.printer().emittingSingleLine(true).printToString(entry),
                      before.stream()
                          .map(one ->
                              one.group()
                                  + " "
                                  + TextFormat.printer()
                                      .emittingSingleLine(true)
                                      .printToString(one.observed())
                                  + " "
                                  + one.standing()
                                  + " "
                                  + one.askedHall())
                          .toList()))
          .isTrue();
    }

    private List<String> halls() {
      return ledger.hasInventory()
          ? List.of(ledger.fleet().files().fromHall(), ledger.fleet().files().toHall())
          : List.of();
    }

    private void note(Command command) {
      switch (command.getBodyCase()) {
        case SET_PAUSED -> paused = command.getSetPaused();
        case EXCLUDE ->
            withMates(command.getExclude().getVmsList().stream())
                .map(VmState::name)
                .forEach(command.getExclude().getExcluded() ? excluded::add : excluded::remove);
        case MOVE ->
            ask(
                command.getMove().getVmsList().stream(),
                halls().get(command.getMove().getBack() ? 0 : 1));
        case EVACUATE -> evacuate(command.getEvacuate());
        case CANCEL -> cancel(command.getCancel());
        default -> {}
      }
    }

    private void evacuate(Evacuate request) {
      // Which moves back it calls off is the ledger's to say.
      asked
          .keySet()
          .removeIf(vm ->
              ledger.fleet().find(vm) instanceof VmState now
                  && !now.goalHall().equals(halls().getFirst())
                  && asked.get(vm) instanceof String hall
                  && hall.equals(halls().getFirst()));
      boolean wholeHall = request.getHostsCount() + request.getRacksCount() == 0;
      Fleet fleet = ledger.fleet();
      List<Host> hall = List.copyOf(fleet.racksToEmpty().values());
      List<String> emptied =
          hall.stream()
              .filter(host ->
                  wholeHall
                      || request.getHostsList().contains(host.name())
                      || request.getRacksList().contains(host.rack()))
              .map(Host::name)
              .toList();
      Stream<VmState> named =
          fleet.all().stream()
              .filter(vm ->
                  request.getBack()
                      ? vm.evacuation().hasHome()
                      : emptied.contains(vm.host().name()));
      ask(named.map(VmState::name), halls().getLast());
      // It is also the last word on the VMs that have left those hosts.
      for (VmState vm : request.getBack() ? List.<VmState>of() : fleet.all()) {
        if (!fleet.files().isBeingEmptied(vm.host().name())
            && withMates(Stream.of(vm.name()))
                .noneMatch(one ->
                    cancelled.contains(one.name())
                        && fleet.files().isBeingEmptied(one.host().name()))
            && (emptied.size() == hall.size()
                || emptied.contains(vm.home())
                || ledger.attempts().ofVm(vm.name()).stream()
                    .anyMatch(attempt ->
                        attempt.getOutcome() == Outcome.COMMITTED
                            && emptied.contains(attempt.getSource())))) {
          withMates(Stream.of(vm.name()))
              .filter(one -> !fleet.files().isBeingEmptied(one.host().name()))
              .forEach(one -> cancelled.remove(one.name()));
        }
      }
    }

    private void ask(Stream<String> names, String hall) {
      withMates(names)
          .forEach(vm -> {
            cancelled.remove(vm.name());
            asked.put(vm.name(), hall);
            if (vm.host().hall().equals(hall) || !halls().contains(vm.host().hall())) {
              asked.remove(vm.name());
            }
          });
    }

    private void cancel(Cancel request) {
      Stream<String> names =
          request.getEverything()
              ? ledger.fleet().all().stream().map(VmState::name)
              : Stream.concat(
                  request.getVmsList().stream(),
                  request.getGroupsList().stream()
                      .flatMap(group -> ledger.fleet().members(group).stream()));
      withMates(names)
          .forEach(vm -> {
            asked.remove(vm.name());
            if (before.stream()
                .anyMatch(was -> was.name().equals(vm.name()) && !was.goalHall().isEmpty())) {
              cancelled.add(vm.name());
            }
          });
    }

    private Stream<VmState> withMates(Stream<String> names) {
      Fleet fleet = ledger.fleet();
      return names
          .flatMap(name ->
              Stream.concat(Stream.of(name), fleet.members(fleet.get(name).group()).stream()))
          .map(fleet::get);
    }
  }
}
