package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.Flash;
import waves.agent.qemu.MemoryBackend;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuProcess;
import waves.agent.storage.RealPath;

/**
 * The files other than disks that a guest's next boot reads: its NVRAM, its TPM's state and its
 * persistent memory. They travel in QEMU's stream, and neither QEMU nor swtpm syncs what arrives.
 */
public final class BootFiles {
  private static final Logger LOG = LoggerFactory.getLogger(BootFiles.class);

  private BootFiles() {}

  /** For a guest that has arrived and been resumed, since only then does QEMU write its NVRAM. */
  public static void sync(QemuCommands qmp) throws IOException {
    for (Flash flash : Flash.all(qmp)) {
      sync(flash.file()); // QEMU's own flush, which an image's tables need, would hide an error.
      var _ = qmp.human("qemu-io %s flush".formatted(flash.node()));
    }
    for (String channel : qmp.call("query-tpm").findValuesAsText("chardev")) {
      JsonNode socket =
          qmp.call("qom-get", Map.of("path", "/chardevs/" + channel, "property", "addr"));
      for (String state : QemuProcess.tpmStates(socket.path("path").asText())) {
        sync(state);
      }
    }
    for (JsonNode device : qmp.call("query-memory-devices")) {
      if (device.path("type").asText().matches("nvdimm|virtio-pmem")) {
        for (MemoryBackend backend : MemoryBackend.withFiles(qmp)) {
          if (backend.object().equals(device.at("/data/memdev").asText())) {
            sync(backend.file());
          }
        }
      }
    }
  }

  /** Syncs a file, or a folder's files, and the folders that lead there, which may be as new. */
  private static void sync(String name) throws IOException {
    if (!name.startsWith("/") || name.startsWith("/dev/")) {
      return;
    }
    try {
      Path path = RealPath.parse(name).toRealPath();
      if (Files.isDirectory(path)) {
        for (Path file : MoreFiles.listFiles(path)) {
          syncIfFile(file);
        }
      }
      Object device = Files.getAttribute(path, "unix:dev");
      for (Path part = path;
          part != null && Files.getAttribute(part, "unix:dev").equals(device);
          part = part.getParent()) {
        Folders.sync(part);
      }
    } catch (AccessDeniedException | NoSuchFileException hidden) {
      LOG.warn(
          "cannot sync {}, which the agent may not read cause=\"{}\"", name, hidden.toString());
    }
  }

  private static void syncIfFile(Path file) throws IOException {
    try {
      if (Files.isRegularFile(file)) {
        Folders.sync(file);
      }
    } catch (NoSuchFileException renamed) {
      // swtpm replaces its files through temporary ones.
    }
  }
}
