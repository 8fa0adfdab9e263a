package waves.cli;

import com.google.common.base.CaseFormat;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import waves.cli.common.Exit;
import waves.site.BadInput;

/** The {@code waves} command. */
@Command(
    name = "waves",
    description = "Empties a data hall by live migration.",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = Main.Version.class,
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:done, and every promise held",
      "1:a promise broke or is unknown, or the run failed",
      "2:bad input or usage",
      "3:the hall cannot be emptied, or not in time"
    })
public final class Main {
  /**
   * The class of each command, below this package and in the order of the help. They are given by
   * name so that a start loads only the command that it runs.
   */
  private static final List<String> CLASSES =
      List.of(
          "rehearse.DemoCommand",
          "plan.PlanCommand",
          "rehearse.SimulateCommand",
          "rehearse.LabCommand",
          "rehearse.AuditCommand",
          "servers.SchedulerCommand",
          "servers.AgentCommand",
          "install.CertsCommand",
          "install.InviteCommand",
          "install.JoinCommand",
          "survey.SurveyCommand",
          "steer.PrepareCommand",
          "steer.EvacuateCommand",
          "drain.DrainCommand",
          "status.DrainsCommand",
          "steer.MoveCommand",
          "steer.RebalanceCommand",
          "steer.ReturnCommand",
          "status.StatusCommand",
          "status.WhyCommand",
          "status.HostsCommand",
          "status.VmsCommand",
          "status.DefinitionCommand",
          "steer.PauseCommand",
          "steer.ResumeCommand",
          "steer.CancelCommand",
          "steer.BudgetCommand",
          "steer.CordonCommand",
          "steer.LeaveCommand",
          "steer.ExcludeCommand",
          "steer.ScheduleCommand",
          "steer.StagingCommand",
          "steer.LimitsCommand",
          "steer.ResolveCommand",
          "status.RacksCommand",
          "status.DisksCommand",
          "status.HistoryCommand",
          "status.EventsCommand",
          "status.ReportCommand",
          "status.ReplicasCommand",
          "install.BackupCommand",
          "install.RestoreCommand",
          "install.TokenCommand",
          "install.RevokeCommand",
          "rehearse.GenerateCommand",
          "survey.ImportCommand",
          "CompletionCommand",
          "servers.LabSchedulerCommand",
          "servers.LabAgentCommand");

  /** The commands' names, in the order of the help. */
  static final List<String> COMMANDS = CLASSES.stream().map(Main::commandName).toList();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    // Else picocli searches the class path for Groovy and loads JDBC, on every start.
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java\\.sql\\..*");
    System.exit(run(System.out, args));
  }

  /** Runs a command, and fails it if any of its standard output was lost. */
  public static int run(PrintStream stdout, String... args) {
    // Unlike picocli's own, this writer reports the errors that the stream swallows.
    // A locale's ASCII would turn names into question marks, in JSON that is read back too.
    var out = new PrintWriter(stdout, true, StandardCharsets.UTF_8);
    CommandLine command = commandLine(args).setOut(out);
    int status = command.execute(args);
    if (out.checkError()) {
      command.getErr().println("Cannot write to standard output.");
      return Exit.FAILED;
    }
    return status;
  }

  /** Loads only the command that the arguments name, if they name one, for a fast, light start. */
  public static CommandLine commandLine(String... args) {
    var root = new CommandLine(new Main());
    boolean named = args.length > 0 && COMMANDS.contains(args[0]);
    for (String name : named ? List.of(args[0]) : COMMANDS) {
      String type = CLASSES.get(COMMANDS.indexOf(name));
      Class<?> command = Class.forName(Main.class.getModule(), "waves.cli." + type);
      root.addSubcommand(name, Objects.requireNonNull(command, type));
    }
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((error, _) -> misused(error))
        .setExecutionExceptionHandler((error, command, _) -> failed(error, command.getErr()));
  }

  /** For example, {@code lab-agent} for {@code servers.LabAgentCommand}. */
  private static String commandName(String type) {
    String name = type.substring(type.lastIndexOf('.') + 1, type.lastIndexOf("Command"));
    return CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_HYPHEN, name);
  }

  private static int misused(ParameterException error) {
    CommandLine command = error.getCommandLine();
    PrintWriter err = command.getErr();
    if (command.getParent() == null && !(error instanceof UnmatchedArgumentException)) {
      command.usage(err);
    } else {
      err.println(error.getMessage());
      UnmatchedArgumentException.printSuggestions(error, err);
      err.println("See: " + command.getCommandSpec().qualifiedName() + " --help");
    }
    return Exit.BAD_INPUT;
  }

  private static int failed(Exception error, PrintWriter err) {
    switch (error instanceof UncheckedIOException unchecked ? unchecked.getCause() : error) {
      case BadInput bad -> {
        err.println(bad.getMessage());
        return Exit.BAD_INPUT;
      }
      case NoSuchFileException missing -> {
        err.println(missing.getFile() + ": no such file or folder");
        return Exit.BAD_INPUT;
      }
      case FileAlreadyExistsException taken -> {
        err.println(taken.getFile() + ": already exists");
        return Exit.BAD_INPUT;
      }
      case AccessDeniedException denied -> err.println(denied.getFile() + ": permission denied");
      case IOException io -> err.println(Objects.toString(io.getMessage(), io.toString()));
      case null, default -> error.printStackTrace(err);
    }
    return Exit.FAILED;
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"waves " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
