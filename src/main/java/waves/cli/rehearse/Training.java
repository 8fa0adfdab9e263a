package waves.cli.rehearse;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import waves.agent.AgentJvm;
import waves.cli.Main;
import waves.cli.common.Exit;
import waves.control.proto.Join;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.net.ClusterFile;
import waves.net.Connection;
import waves.net.Credentials;
import waves.net.DialPriority;
import waves.net.Redialer;
import waves.net.Role;
import waves.startup.TrainingCluster;
import waves.world.WorldWriter;

/**
 * The run that the JVM watches to make the schedulers' {@link waves.startup.StartCache}. Three of
 * them start, elect a leader and take an inventory and an agent. A simulated night adds the moves.
 */
public final class Training {
  /** Asks only for schedulers, which end when standard input does. */
  private static final String SERVE = "serve";

  private static final int PATIENCE_S = 300;
  private static final int JOIN_PATIENCE_S = 5;

  /** Any of these may be needed in a hurry, though this run does not reach them all. */
  private static final Pattern OWN_CLASSES =
      Pattern.compile("waves/(control|planner|scheduler|lab/(link|relay|hypervisor))/.+\\.class");

  private final Path folder;
  private final ClusterFile cluster;
  private final String clusterOption;

  private Training(Path clusterFile) throws IOException {
    folder = clusterFile.resolveSibling("run");
    cluster = ClusterFile.read(clusterFile);
    clusterOption = "--cluster=" + clusterFile;
  }

  /**
   * Takes the file of a {@link TrainingCluster}. To train the operator's commands instead, it also
   * takes a jar from which to run their schedulers.
   */
  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    try {
      var training = new Training(Path.of(args[0]));
      if (args.length == 1) {
        training.schedulers();
      } else if (args[1].equals(SERVE)) {
        training.startSchedulers();
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(Exit.OK);
      } else {
        training.commands(args[0], args[1]);
      }
    } catch (IOException | ClassNotFoundException | RuntimeException e) {
      e.printStackTrace();
      Runtime.getRuntime().halt(Exit.FAILED);
    }
    System.exit(Exit.OK);
  }

  /** The schedulers run in another process, so that their classes stay out of this cache. */
  private void commands(String clusterFile, String jar) throws IOException {
    Process servers =
        new ProcessBuilder(
                AgentJvm.java(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                jar,
                Training.class.getName(),
                clusterFile,
                SERVE)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
    try {
      Path site = folder.resolve("site");
      WorldWriter.write(DemoCommand.bundled(), site);
      String timeout = "--timeout=" + PATIENCE_S + "s";
      run("plan", site.toString(), "--accept-unknown", clusterOption, timeout);
      run("evacuate", site.toString(), clusterOption, timeout);
      // No agent is connected, so it reports problems.
      String[] survey = {"survey", site.toString(), "--for=0s", clusterOption, timeout};
      Main.commandLine(survey).execute(survey);
      for (String command : List.of("status", "pause", "resume", "racks", "history", "token")) {
        run(command, clusterOption, timeout);
      }
      run("status", "--list=waiting", "--json", clusterOption, timeout);
      run("report", "--out=" + folder.resolve("report"), clusterOption, timeout);
    } finally {
      servers.destroyForcibly().onExit().join();
    }
  }

  private void startSchedulers() {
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
  }

  private void schedulers() throws IOException, ClassNotFoundException {
    startSchedulers();
    Path site = folder.resolve("site");
    WorldWriter.write(DemoCommand.bundled(), site);
    run("simulate", site.toString(), "--out=" + folder.resolve("night"));
    String timeout = "--timeout=" + PATIENCE_S + "s";
    run("evacuate", site.toString(), clusterOption, timeout);
    join();
    run("status", clusterOption, timeout);
    run("replicas", clusterOption);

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
      Redialer.start(
          context,
          null,
          each.agent(),
          Connection.handler(ToAgent.parser(), agent),
          DialPriority.MOVING);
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
