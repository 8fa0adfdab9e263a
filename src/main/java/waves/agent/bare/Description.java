package waves.agent.bare;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.qemu.MemoryBackend;
import waves.agent.qemu.MemoryRisks;
import waves.agent.qemu.QemuCommands;
import waves.agent.storage.Machine;
import waves.agent.storage.RealPath;

/**
 * What a source tells a destination of a guest, since the start program may give it other files.
 *
 * @param memoryFiles identifies each file that it writes its memory to. Null for none
 */
record Description(
    List<OpenDisks.Drive> drives,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<String> memoryFiles) {
  static Description of(OpenDisks disks, QemuCommands source) throws IOException {
    List<String> files = new ArrayList<>();
    for (MemoryBackend backend : MemoryBackend.withFiles(source)) {
      files.add(identify(backend.file()));
    }
    return new Description(disks.drives(), files);
  }

  OpenDisks disks() {
    return new OpenDisks(drives);
  }

  /** Refuses a QEMU in which the guest's memory would not be safe, or would be the source's own. */
  void requireOwnMemory(String vm, QemuCommands destination) throws IOException {
    List<MemoryBackend> backends = MemoryBackend.withFiles(destination);
    String why =
        MemoryRisks.obstacle(destination, _ -> false).map("as started here, "::concat).orElse("");
    for (MemoryBackend backend : backends) {
      if (why.isEmpty() && memoryFiles != null && memoryFiles.contains(identify(backend.file()))) {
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

  /** A file that the agent cannot see goes by its name in the nearest folder that it can. */
  private static String identify(String file) throws IOException {
    RealPath real = RealPath.of(file);
    return Machine.bootId()
        + Files.getAttribute(real.visible(), "fileKey")
        + real.visible().relativize(real.path());
  }
}
