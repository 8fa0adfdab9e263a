package waves.lab.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import waves.audit.Audit;
import waves.audit.evidence.EvidenceFiles;
import waves.report.ReportFiles;
import waves.site.BadInput;

/** The folder of a lab, and the names in it. */
public record RunFolder(Path path) {
  private static final String MARK = ".waves-lab";

  public RunFolder {
    path = path.toAbsolutePath().normalize();
  }

  /** Clears what an earlier lab left. Refuses a folder in use, or one that holds anything else. */
  public void claim(boolean keepDisks) throws IOException {
    Files.createDirectories(path);
    if (!isLab()) {
      try (Stream<Path> entries = Files.list(path)) {
        if (entries.findAny().isPresent()) {
          throw new BadInput(path + " is not empty, and is not the folder of an earlier lab");
        }
      }
      Files.createFile(path.resolve(MARK));
    }
    if (!RunningProcesses.of(this).isEmpty()) {
      throw new BadInput("a lab is running in " + path + "; stop it with: waves lab down " + path);
    }
    for (Path old : List.of(clusterFile(), site(), setup())) {
      delete(old);
    }
    if (!keepDisks) {
      ReportFiles.delete(path);
      for (String old :
          List.of(EvidenceFiles.FOLDER, "credentials", "data", "runtime", "logs", "summary.json")) {
        delete(path.resolve(old));
      }
    }
    Files.createDirectories(setup());
    Files.createDirectories(path.resolve("logs"));
  }

  public boolean isLab() {
    return Files.exists(path.resolve(MARK));
  }

  public Path clusterFile() {
    return path.resolve("cluster.json");
  }

  public Path site() {
    return path.resolve(Audit.SITE_FOLDER);
  }

  public Path credentials() {
    return path.resolve("credentials");
  }

  public Path data(String scheduler) {
    return path.resolve("data").resolve(scheduler);
  }

  /** Outlives the loss of the data folder, as a machine's runtime folder outlives a disk. */
  Path runtime(String scheduler) {
    return path.resolve("runtime").resolve(scheduler);
  }

  public Path log(String node) {
    return path.resolve("logs").resolve(fileName(node) + ".log");
  }

  public Path clock(String node) {
    return setup().resolve(fileName(node) + ".clock");
  }

  /** The files that processes are started with. */
  public Path setup() {
    return path.resolve("setup");
  }

  /** The JVM option that every process of this lab carries, by which it can be found again. */
  public String tag() throws IOException {
    return "-Dwaves.lab=" + path.toRealPath();
  }

  public static void delete(Path tree) throws IOException {
    if (Files.exists(tree, LinkOption.NOFOLLOW_LINKS)) {
      MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static String fileName(String node) {
    return URLEncoder.encode(node.replaceFirst("^agent:", "agent-"), StandardCharsets.UTF_8);
  }
}
