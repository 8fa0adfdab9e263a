package waves.agent.hypervisor;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Tells what a host's guests are doing. Its calls run beside all others, and hold up none. */
public interface GuestMonitoring extends Capability {
  /**
   * Waits until a guest has started or ended, and returns the names of all. It is only a hint that
   * they should be listed, and runs all the time, so it must cost little.
   */
  Set<String> awaitGuestsOtherThan(Set<String> known) throws IOException;

  /**
   * A running guest's MAC addresses, and its IP addresses if they are known, to match flow samples
   * to it. It is asked at each listing.
   */
  List<String> addresses(String vm) throws IOException;

  /** The cards that a move could cut off. It also answers for a guest that is stopped. */
  default List<NetworkCard> cards(String vm) throws IOException {
    return List.of();
  }

  /** Watches a running guest for a while, and returns how many distinct bytes it wrote. */
  long sampleDirtyBytes(String vm, double windowS) throws IOException;

  /** The pages of a sample that are not empty, and the size of the others. */
  record Pages(ByteString filled, long emptyBytes) {}

  /**
   * Some of a running guest's memory, to judge how far it compresses: runs of pages drawn evenly
   * over all of it. It never stops the guest.
   */
  Pages samplePages(String vm, int mostBytes) throws IOException;
}
