package waves.lab;

import static waves.audit.evidence.EvidenceWriter.nowS;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import waves.audit.evidence.Event;
import waves.control.proto.Command;
import waves.lab.client.Client;
import waves.lab.cluster.Cluster;
import waves.lab.cluster.Watcher;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.simulation.ScriptPlayer;
import waves.simulation.ScriptedCommand;
import waves.site.BadInput;
import waves.site.Power;
import waves.site.Vm;
import waves.world.World;

/** Carries out a script on a lab's stand-in hypervisors, and through its API. */
final class ScriptedHall implements ScriptPlayer.Effects {
  private static final Duration TICK = Duration.ofMillis(20);

  final ScriptPlayer player;
  private final Cluster cluster;
  private final Observer observer;
  private final Client client;

  ScriptedHall(
      Cluster cluster,
      Observer observer,
      Client client,
      List<ScriptedCommand> commands,
      Watcher watcher) {
    this.cluster = cluster;
    this.observer = observer;
    this.client = client;
    World world = cluster.plan().world();
    player = new ScriptPlayer(world, commands, this, watcher::note);
    for (Vm vm : world.site().vms()) {
      player.saw(new Event.Running(0, vm.name(), vm.host(), 0, 0));
      if (vm.isShutOff()) {
        player.saw(new Event.ShutOff(0, vm.name(), vm.host()));
      }
    }
    observer.listener = player::saw;
  }

  /** Plays it from now on. The night began at that time. */
  void start(double zeroS) {
    observer.start(() -> {
      while (true) {
        player.play(nowS() - zeroS);
        Thread.sleep(TICK);
      }
    });
  }

  @Override
  public void create(Vm vm) {
    cluster
        .consoles()
        .tellAll("create", vm.name(), vm.host(), vm.memoryBytes(), 0, vm.memoryBytes(), vm.vcpus());
  }

  @Override
  public void delete(String vm, String host) {
    cluster.consoles().tellAll("shutdown", vm);
    cluster.switched(vm, "");
  }

  @Override
  public void turn(String vm, String host, Power power) {
    cluster.consoles().tellAll("turn", vm, power.name());
    cluster.switched(vm, power == Power.ON ? host : "");
  }

  @Override
  public void ask(Command.Builder command, Consumer<String> answered) {
    observer.start(() -> {
      try {
        Ack ack = client.request(command).ack();
        answered.accept(ack.accepted() ? "" : ack.message());
      } catch (BadInput | ApiClient.Refused refused) {
        answered.accept(String.valueOf(refused.getMessage()));
      }
    });
  }

  /** A destination makes its copy within milliseconds of the admission. */
  @Override
  public Set<String> reservedOn(String host) {
    return Set.of();
  }
}
