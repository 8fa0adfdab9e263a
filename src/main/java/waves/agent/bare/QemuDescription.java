package waves.agent.bare;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.qemu.Idle;
import waves.agent.qemu.MemoryBackend;
import waves.agent.qemu.MemoryRisks;
import waves.agent.qemu.Postscript;
import waves.agent.qemu.QemuCommands;
import waves.agent.storage.RealPath;
import waves.agent.storage.Tokens;
import waves.site.Json;

/**
 * What a source tells a destination of a guest, since the start program may give it other files.
 *
 * @param postscript identifies each file that it writes its memory to, and may have {@link
 *     Tokens#OFFER} and an offer of {@link Multifd} channels
 * @param idle why the guest is not executing, or null if it is
 */
record QemuDescription(OpenDisks disks, List<String> postscript, @Nullable Idle idle) {
  /**
   * An agent that is too old to keep a paused guest stopped refuses this field, and so the guest.
   */
  private static final String PAUSED = "paused";

  static QemuDescription read(byte[] message) throws IOException {
    ObjectNode first = Json.MAPPER.readValue(message, ObjectNode.class);
    List<String> files = new ArrayList<>(Postscript.of(message));
    first
        .path("memory_files")
        .forEach(file -> files.add(file.asText())); // One release has them there.
    Idle idle =
        first.has(PAUSED) ? Json.MAPPER.treeToValue(first.remove(PAUSED), Idle.class) : null;
    return new QemuDescription(
        Json.MAPPER.treeToValue(first.without("memory_files"), OpenDisks.class), files, idle);
  }

  byte[] write() throws IOException {
    ObjectNode first = Json.MAPPER.valueToTree(disks);
    return Postscript.after(idle == null ? first : first.putPOJO(PAUSED, idle), postscript);
  }

  static QemuDescription of(
      OpenDisks disks, QemuCommands source, @Nullable Idle idle, List<String> offers)
      throws IOException {
    List<String> files = new ArrayList<>(List.of(Tokens.OFFER));
    files.addAll(offers);
    for (MemoryBackend backend : MemoryBackend.withFiles(source)) {
      files.add(RealPath.of(backend.file()).identity());
    }
    return new QemuDescription(disks, files, idle);
  }

  /** Refuses a QEMU in which the guest's memory would not be safe, or would be the source's own. */
  void requireOwnMemory(String vm, QemuCommands destination) throws IOException {
    List<MemoryBackend> backends = MemoryBackend.withFiles(destination);
    String why =
        MemoryRisks.obstacle(destination, _ -> false).map("as started here, "::concat).orElse("");
    for (MemoryBackend backend : backends) {
      if (why.isEmpty() && postscript.contains(RealPath.of(backend.file()).identity())) {
        why =
            "its memory would be copied into %s, in which it still runs: have the start program give each host a file of its own"
                .formatted(backend.file());
      }
    }
    if (!why.isEmpty()) {
      for (MemoryBackend backend : backends) {
        backend.keepData(destination);
      }
      throw GuestRefusedException.because(vm, why);
    }
  }
}
