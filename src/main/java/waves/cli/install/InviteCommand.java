package waves.cli.install;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import waves.cli.common.ClusterOptions;
import waves.cli.common.Exit;
import waves.cli.common.Output;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Keys;
import waves.net.Role;
import waves.scheduler.api.JoinToken;
import waves.site.BadInput;
import waves.site.Json;
import waves.site.Wildcards;

@Command(
    name = "invite",
    description = "Make what `waves join` needs: a token for hosts, or a file for a scheduler.",
    sortOptions = false)
final class InviteCommand implements Callable<Integer> {
  @ArgGroup(multiplicity = "1")
  Whom whom = new Whom();

  static final class Whom {
    @Option(
        names = "--host",
        split = ",",
        paramLabel = "NAME",
        description =
            "Print a token for these hosts. A * stands for any text. Give what `waves join"
                + " --print-key` printed on a host to tie the token to that machine.")
    List<String> hosts = new ArrayList<>();

    @Option(
        names = "--scheduler",
        split = ",",
        paramLabel = "ID",
        description = "Write ID.join, which holds that scheduler's keys. A * stands for any text.")
    List<String> schedulers = new ArrayList<>();
  }

  @Option(
      names = "--for",
      paramLabel = "TIME",
      defaultValue = "1h",
      description = "How long a token lasts, up to 7 days. Default: ${DEFAULT-VALUE}.")
  String life;

  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  record Invitation(String token, long expiresEpochMs) {}

  record Written(List<String> files) {}

  @Override
  public Integer call() throws IOException {
    ClusterFile file = cluster.cluster();
    if (whom.schedulers.isEmpty()) {
      inviteHosts(file);
    } else {
      inviteSchedulers(file);
    }
    return Exit.OK;
  }

  private void inviteHosts(ClusterFile file) throws IOException {
    Credentials operator = cluster.credentials(file);
    if (operator.identity().role() != Role.OPERATOR) {
      throw new BadInput(operator.identity() + " may not invite hosts. That needs an operator.");
    }
    long now = System.currentTimeMillis();
    long expires = now + TokenCommand.lifeMs(life);
    String token =
        new JoinToken(
                whom.hosts,
                now,
                expires,
                MachineFolder.clusterText(file.schedulers()),
                MachineFolder.authority(file))
            .signedBy(operator);
    output.print(new Invitation(token, expires), out -> out.println(token));
  }

  private void inviteSchedulers(ClusterFile file) throws IOException {
    Set<String> ids = new LinkedHashSet<>();
    for (String name : whom.schedulers) {
      List<String> named =
          file.schedulers().stream()
              .map(ClusterFile.Scheduler::id)
              .filter(id -> id.matches(Wildcards.regex(name)))
              .toList();
      if (named.isEmpty()) {
        throw new BadInput("the cluster file has no scheduler '" + name + "'");
      }
      ids.addAll(named);
    }
    List<String> written = new ArrayList<>();
    for (String id : ids) {
      Path to = file.credentials().resolveSibling(id + ".join");
      Keys.writeSecret(to, Json.pretty(SchedulerKeys.of(file, id)));
      written.add(to.toString());
    }
    output.print(
        new Written(written),
        out -> {
          written.forEach(out::println);
          out.println("On each scheduler's machine, run `waves join FILE`, then delete the file.");
        });
  }
}
