package waves.agent.disk;

import java.io.IOException;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The images that keep their names for now, since nobody could tell whether they were free when
 * their guests left. Their moves are settled, so the agent itself comes back to them. The {@link
 * Shelf}'s notes tell a later agent of them.
 */
final class WaitingImages {
  private static final Logger LOG = LoggerFactory.getLogger(WaitingImages.class);

  /** What one attempt has left in one store. */
  record Left(String vm, long attempt, String store) {}

  /** Returns whether some of the images must go on waiting. */
  interface Retry {
    boolean stillWaits(Left images) throws IOException;
  }

  private final Shelf shelf;
  private final Set<String> storesRead = ConcurrentHashMap.newKeySet();
  private final Set<Left> waiting = ConcurrentHashMap.newKeySet();
  private final Set<Left> underWay = ConcurrentHashMap.newKeySet();

  WaitingImages(Shelf shelf) {
    this.shelf = shelf;
  }

  void add(String vm, long attempt, Collection<String> stores) {
    stores.forEach(store -> waiting.add(new Left(vm, attempt, store)));
  }

  /** Takes over what an earlier agent has left waiting in a store, once. */
  void inherit(String store) throws IOException {
    if (!storesRead.contains(store)) {
      shelf.notesIn(store).stream()
          .filter(Shelf.Entry::waiting)
          .forEach(entry -> waiting.add(new Left(entry.vm(), entry.attempt(), store)));
      storesRead.add(store);
    }
  }

  /** They are tried side by side, so that they share one reading and one poll of the hosts. */
  void retry(Retry retry, Runnable onChange) {
    for (Left images : waiting) {
      if (underWay.add(images)) {
        Workers.start(
            "set-aside",
            () -> {
              try {
                if (!retry.stillWaits(images)) {
                  waiting.remove(images);
                  onChange.run();
                }
              } finally {
                underWay.remove(images);
              }
            },
            failure -> LOG.debug("cannot set aside the images of vm={}", images.vm, failure));
      }
    }
  }
}
