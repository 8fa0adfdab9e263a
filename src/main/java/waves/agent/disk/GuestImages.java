package waves.agent.disk;

import java.util.List;
import waves.agent.storage.Disk;

/**
 * The images that one guest needs, now or later, down to the end of each backing chain.
 *
 * @param ofSnapshots those that its snapshots name. It writes one of these only if a snapshot is
 *     deleted or reverted to
 * @param doubt why it may need others too, as the end of a sentence about the guest. It is empty if
 *     these are all
 */
public record GuestImages(List<Disk> disks, List<Disk> ofSnapshots, String doubt) {
  public GuestImages(List<Disk> disks, String doubt) {
    this(disks, List.of(), doubt);
  }

  public GuestImages(List<Disk> disks) {
    this(disks, "");
  }
}
