package waves.agent.bare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.qemu.HostMemory;
import waves.agent.qemu.QemuCommands;
import waves.site.Json;

final class MemoryRoomTest {
  /** A guest of 64 MiB, in the words of QEMU 10. */
  private record Qemu(String pageSize) implements QemuCommands {
    @Override
    public JsonNode call(String command, Map<String, ?> arguments) {
      return Json.MAPPER.valueToTree(
          command.startsWith("human")
              ? "  m  %s  0x0000000000000000 0x0000000004000000 0x0000000004000000"
                  .formatted(pageSize)
              : Map.of("base-memory", 64 << 20));
    }

    @Override
    public void close() {}
  }

  @Test
  void plainGuestsGetNothingOfTheHugePages(@TempDir Path root) throws IOException {
    Files.writeString(
        Files.createDirectories(root.resolve("proc")).resolve("meminfo"), "MemTotal: 1048576 kB");
    Files.writeString(
        Files.createDirectories(root.resolve("sys/kernel/mm/hugepages/hugepages-2048kB"))
            .resolve("nr_hugepages"),
        "462");
    Set<String> here = new HashSet<>(Set.of("first", "huge"));
    var room = new MemoryRoom(new HostMemory(root.resolve("sys")), here::contains);
    var plain = new Qemu("4 KiB");
    assertThat(room.offered()).hasToString("huge2048k_mib=924 mib=100");
    assertThat(room.count("first", plain)).hasToString("mib=64");
    room.admit("huge", new Qemu("2 MiB"));
    assertThat(room.count("huge", new Qemu("2 MiB"))).hasToString("huge2048k_mib=64");
    assertThatIOException()
        .isThrownBy(() -> room.admit("second", plain))
        .withMessageContaining("36 MiB of memory outside");
    here.remove("first");
    room.admit("second", plain);
  }
}
