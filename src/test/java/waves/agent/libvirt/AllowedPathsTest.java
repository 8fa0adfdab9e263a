package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.storage.Disk;
import waves.agent.storage.Mounts;
import waves.agent.storage.Volumes;

/** The agent is unprivileged, and a guest's folder is often open to QEMU's user alone. */
public final class AllowedPathsTest {
  @Test
  void aFileInAClosedFolderIsJudgedByThatFoldersMount(@TempDir Path root) throws IOException {
    Files.writeString(
        root.resolve("mounts"),
        """
        1 1 999:1 / / rw - ext4 /dev/sda1 rw
        2 1 999:2 / %s/shared rw - nfs4 filer:/vms rw
        """
            .formatted(root));
    List<Path> closed = List.of(root.resolve("shared/web"), root.resolve("local/web"));
    for (Path folder : closed) {
      Files.createFile(Files.createDirectories(folder).resolve("disk"));
      Files.setPosixFilePermissions(folder, Set.of());
    }
    Files.createSymbolicLink(root.resolve("local/link"), root.resolve("shared/web/disk"));
    try {
      assertThat(judgedWithoutPrivilege(root, "shared/web/disk", "local/link", "local/web/disk"))
          .containsExactly("hidden admitted", "hidden admitted", "hidden refused");
    } finally {
      for (Path folder : closed) {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      }
    }
  }

  /** In a user namespace of its own, even root may not enter a closed folder. */
  private static List<String> judgedWithoutPrivilege(Path root, String... files)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("unshare", "--user"));
    command.add(System.getProperty("java.home") + "/bin/java");
    command.addAll(List.of("-XX:-UsePerfData", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(AllowedPathsTest.class.getName(), root.toString()));
    command.addAll(List.of(files));
    Process judge = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(judge.getInputStream().readAllBytes(), UTF_8).lines().toList();
  }

  /** Takes the root, and then the files beneath it. */
  @SuppressWarnings("SystemOut") // The test reads it.
  public static void main(String[] words) throws IOException {
    Path root = Path.of(words[0]);
    var places = new AllowedPaths(root, new Mounts(root.resolve("mounts")));
    for (String name : List.of(words).subList(1, words.length)) {
      Path file = root.resolve(name);
      boolean admitted =
          places.admits(file.toString())
              && !new Volumes(List.of())
                  .identify(Disk.file(file.toString(), false))
                  .ids()
                  .isEmpty();
      System.out.println(
          (Files.exists(file) ? "seen" : "hidden") + (admitted ? " admitted" : " refused"));
    }
  }
}
