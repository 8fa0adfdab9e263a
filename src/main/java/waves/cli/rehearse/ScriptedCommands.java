package waves.cli.rehearse;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import waves.cli.Main;
import waves.cli.status.SteeringCommand;
import waves.control.proto.Command;
import waves.simulation.ScriptedCommand;
import waves.site.BadInput;
import waves.site.Problems;
import waves.site.Times;
import waves.world.Script;
import waves.world.World;

/** Reads the rows of {@code lab/commands.csv} with the command line's own parser. */
final class ScriptedCommands {
  /** The others need the files, the cluster's answer or the wall clock before they can ask. */
  private static final List<String> ALLOWED =
      List.of(
          "drain", "move", "cancel", "exclude", "pause", "resume", "cordon", "budget", "limits",
          "staging", "resolve");

  private ScriptedCommands() {}

  static List<ScriptedCommand> of(World world) throws IOException {
    List<ScriptedCommand> commands = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (Script.Line line : world.script().commands()) {
      try {
        commands.add(parse(line));
      } catch (BadInput | ParameterException e) {
        problems.add(
            "lab/commands.csv: %s: %s".formatted(Problems.quote(line.text()), e.getMessage()));
      }
    }
    if (!problems.isEmpty()) {
      throw new BadInput(problems);
    } else if (commands.isEmpty() && !world.site().hasEvacuation()) {
      throw new BadInput(
          "There is nothing to run: site.yaml has no evacuate, and lab/commands.csv no drain.");
    }
    return commands;
  }

  @SuppressWarnings("NullAway") // None of these commands needs a client to ask.
  private static ScriptedCommand parse(Script.Line line) throws IOException {
    String[] words = line.words().toArray(String[]::new);
    if (words.length == 0 || !ALLOWED.contains(words[0])) {
      throw new BadInput("the command must be one of " + String.join(", ", ALLOWED));
    }
    CommandLine parser = Main.commandLine(words).setExpandAtFiles(false);
    CommandLine named = requireNonNull(parser.getSubcommands().get(words[0]));
    if (words[0].equals("drain")) {
      named
          .getCommandSpec()
          .addOption(OptionSpec.builder("--back-after").type(String.class).build());
    }
    CommandLine.ParseResult given = parser.parseArgs(words).subcommand();
    if (given.hasMatchedOption("--when-empty")) {
      throw new BadInput("a rehearsal runs no program; say how long it takes with --back-after");
    } else if (words[0].equals("cordon") && given.hasMatchedOption("--hall")) {
      throw new BadInput(
          "a rehearsal opens hosts one by one; give a `cordon --undo HOST` for each");
    }
    Command.Builder command = Command.newBuilder();
    named.<SteeringCommand>getCommand().ask(command, null);
    String backAfter = given.matchedOptionValue("--back-after", "");
    return new ScriptedCommand(
        line, command.build(), backAfter.isEmpty() ? null : Times.seconds(backAfter));
  }
}
