package waves.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.SteerDrain;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Site;
import waves.world.Script;

/** Draws drains that overlap each other and the night, and an operator's changes to them. */
record DrainDraw(Site site, SplittableRandom random, boolean putsBack) {
  private static final int MOST_DRAINS = 5;

  List<ScriptedCommand> until(double endS) {
    List<ScriptedCommand> commands = new ArrayList<>();
    for (int left = random.nextInt(MOST_DRAINS); left >= 0; left--) {
      Host host = any(site.hosts());
      AskDrain drain = drain("drain-" + left, host);
      Double backAfterS =
          drain.getAtOnce() > 0 || drain.getPutBack() || random.nextInt(4) == 0
              ? random.nextDouble(8)
              : null;
      double atS = random.nextDouble(0.8 * endS);
      commands.add(at(atS, Command.newBuilder().setDrain(drain), backAfterS));
      while (random.nextBoolean()) {
        commands.add(at(random.nextDouble(atS, endS), change(drain, host), null));
      }
    }
    if (random.nextInt(4) == 0) {
      double atS = random.nextDouble(0.8 * endS);
      SteerDrain.Builder night = SteerDrain.newBuilder().setName(Goal.EVACUATION);
      commands.add(
          at(atS, Command.newBuilder().setSteerDrain(night.setPause("to look at a guest")), null));
      commands.add(
          at(
              random.nextDouble(atS, endS),
              Command.newBuilder().setSteerDrain(night.setResume(true)),
              null));
    }
    commands.sort(Comparator.comparingDouble(command -> command.line().atS()));
    return commands;
  }

  private AskDrain drain(String name, Host host) {
    AskDrain.Builder drain = AskDrain.newBuilder().setName(name).setPriority(random.nextInt(3));
    switch (random.nextInt(6)) {
      case 0, 1 -> drain.addHosts(host.name());
      case 2 ->
          drain
              .addHosts(host.name())
              .addHosts(any(site.hosts()).name())
              .setAtOnce(random.nextInt(2));
      case 3, 4 -> drain.addRacks(host.rack()).setAtOnce(random.nextInt(3) == 0 ? 0 : 1);
      default -> drain.setHall(host.hall()).setAtOnce(random.nextInt(3));
    }
    if (random.nextInt(3) == 0) {
      site.halls().stream().filter(_ -> random.nextBoolean()).forEach(drain::addToHalls);
    }
    drain.setPutBack(putsBack && random.nextInt(4) > 0);
    return drain.setWithinS(random.nextBoolean() ? 0 : random.nextDouble(300)).build();
  }

  private Command.Builder change(AskDrain drain, Host host) {
    Command.Builder command = Command.newBuilder();
    SteerDrain.Builder steer = command.getSteerDrainBuilder().setName(drain.getName());
    switch (random.nextInt(6)) {
      case 0 -> steer.setEnd(true);
      case 1 -> steer.setDone(host.name());
      case 2 -> steer.setSkip(host.name());
      case 3 -> steer.setPause("the operator paused it");
      case 4 -> steer.setResume(true);
      default -> command.setDrain(drain);
    }
    return command;
  }

  static ScriptedCommand at(double atS, Command.Builder command, @Nullable Double backAfterS) {
    return new ScriptedCommand(
        new Script.Line(atS, Transcript.brief(command.build())), command.build(), backAfterS);
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
