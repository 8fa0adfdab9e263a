package waves.agent.bare;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.MemoryBackend;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuProcess;

/**
 * Has a destination's QEMU allocate a guest's memory while the migration still waits for its lease.
 * The stream would otherwise stop for a page fault at each new page, and leave its lease unused.
 *
 * <p>QEMU can only allocate all of it. So this is done only for a guest that already has nearly all
 * of its memory at its source, and a sparse or ballooned guest stays as small as it is. See
 * journal/one-path.md.
 *
 * @param proc the host's {@code /proc}
 */
record Preallocation(Path proc) {
  static final Preallocation OWN = new Preallocation(Path.of("/proc"));

  private static final Logger LOG = LoggerFactory.getLogger(Preallocation.class);

  private static final String IN_HANDSHAKE = "resident-bytes=";
  private static final double LEAST_RESIDENT_SHARE = 0.95;

  /** In a smaller guest, QEMU's own memory could pass for the guest's. */
  private static final long LEAST_BYTES = 512 << 20;

  /** A host that would have less than this share of its memory left takes pages as they come. */
  private static final double SPARE_SHARE = 0.05;

  /** A file's pages may be on a disk. */
  private static final Set<String> ANONYMOUS = Set.of("memory-backend-ram", "memory-backend-memfd");

  /** The other cores are left to the host's guests. */
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  /** What a source adds to its guest's description: nothing, if it cannot see the process. */
  List<String> offer(QemuCommands source) throws IOException {
    long thread = source.call("query-cpus-fast").path(0).path("thread-id").asLong();
    // In a container, QEMU gives an id that may belong to another process here.
    if (!QemuProcess.commandLine(thread).contains("-mon")) {
      return List.of();
    }
    return List.of(IN_HANDSHAKE + bytesIn(thread + "/status", "RssAnon|RssShmem"));
  }

  /** It may take about a second for each GiB. If QEMU refuses, the migration goes on without. */
  void apply(QemuCommands destination, List<String> postscript) throws IOException {
    long residentBytes = residentBytes(postscript);
    if (residentBytes < LEAST_BYTES) {
      return;
    }
    long bytes = 0;
    for (JsonNode backend : destination.call("query-memdev")) {
      bytes += backend.path("size").asLong();
    }
    if (residentBytes < LEAST_RESIDENT_SHARE * (double) bytes
        || bytesIn("meminfo", "MemAvailable") - bytes
            < SPARE_SHARE * (double) bytesIn("meminfo", "MemTotal")
        || hasUnpluggedParts(destination)) {
      return;
    }
    try {
      for (MemoryBackend backend : MemoryBackend.all(destination)) {
        if (ANONYMOUS.contains(backend.type())) {
          set(destination, backend, "prealloc-threads", THREADS);
          set(destination, backend, "prealloc", true);
        }
      }
    } catch (QemuCommands.Refusal refusal) {
      LOG.info("a guest's memory is allocated as it arrives, because {}", refusal.getMessage());
    }
  }

  private static long residentBytes(List<String> postscript) {
    return postscript.stream()
        .filter(word -> word.startsWith(IN_HANDSHAKE))
        .map(word -> Longs.tryParse(word.substring(IN_HANDSHAKE.length())))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(0L);
  }

  /** A virtio-mem device allocates and frees the blocks of its backend by itself. */
  private static boolean hasUnpluggedParts(QemuCommands qmp) throws IOException {
    return qmp.call("query-memory-devices").findValuesAsText("type").contains("virtio-mem");
  }

  private static void set(QemuCommands qmp, MemoryBackend backend, String property, Object value)
      throws IOException {
    qmp.call("qom-set", Map.of("path", backend.object(), "property", property, "value", value));
  }

  /** The sum of some of a file's fields, or 0 if the file is hidden from the agent. */
  private long bytesIn(String file, String fields) {
    try {
      return Pattern.compile("(?m)^(?:" + fields + "):\\s*(\\d+) kB")
          .matcher(Files.readString(proc.resolve(file), ISO_8859_1))
          .results()
          .mapToLong(field -> Long.parseLong(field.group(1)) << 10)
          .sum();
    } catch (IOException hidden) {
      return 0;
    }
  }
}
