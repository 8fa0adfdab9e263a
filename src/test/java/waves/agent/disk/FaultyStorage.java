package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Mounts {@code faulty_storage.py}, which describes its commands. */
public final class FaultyStorage implements Closeable {
  private static final String PYTHON = "/usr/bin/python3";

  /** It keeps its path through reboots. */
  public final Path folder;

  private final Path mount;
  private final Process server;

  public FaultyStorage(Path home) throws IOException {
    mount = Files.createDirectories(home.resolve("mount"));
    String script =
        Resources.toString(Resources.getResource(FaultyStorage.class, "faulty_storage.py"), UTF_8);
    server =
        new ProcessBuilder(PYTHON, "-c", script, mount.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(server.inputReader(UTF_8).readLine()).isEqualTo("mounted");
    folder = Files.createSymbolicLink(home.resolve("storage"), mount.resolve("0"));
  }

  static boolean available() throws IOException {
    return "root".equals(System.getProperty("user.name"))
        && Files.isWritable(Path.of("/dev/fuse"))
        && new ProcessBuilder("unshare", "--mount", PYTHON, "-c", "import fusepy")
                .start()
                .onExit()
                .join()
                .exitValue()
            == 0;
  }

  @CanIgnoreReturnValue
  String ask(String command) throws IOException {
    server.outputWriter(UTF_8).append(command).append('\n').flush();
    return server.inputReader(UTF_8).readLine();
  }

  void signal(String name) throws IOException {
    DiskPair.run("kill -" + name, server.pid());
  }

  void reboot() throws IOException {
    Files.delete(folder);
    Files.createSymbolicLink(folder, mount.resolve(ask("reboot")));
  }

  @Override
  public void close() throws IOException {
    server.outputWriter(UTF_8).close();
    server.onExit().join();
  }
}
