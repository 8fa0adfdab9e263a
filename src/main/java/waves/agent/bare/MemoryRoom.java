package waves.agent.bare;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.qemu.HostMemory;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.RamBlock;
import waves.site.Dedicated;

/**
 * Counts a host's huge pages apart from its other memory, which is all that a plain guest can use.
 */
final class MemoryRoom {
  private static final long LARGEST_PLAIN_PAGE_KIB = 64;

  private final HostMemory host;
  private final Predicate<String> isHere;
  private final Map<String, Long> plainMib = new ConcurrentHashMap<>();

  MemoryRoom(HostMemory host, Predicate<String> isHere) {
    this.host = host;
    this.isHere = isHere;
  }

  Dedicated offered() throws IOException {
    Map<String, Long> amounts = new HashMap<>();
    for (long pageKib : host.pageSizesKib()) {
      amounts.put(HostMemory.key(pageKib), host.sizeKib(pageKib) >> 10);
    }
    return Dedicated.of(Maps.filterValues(amounts, mib -> mib > 0));
  }

  /** Returns what a guest takes, and counts that for as long as it is here. */
  Dedicated count(String vm, QemuCommands qmp) throws IOException {
    Dedicated used = usedBy(qmp);
    plainMib.put(vm, plainMibOf(used));
    return used;
  }

  /**
   * On a host with no huge pages only its row limits memory, which the operator may overcommit. The
   * kernel itself refuses a QEMU the huge pages that it lacks.
   */
  void admit(String vm, QemuCommands qmp) throws IOException {
    if (!host.hasHugePages()) {
      return;
    }
    long wantedMib = plainMibOf(usedBy(qmp));
    synchronized (this) {
      plainMib.keySet().removeIf(other -> other.equals(vm) || !isHere.test(other));
      long leftMib =
          Math.max(
              0, (host.sizeKib(0) >> 10) - plainMib.values().stream().mapToLong(mib -> mib).sum());
      if (wantedMib > leftMib) {
        throw GuestRefusedException.because(
            vm,
            "it has %d MiB of memory outside its huge pages left, and not %d"
                .formatted(leftMib, wantedMib));
      }
      plainMib.put(vm, wantedMib);
    }
  }

  private static long plainMibOf(Dedicated used) {
    return used.amounts().getOrDefault(Dedicated.ORDINARY_MIB, 0L);
  }

  private static Dedicated usedBy(QemuCommands qmp) throws IOException {

    Map<String, Long> amounts = new HashMap<>();
    for (RamBlock block : RamBlock.all(qmp)) {
      if (block.pageKib() > LARGEST_PLAIN_PAGE_KIB) {
        amounts.merge(HostMemory.key(block.pageKib()), block.bytes() >> 20, Long::sum);
      }
    }
    long restMib =
        (Facts.memoryBytes(qmp) >> 20) - amounts.values().stream().mapToLong(mib -> mib).sum();
    if (restMib > 0) {
      amounts.put(Dedicated.ORDINARY_MIB, restMib);
    }
    return Dedicated.of(amounts);
  }
}
