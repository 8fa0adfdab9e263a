package waves.control.host;

import java.util.List;
import waves.control.proto.DeleteDisks;
import waves.control.proto.ImageAnswer;
import waves.control.proto.ImageQuestion;
import waves.control.proto.Lane;
import waves.control.proto.Transfer;

/**
 * What a {@link HostAgent} asks of a host that moves disks, by the rules of {@link HostEffects}.
 */
public interface TransferEffects {
  /** This incarnation has heard of a transfer that has not ended, as its source or destination. */
  void begin(Transfer transfer);

  /** As {@link HostEffects#lease}. The source copies for as long as it has lanes. */
  double lease(Transfer transfer, List<Lane> lanes, double untilS);

  void compress(Transfer transfer, boolean compress);

  /** Paces what the source reads and does not send, as in a check by hashes. 0 is no limit. */
  default void limitReads(Transfer transfer, double bytesPerS) {}

  /** At the source. Answered by {@link HostAgent#transferProgressed}. */
  void poll(Transfer transfer);

  /**
   * Clears up, at either end, once the source has no lanes. Answered by {@link
   * HostAgent#transferCleared} when it has succeeded.
   */
  void end(Transfer transfer);

  /** Answered by {@link HostAgent#disksChanged}. */
  void deleteSetAside(DeleteDisks order);

  /** Finds out whether this host's guests need the images, and tells that scheduler. */
  default void asked(String scheduler, ImageQuestion question) {}

  /** The leader's answer to {@link HostAgent#ask(ImageQuestion)}. */
  default void answered(ImageAnswer answer) {}
}
