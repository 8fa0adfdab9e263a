package waves.agent.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import waves.control.proto.DeleteDisks;

/** Paces the orders to delete set-aside images, which the leader repeats until they have gone. */
final class Deletions {
  /** Each try reads every guest, perhaps of many hosts. */
  private static final Duration AGAIN_AFTER = Duration.ofSeconds(5);

  /** Deletes what an order names in one store, and returns whether it had to leave any. */
  interface Step {
    boolean isHeldUpIn(String store) throws IOException;
  }

  private final Folders folders;
  private final Set<DeleteDisks> underWay = ConcurrentHashMap.newKeySet();

  Deletions(Folders folders) {
    this.folders = folders;
  }

  void obey(DeleteDisks order, Step step) throws IOException {
    if (!underWay.add(order)) {
      return;
    }
    boolean heldUp = false;
    try {
      for (String store : folders.storeOf(order.getPath()).map(Set::of).orElse(folders.stores())) {
        heldUp |= step.isHeldUpIn(store);
      }
    } finally {
      if (heldUp) {
        CompletableFuture.delayedExecutor(AGAIN_AFTER.toMillis(), MILLISECONDS)
            .execute(() -> underWay.remove(order));
      } else {
        underWay.remove(order);
      }
    }
  }
}
