package waves.cli.status;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.cli.common.When;
import waves.control.proto.Command;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;

/** A command that asks the cluster for one change. */
public abstract class SteeringCommand extends ClientCommand {
  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "A repeat with the same id changes nothing. Default: a new one.")
  public @Nullable String givenId;

  /** Fills in what to ask for. */
  public abstract void ask(Command.Builder command, ApiClient client) throws IOException;

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    Ack ack = send(client);
    print(ack, out -> describe(ack, out));
    return exitStatus(ack);
  }

  public final Ack send(ApiClient client) throws IOException {
    String id = givenId == null ? UUID.randomUUID().toString() : givenId;
    Command.Builder command = Command.newBuilder().setId(id);
    ask(command, client);
    try {
      Ack ack = cluster.send(client, command);
      committed |= ack.accepted();
      return ack;
    } catch (ApiClient.Refused e) {
      throw e;
    } catch (IOException e) {
      String advice = "\nIt may yet take effect. To be sure, repeat it with --id " + id;
      throw new IOException(e.getMessage() + advice, e);
    }
  }

  public static int exitStatus(Ack ack) {
    if (ack.accepted()) {
      return Exit.OK;
    } else if (ack.notKnown()) {
      return Exit.FAILED;
    }
    return ack.doesNotFit() ? Exit.DOES_NOT_FIT : Exit.BAD_INPUT;
  }

  public static void describe(Ack ack, PrintWriter out) {
    if (!ack.accepted()) {
      out.println("Refused: " + ack.message() + ".");
      return;
    }
    String vms =
        ack.vms() == 0 ? "" : ", for %,d VM%s".formatted(ack.vms(), ack.vms() == 1 ? "" : "s");
    out.printf("Committed at %s%s.%n", When.words(ack.epochMs(), System.currentTimeMillis()), vms);
    if (!ack.continuing().isEmpty()) {
      out.println(
          "Still moving, so that no group stays split: " + StatusText.names(ack.continuing()));
    } else if (!ack.message().isEmpty()) {
      out.println("Note: " + ack.message() + ".");
    }
    printChanges(ack, out);
  }

  /** Lists what a command's files changed, if anything. */
  public static void printChanges(Ack ack, PrintWriter out) {
    if (!ack.changes().isEmpty()) {
      out.println("Changes to the cluster's files:");
      ack.changes().forEach(change -> out.println("  " + change));
    }
  }
}
