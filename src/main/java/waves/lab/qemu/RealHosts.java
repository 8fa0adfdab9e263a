package waves.lab.qemu;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import waves.lab.hypervisor.Traps;
import waves.world.GuestLoad;

/** Hosts whose guests are QEMU processes. The lab boots them, and the agents move them. */
interface RealHosts extends Closeable {
  /** Lets these traps hold switchovers. It must come before the agents and guests concerned. */
  void tap(Traps traps) throws IOException;

  /** Has the taps compare every move, as {@link MoveCheck} says. */
  void compareMoves();

  /** Completes once the guest has filled its memory and checked it. */
  CompletableFuture<Boolean> boot(
      String vm, String host, long memoryBytes, double emptyShare, GuestLoad load)
      throws IOException;

  /** Kills one copy of a guest, as a fault. */
  void crash(String vm, String host);

  /** Finishes the record, and then ends every QEMU. */
  @Override
  void close() throws IOException;
}
