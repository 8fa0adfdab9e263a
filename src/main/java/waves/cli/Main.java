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
  /** In the order of the help. The class for {@code plan} is {@code PlanCommand}, and so on. */
  static final List<String> COMMANDS =
      List.of(
          "demo",
          "plan",
          "simulate",
          "lab",
          "audit",
          "scheduler",
          "agent",
          "certs",
          "invite",
          "join",
          "survey",
          "prepare",
          "evacuate",
          "drain",
          "drains",
          "move",
          "return",
          "status",
          "why",
          "pause",
          "resume",
          "cancel",
          "budget",
          "cordon",
          "exclude",
          "schedule",
          "staging",
          "limits",
          "resolve",
          "racks",
          "disks",
          "history",
          "events",
          "report",
          "replicas",
          "token",
          "revoke",
          "generate",
          "import",
          "completion",
          "lab-scheduler",
          "lab-agent");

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
  static int run(PrintStream stdout, String... args) {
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
  static CommandLine commandLine(String... args) {
    var root = new CommandLine(new Main());
    boolean named = args.length > 0 && COMMANDS.contains(args[0]);
    for (String name : named ? List.of(args[0]) : COMMANDS) {
      String type = CaseFormat.LOWER_HYPHEN.to(CaseFormat.UPPER_CAMEL, name) + "Command";
      Class<?> command = Class.forName(Main.class.getModule(), "waves.cli." + type);
      root.addSubcommand(name, Objects.requireNonNull(command, type));
    }
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((error, _) -> misused(error))
        .setExecutionExceptionHandler((error, command, _) -> failed(error, command.getErr()));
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
