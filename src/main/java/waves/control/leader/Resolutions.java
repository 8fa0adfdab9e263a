package waves.control.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import waves.control.proto.Command;
import waves.control.proto.Step;

/** Checks the operator's word in a {@code resolve} against what the agents say. */
final class Resolutions {
  private record Held(Command command, DoubleConsumer submit) {}

  private final AgentRegistry registry;
  private final Flights flights;
  private final double rollCallEndsAtS;
  private final List<Held> held = new ArrayList<>();

  Resolutions(AgentRegistry registry, Flights flights, double electedAtS) {
    this.registry = registry;
    this.flights = flights;
    rollCallEndsAtS = electedAtS + AgentRegistry.ROLL_CALL_S;
  }

  /** Submits at once, unless a new leader cannot yet tell a dead host from one it has not heard. */
  void whenKnown(Command command, DoubleConsumer submit, double nowS) {
    if (isKnown(command, nowS)) {
      submit.accept(nowS);
    } else {
      held.add(new Held(command, submit));
    }
  }

  void tick(double nowS) {
    if (!held.isEmpty()) {
      List<Held> earlier = List.copyOf(held);
      held.clear();
      earlier.forEach(each -> whenKnown(each.command, each.submit, nowS));
    }
  }

  /** Why the command is to be refused, if the agents contradict it. */
  Optional<String> objection(Command command) {
    if (command.hasResolveVm() && !isInDoubt(command.getResolveVm())) {
      return Optional.of(
          "the destination of %s has not reported it gone; if that host is off, resolve the host"
              .formatted(command.getResolveVm()));
    }
    if (command.hasResolveHostOff() && registry.reachable(command.getResolveHostOff())) {
      return Optional.of(
          "the agent of %s still answers; if that host has just lost power, repeat this once status calls it silent"
              .formatted(command.getResolveHostOff()));
    }
    return Optional.empty();
  }

  private boolean isKnown(Command command, double nowS) {
    return !command.hasResolveHostOff()
        || nowS >= rollCallEndsAtS
        || registry.reachable(command.getResolveHostOff());
  }

  private boolean isInDoubt(String vm) {
    return flights.all().stream()
        .anyMatch(flight ->
            flight.vm.name().equals(vm) && flight.reports.destinationStep() == Step.IN_DOUBT);
  }
}
