package waves.cli.status;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.cli.common.When;
import waves.scheduler.api.Action;
import waves.scheduler.api.ApiClient;

@Command(name = "history", description = "List who asked for what, and when.")
final class HistoryCommand extends ClientCommand {
  @Override
  public int run(ApiClient client) throws IOException {
    List<Action> actions = client.actions();
    print(actions, out -> actions.forEach(action -> out.println(line(action))));
    return Exit.OK;
  }

  private static String line(Action action) {
    return "%s  %s  %s".formatted(When.words(action.epochMs(), 0), action.user(), action.words());
  }
}
