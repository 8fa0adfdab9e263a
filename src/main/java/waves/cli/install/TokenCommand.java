package waves.cli.install;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.net.ClusterFile;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.ReadToken;
import waves.site.BadInput;
import waves.site.Times;

@Command(
    name = "token",
    description = "Make a read-only token for a browser. Revoking its maker ends it.")
final class TokenCommand extends ClientCommand {
  @Option(
      names = "--for",
      paramLabel = "TIME",
      defaultValue = "12h",
      description = "How long it lasts, up to 7 days. Default: ${DEFAULT-VALUE}.")
  String life;

  record Token(String token, long expiresEpochMs, List<String> pages) {}

  static long lifeMs(String life) {
    long lifeMs = Math.round(Times.seconds(life) * 1000);
    if (lifeMs > ReadToken.LONGEST_LIFE.toMillis()) {
      throw new BadInput("A token lasts " + ReadToken.LONGEST_LIFE.toDays() + " days at most.");
    }
    return lifeMs;
  }

  @Override
  public int run(ApiClient client) {
    ClusterFile file = cluster.cluster();
    long expires = System.currentTimeMillis() + lifeMs(life);
    String token = ReadToken.issue(cluster.credentials(file), expires);
    List<String> pages =
        file.schedulers().stream().map(one -> "https://" + one.api() + "/#token=" + token).toList();
    print(new Token(token, expires, pages), out -> out.println(token));
    if (!output.json) {
      // The bracket ends the token for the page, should both lines be pasted as one.
      System.err.printf(
          "%n(Open any scheduler, such as https://%s/, and paste it.)%n",
          file.schedulers().getFirst().api());
    }
    return Exit.OK;
  }
}
