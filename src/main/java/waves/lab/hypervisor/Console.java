package waves.lab.hypervisor;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import waves.agent.hypervisor.Guest;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceWriter;
import waves.site.Power;
import waves.world.GuestLoad;
import waves.world.Steps;

/** The lab's control of a stand-in: lines of URL-encoded words, each way. */
record Console(StandIn standIn, Consumer<List<String>> tellLab) {
  /** Carries out one line, or tells the lab why not. */
  void obey(String line) {
    try {
      obey(ConsoleLine.words(line));
    } catch (IOException | IllegalArgumentException e) {
      tellLab.accept(List.of("refused", line + ": " + e.getMessage()));
    }
  }

  private void obey(List<String> words) throws IOException {
    String first = words.size() > 1 ? words.get(1) : "";
    switch (words.getFirst() + "/" + (words.size() - 1)) {
      case "zero/1" -> standIn.workloads.beginNight(amount(first) / 1e3);
      case "trap/1" -> standIn.traps.arm(Traps.Step.valueOf(first.toUpperCase(Locale.ROOT)));
      case "go/1" -> standIn.traps.release(first);
      case "crash/2" -> {
        standIn.machine(words.get(2)).crash(first);
        standIn.traps.release(first);
      }
      case "die/2" ->
          standIn.machine(first).die(amount(words.get(2))).forEach(standIn.traps::release);
      case "slow/3" ->
          standIn.machine(first).brake.apply(amount(words.get(2)), amount(words.get(3)));
      case "quick/1" -> standIn.machine(first).brake.release();
      case "create/6" ->
          create(
              first, words.get(2), words.stream().skip(3).mapToDouble(Console::amount).toArray());
      case "delete/1" -> standIn.machines().forEach(machine -> machine.delete(first));
      case "shutdown/1" -> standIn.machines().forEach(machine -> machine.shutDown(first));
      case "turn/2" ->
          standIn.machines().forEach(machine -> machine.turn(first, Power.valueOf(words.get(2))));
      case "busy/0" -> {
        tellHosts("busy-sources", GuestCopy::isSending);
        tellHosts(
            "busy-destinations",
            copy -> copy.is(Guest.State.RECEIVING) || copy.is(Guest.State.RECEIVED));
      }
      default -> throw new IllegalArgumentException("no such command, or a wrong number of words");
    }
  }

  private void create(String vm, String host, double[] amounts) throws IOException {
    long memoryBytes = (long) amounts[0];
    var load = new GuestLoad(amounts[1], (long) amounts[2]);
    double vcpus = amounts[3];
    if (standIn.machines().stream().anyMatch(machine -> machine.name.equals(host))) {
      standIn.evidence.accept(
          new Event.Created(
              EvidenceWriter.nowS(), vm, host, memoryBytes, vcpus, load.dirtyBytesPerS()));
    }
    standIn.create(vm, host, memoryBytes, vcpus, Steps.constant(load));
  }

  private void tellHosts(String label, Predicate<GuestCopy> busy) {
    Stream<String> hosts =
        standIn.machines().stream()
            .filter(machine -> machine.hasAny(busy))
            .map(machine -> machine.name);
    tellLab.accept(Stream.concat(Stream.of(label), hosts).toList());
  }

  private static double amount(String word) {
    double amount = Double.parseDouble(word);
    if (!Double.isFinite(amount) || amount < 0) {
      throw new IllegalArgumentException(word + " is not an amount");
    }
    return amount;
  }
}
