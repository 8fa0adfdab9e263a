package waves.planner.links;

import java.util.List;
import waves.site.Flow;

/**
 * The traffic as it was known at one moment. Any thread may ask, and the first answer is costly.
 */
public interface SampledTraffic {
  /** By the flow samples alone. */
  List<Flow> measured();

  /** The samples, weighed against the inventory's traffic data. */
  List<Flow> likely();

  /** The chatter that a VM may add by flows which the samples have yet to catch. */
  double unseenBytesPerSAVm();

  /** Whether every host that has a VM left to move gives samples. */
  default boolean coversTheHall() {
    return false;
  }

  /** Pays for the first answers on this thread, so that the leader's own gets them at once. */
  default void workOut() {
    unseenBytesPerSAVm();
    coversTheHall();
  }
}
