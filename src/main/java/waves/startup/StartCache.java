package waves.startup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import waves.agent.AgentJvm;

/**
 * A server's own copy of the product, and its classes as the JVM had them after a training run. The
 * copy leaves out the libraries that the server does not use. {@code tools/java.sh} knows the
 * layout: {@code FOLDER/ROLE/} holds {@code waves.jar}, and last of all {@code classes}.
 */
public enum StartCache {
  /** A scheduler uses every library. */
  SCHEDULER(""),

  /**
   * A JVM keeps the index of every jar on its path. Streams use the BoringSSL that Ratis brings.
   */
  AGENT(
      "(ratis(?!-thirdparty)|bcprov|bcpkix|bcutil|kotlin|jetty|javalin|fastutil|micrometer|prometheus|commons).*"),

  /** For the commands that talk to a cluster, nearly all of whose time is their start. */
  COMMAND("(ratis|bcprov|bcpkix|bcutil|kotlin|jetty|javalin).*");

  /** Names the folder for this build on this JDK. Those of other builds lie beside it. */
  public static final String FOLDER_VARIABLE = "WAVES_BUILD_CACHE";

  /** A lab that is still up restarts its processes from the build that it began with. */
  private static final int BUILDS_KEPT = 3;

  private static final Pattern BUILD = Pattern.compile("build-\\d+");

  private final Pattern unusedJars;

  StartCache(String unusedJars) {
    this.unusedJars = Pattern.compile(unusedJars);
  }

  /** For the launcher. Takes a role and the folder. */
  public static void main(String[] args) throws IOException, InterruptedException {
    valueOf(args[0].toUpperCase(Locale.ROOT)).make(Path.of(args[1]));
  }

  /** Only classes that come from jars can be cached. */
  public static boolean possible() {
    return Files.isRegularFile(AgentJvm.ownJar());
  }

  /**
   * Makes the cache unless it is there, and waits if another process is making it.
   *
   * @return the JVM's options for starting from it, the class path among them
   */
  public List<String> make(Path folder) throws IOException, InterruptedException {
    Path home = home(Files.createDirectories(folder));
    try (FileChannel lock = FileChannel.open(Path.of(home + ".lock"), CREATE, WRITE)) {
      lock.lock();
      if (!Files.exists(home.resolve("classes"))) {
        delete(home);
        dropOldBuilds(folder);
        train(home, copyProduct(AgentJvm.ownJar(), home));
      }
    }
    return List.of(
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:ArchiveRelocationMode=0",
        "-XX:AOTCache=" + home.resolve("classes"),
        "-cp",
        home.resolve("waves.jar").toString());
  }

  private Path home(Path folder) {
    return folder.toAbsolutePath().resolve(name().toLowerCase(Locale.ROOT));
  }

  Path copyProduct(Path product, Path home) throws IOException {
    Path lib = Files.createDirectories(home.resolve("lib"));
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(product.resolveSibling("lib"), "*.jar")) {
      for (Path jar : jars) {
        if (!unusedJars.matcher(jar.getFileName().toString()).matches()) {
          sync(Files.copy(jar, lib.resolve(jar.getFileName())));
        }
      }
    }
    Path copy = sync(Files.copy(product, home.resolve("waves.jar")));
    sync(lib);
    sync(home);
    return copy;
  }

  /** Once {@code classes} is there, every start relies on all the rest, also after a power cut. */
  private static Path sync(Path fileOrFolder) throws IOException {
    try (FileChannel written = FileChannel.open(fileOrFolder)) {
      written.force(true);
    }
    return fileOrFolder;
  }

  private void train(Path home, Path jar) throws IOException, InterruptedException {
    Path scratch = Files.createDirectory(home.resolve("training"));
    Path draft = scratch.resolve("classes");
    Path clusterFile = TrainingCluster.write(scratch);
    List<String> command = new ArrayList<>(List.of(AgentJvm.java()));
    command.addAll(List.of("-XX:AOTCacheOutput=" + draft, "-cp", jar.toString()));
    if (this == AGENT) {
      command.addAll(AgentJvm.options());
      command.addAll(TrainingCluster.agentCheck(clusterFile));
    } else {
      command.addAll(
          List.of(
              "--enable-native-access=ALL-UNNAMED",
              "--sun-misc-unsafe-memory-access=allow",
              "-XX:TieredStopAtLevel=1",
              "-XX:+UseSerialGC",
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:-AOTRecordTraining",
              "waves.cli.rehearse.Training",
              clusterFile.toString()));
      if (this == COMMAND) {
        command.add(AgentJvm.ownJar().toString());
      }
    }
    Path log = home.resolve("training.log");
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    // The user's own cluster and identity are not the training's.
    builder.environment().keySet().removeIf(name -> name.startsWith("WAVES_"));
    Process process = builder.redirectOutput(log.toFile()).start();
    try {
      if (process.waitFor() != 0 || !Files.exists(draft)) {
        throw new IOException("could not make the start-up cache in " + home + ": see " + log);
      }
      Files.move(sync(draft), home.resolve("classes"), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      process.destroyForcibly();
      delete(scratch);
    }
  }

  void dropOldBuilds(Path folder) throws IOException {
    try (Stream<Path> builds = Files.list(folder.toAbsolutePath().resolve("..").normalize())) {
      for (Path old :
          builds
              .filter(each -> BUILD.matcher(each.getFileName().toString()).matches())
              .map(this::home)
              .filter(Files::exists)
              .sorted(Comparator.comparing(each -> -each.toFile().lastModified()))
              .skip(BUILDS_KEPT - 1)
              .filter(old -> !isInUse(old))
              .toList()) {
        delete(old);
      }
    }
  }

  /** A running JVM opens its jars as it needs them, and an agent starts watchdogs from them. */
  private static boolean isInUse(Path home) {
    String jar = home.subpath(home.getNameCount() - 2, home.getNameCount()) + "/waves.jar";
    return ProcessHandle.allProcesses()
        .flatMap(process -> process.info().commandLine().stream())
        .anyMatch(line -> line.contains(jar));
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
