package waves.agent.qemu;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import waves.agent.kinds.Copying;
import waves.agent.kinds.ProvedKinds;
import waves.agent.kinds.Trait.Aspect;
import waves.agent.storage.Mounts;

/** Passes only the kinds of memory that are known to survive a live move. */
public final class MemoryRisks {
  private MemoryRisks() {}

  /**
   * Why the guest should not move live, if so.
   *
   * @param exported tells the local files that other hosts reach too
   */
  public static Optional<String> obstacle(QemuCommands qmp, Predicate<String> exported)
      throws IOException {
    List<MemoryBackend> backends = MemoryBackend.all(qmp);
    for (MemoryBackend backend : backends) {
      String file = backend.file();
      String unproved =
          ProvedKinds.obstacle(List.of(Aspect.MEMORY.is(backend.type())), Copying.MIGRATION);
      if (!unproved.isEmpty()) {
        return Optional.of("its memory %s %s".formatted(backend.id(), unproved));
      } else if (!file.isEmpty() && (!isLocal(file) || exported.test(file))) {
        return Optional.of(
            "it writes its memory to %s, which is not known to be this host's alone, so a live move could undo its writes. Map that file privately, or give the full path of one on a local file system"
                .formatted(file));
      }
    }
    return QemuFeatures.emulates(qmp) && !isTrackedByEmulation(qmp, backends)
        ? Optional.of(
            "it is emulated, and QEMU would then lose writes or crash in a live move, since its"
                + " memory is in several blocks, as with a DIMM, a second NUMA node or more video"
                + " memory than main memory. That needs KVM")
        : Optional.empty();
  }

  private static boolean isLocal(String file) {
    return file.matches("/dev/dax[\\d.]+") || Mounts.OWN.isLocal(file);
  }

  /**
   * After a look for dirty pages in any block, emulation resumes tracking as if that block were at
   * offset 0. It so misses writes to every other block, and aborts if one is larger than the first.
   */
  private static boolean isTrackedByEmulation(QemuCommands qmp, List<MemoryBackend> backends)
      throws IOException {
    List<String> unplugged =
        qmp.call("query-memory-devices")
            .valueStream()
            .map(device -> device.path("data"))
            .filter(data -> data.path("size").asLong() + data.path("requested-size").asLong() == 0)
            .map(data -> data.path("memdev").asText())
            .toList();
    List<RamBlock> blocks = RamBlock.all(qmp);
    long firstBytes =
        blocks.stream().filter(block -> block.offset() == 0).mapToLong(RamBlock::bytes).sum();
    return blocks.stream()
        .filter(block -> block.offset() > 0 && !block.isFlash())
        .allMatch(block ->
            backends.stream()
                .filter(backend -> block.isOf(backend.id()))
                .findAny()
                .map(backend -> unplugged.contains(backend.object()))
                .orElse(block.bytes() <= firstBytes));
  }
}
