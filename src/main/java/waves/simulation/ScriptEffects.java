package waves.simulation;

import static java.util.stream.Collectors.toSet;

import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.control.ledger.Ledger;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Reply;
import waves.site.Power;
import waves.site.Vm;

/** Carries out a script in the simulated halls. */
record ScriptEffects(Simulation simulation) implements ScriptPlayer.Effects {
  /** The operator goes on asking through any run of faults. */
  private static final double PATIENCE_S = 3600;

  @Override
  public void create(Vm vm) {
    Scene scene = simulation.scene;
    scene.record(
        new Event.Created(scene.nowS(), vm.name(), vm.host(), vm.memoryBytes(), vm.vcpus(), 0));
    simulation.halls.host(vm.host()).hypervisor.boot(vm);
    simulation.halls.created.add(vm.name());
  }

  @Override
  public void delete(String vm, String host) {
    simulation.halls.host(host).shutDown(vm);
    simulation.halls.links.ends(vm);
  }

  @Override
  public void turn(String vm, String host, Power power) {
    simulation.halls.host(host).turnAsOwner(vm, power);
  }

  @Override
  public void ask(Command.Builder command, Consumer<String> answered) {
    Consumer<@Nullable Reply> then =
        reply ->
            answered.accept(
                reply == null || reply.getResult() == Reply.Result.ACCEPTED
                    ? ""
                    : reply.getMessage());
    if (command.hasRebalance()) {
      simulation.operator.rebalance(command.getRebalance(), PATIENCE_S, then);
    } else {
      simulation.operator.ask(command, PATIENCE_S, then);
    }
  }

  @Override
  public Set<String> reservedOn(String host) {
    return simulation.ledger() instanceof Ledger ledger
        ? ledger.attempts().awaiting(host).stream().map(Attempt::getVm).collect(toSet())
        : Set.of();
  }
}
