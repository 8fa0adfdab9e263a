package waves.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import waves.control.proto.Join;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.net.ClusterFile;
import waves.net.Connection;
import waves.net.Credentials;
import waves.net.Redialer;
import waves.net.Role;
import waves.startup.TrainingCluster;
import waves.world.WorldWriter;

/**
 * The run that the JVM watches to make the schedulers' {@link waves.startup.StartCache}. Three of
 * them start, elect a leader and take an inventory and an agent. A simulated night adds the moves.
 * The commands that talk to a cluster start from the same cache.
 */
public final class Training {
  private static final int PATIENCE_S = 300;
  private static final int JOIN_PATIENCE_S = 5;

  /** Any of these may be needed in a hurry, though this run does not reach them all. */
  private static final Pattern OWN_CLASSES =
      Pattern.compile(
          "waves/(cli|control|planner|scheduler|lab/(link|relay|hypervisor))/.+\\.class");

  private final Path folder;
  private final ClusterFile cluster;
  private final String clusterOption;

  private Training(Path clusterFile) throws IOException {
    folder = clusterFile.resolveSibling("run");
    cluster = ClusterFile.read(clusterFile);
    clusterOption = "--cluster=" + clusterFile;
  }

  /** Takes the file of a {@link TrainingCluster}. */
  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    try {
      new Training(Path.of(args[0])).schedulers();
    } catch (IOException | ClassNotFoundException | RuntimeException e) {
      e.printStackTrace();
      Runtime.getRuntime().halt(Exit.FAILED);
    }
    System.exit(Exit.OK);
  }

  private void schedulers() throws IOException, ClassNotFoundException {
    for (ClusterFile.Scheduler each : cluster.schedulers()) {
      String[] line = {
        "scheduler",
        clusterOption,
        "--id=" + each.id(),
        "--data=" + folder.resolve("data"),
        "--runtime=" + folder.resolve("runtime"),
        "--counters=https://" + each.api() + "/healthz"
      };
      Thread.ofPlatform().daemon().start(() -> Main.commandLine(line).execute(line));
    }
    Path site = folder.resolve("site");
    WorldWriter.write(DemoCommand.bundled(), site);
    run("simulate", site.toString(), "--out=" + folder.resolve("night"));
    String timeout = "--timeout=" + PATIENCE_S + "s";
    run("evacuate", site.toString(), clusterOption, timeout);
    join();
    run("status", clusterOption, timeout);
    run("replicas", clusterOption);
    for (String command : List.of("pause", "resume", "racks", "history", "token")) {
      run(command, clusterOption);
    }
    run("status", "--list=waiting", "--json", clusterOption);
    run("plan", site.toString(), clusterOption);
    loadClasses();
  }

  /** Joins as an agent, and waits for the answer. */
  private void join() throws IOException {
    var answered = new CompletableFuture<ToAgent>();
    var agent =
        new Connection.Listener<ToAgent, ToScheduler>() {
          @Override
          public void opened(Connection<ToScheduler> connection) {
            connection.send(
                ToScheduler.newBuilder().setJoin(Join.newBuilder().setNonce(1)).build());
          }

          @Override
          public void received(Connection<ToScheduler> connection, ToAgent message) {
            answered.complete(message);
          }

          @Override
          public void closed(Connection<ToScheduler> connection, IOException cause) {}
        };
    var context =
        Credentials.load(cluster.credentials(), TrainingCluster.AGENT)
            .context(peer -> peer.role() == Role.SCHEDULER);
    for (ClusterFile.Scheduler each : cluster.schedulers()) {
      Redialer.start(context, null, each.agent(), Connection.handler(ToAgent.parser(), agent));
    }
    answered
        .completeOnTimeout(ToAgent.getDefaultInstance(), JOIN_PATIENCE_S, TimeUnit.SECONDS)
        .join();
  }

  private static void loadClasses() throws IOException, ClassNotFoundException {
    try (var jar = new JarFile(System.getProperty("java.class.path"))) {
      for (String name : jar.stream().map(entry -> entry.getName()).toList()) {
        if (OWN_CLASSES.matcher(name).matches()) {
          String type = name.substring(0, name.lastIndexOf('.')).replace('/', '.');
          Class.forName(type, false, Training.class.getClassLoader());
        }
      }
    }
  }

  private static void run(String... line) throws IOException {
    if (Main.commandLine(line).execute(line) != Exit.OK) {
      throw new IOException("the training's `" + line[0] + "` failed");
    }
  }
}
