package waves.agent.hypervisor;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import waves.control.proto.AskedImage;
import waves.control.proto.ImageUse;

/**
 * A host's part in finding out whether any guest, on any host, needs an image of a shared store.
 */
public interface SharedImages extends Capability {
  /** The way to ask all hosts of a store. */
  interface Peers {
    /** A verdict for each image in turn. It does not block, and never fails: that is "unknown". */
    CompletableFuture<List<ImageUse>> ask(String store, List<AskedImage> images);
  }

  /** Until this is called, no image of a shared store is free. */
  void consult(Peers peers);

  /** What this host's own guests need, as read after this call began. */
  List<ImageUse> usesHere(String store, List<AskedImage> images) throws IOException;

  /**
   * Tries again to set aside the images of which nobody could tell whether they were free, when
   * their guests left. It does not block.
   *
   * @param onChange is run for each guest whose images no longer wait
   */
  void setAsideWaiting(Runnable onChange);
}
