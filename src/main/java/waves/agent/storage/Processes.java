package waves.agent.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What the kernel shows of other processes. One that has ended, or is hidden, has nothing. */
record Processes(Path proc) {
  /**
   * Init holds the sockets of the services that it starts on demand, and all others are its
   * children.
   */
  static Stream<String> withDescendants(String pid) {
    return pid.equals("1")
        ? Stream.of(pid)
        : Stream.concat(
            Stream.of(pid),
            ProcessHandle.of(Long.parseLong(pid)).stream()
                .flatMap(ProcessHandle::descendants)
                .map(child -> String.valueOf(child.pid())));
  }

  /** The paths of what it has open, other than as its standard streams. */
  Stream<String> files(String pid) {
    return descriptors(pid).stream()
        .filter(link -> !link.toString().matches(".*/[012]"))
        .flatMap(Processes::target)
        .filter(path -> path.startsWith("/"));
  }

  private List<Path> descriptors(String pid) {
    try (Stream<Path> all = Files.list(proc.resolve(pid, "fd"))) {
      return all.toList();
    } catch (IOException | UncheckedIOException hidden) {
      return List.of();
    }
  }

  private static Stream<String> target(Path link) {
    try {
      return Stream.of(Files.readSymbolicLink(link).toString());
    } catch (IOException closed) {
      return Stream.of();
    }
  }
}
