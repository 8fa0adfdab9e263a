package waves.agent.hypervisor;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import waves.control.proto.Attempt;
import waves.control.proto.CopyState;
import waves.control.proto.DeleteDisks;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.control.proto.OfferedDisk;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport.Stage;

/**
 * Copies guests' disks to and from this host. A transfer uses many streams, one after the other,
 * and each goes on from what the destination has flushed. The last is an attempt's, and carries the
 * guest's memory too.
 */
public interface DiskMoves extends Capability {
  /** Stands for the attempt of a stream that only seeds. */
  long NO_ATTEMPT = 0;

  /**
   * What a transfer's copies lack, in modelled bytes.
   *
   * @param sentBytes by the stream that is asked, or 0
   */
  record Backlog(Stage stage, long remainingBytes, double dirtyBytesPerS, long sentBytes) {}

  /** The transfers that the log knows. Wiped schedulers give a number out again, to any VM. */
  interface Known {
    boolean has(String vm, long transfer);
  }

  /** The source's end of one stream. One that only seeds never ends by itself. */
  interface Outflow extends ReadableByteChannel {
    /** Describes the disks for the destination. It is called first, and once. */
    List<OfferedDisk> offer() throws IOException;

    /** Takes the destination's latest state, without blocking. No byte comes before the first. */
    void heard(CopyState state);

    /** Carries the guest's memory too, and owns that channel. Its end is followed by the disks'. */
    void carry(ReadableByteChannel memory);

    /** Paces all that it reads of the disks, sent or not. 0 is no limit. It does not block. */
    default void limitReads(double bytesPerS) {}

    /** From now on the guest may be fit to stop at any time. It does not block. */
    default void memoryIsPastFirstPass() {}

    /** While the stop is near, it catches up and then comes to rest. It does not block. */
    default void expectStop(boolean near) {}

    /** False if {@link #awaitRest} could take much of a downtime limit. It does not block. */
    default boolean isPreparedForStop() {
      return true;
    }

    /** The guest is about to stop. It does not block. */
    void hurry();

    /** Follows {@link #hurry}, and returns when the guest may be stopped, or this is closed. */
    default void awaitRest() throws IOException {}

    /** It does not block. */
    Backlog backlog();

    /** It does not block. */
    @Override
    void close();
  }

  /** The destination's end of one stream. */
  interface Inflow extends WritableByteChannel {
    /** Passes the guest's memory on to a channel, which it then owns. */
    void carry(WritableByteChannel memory);

    /** Returns once every disk is complete and flushed, and ready for the guest to open. */
    void awaitWhole() throws IOException;

    /** It does not block. */
    @Override
    void close();
  }

  /** The disks of a running guest that could be copied. */
  List<GuestDisk> movableDisks(String vm) throws IOException;

  /**
   * Whether {@link #movableDisks} would now give another obstacle than it last did, or a store that
   * {@link #folders} had to give with no size has answered for the first time. It is asked every
   * few seconds, and does not block.
   */
  default boolean hasNews() {
    return false;
  }

  /**
   * By the disk's name, how many bytes a running guest has written since it started. It must not
   * touch the storage, which may be stalled.
   */
  Map<String, Long> writtenBytes(String vm) throws IOException;

  /** Whether a running guest has a network disk, copied or not, whose stall could freeze it. */
  default boolean mayStall(String vm) {
    return false;
  }

  /** Throws if the storage of one of a running guest's disks does not answer in a few seconds. */
  default void requireStorageAnswers(String vm) throws IOException {}

  /** A listing with only the disk folders, and the images that are set aside. */
  Listing folders();

  /**
   * Says, without blocking, how to tell the transfers that the log knows. The copies of any other,
   * which wiped or restored schedulers have forgotten, count as set aside.
   */
  default void recognise(Known transfers) {}

  /** Ends the VM's earlier stream from this host, and begins another. It does not block. */
  Outflow send(Transfer transfer, long attempt);

  /** At a source that has no stream. */
  Backlog backlog(Transfer transfer) throws IOException;

  /**
   * Ends the VM's earlier stream to this host, and begins another. For an attempt, it puts the
   * copies where the guest will open them.
   *
   * @param onState is given the first state before this returns, and later each change
   */
  Inflow receive(
      Transfer transfer, long attempt, List<OfferedDisk> offered, Consumer<CopyState> onState)
      throws IOException;

  /** At a destination. It throws if the copies could not be used as they lie. */
  default void requireRoom(Transfer transfer) throws IOException {}

  /** At a destination. Whether the copies were never made, or have gone since. */
  default boolean lacksCopies(Transfer transfer) throws IOException {
    return false;
  }

  /**
   * Follows {@link Hypervisor#settle}, and may be repeated like it. The images of a guest that has
   * left are set aside. The copies of one that has turned back are seeds again, unless it may have
   * run on them.
   */
  void settleDisks(Attempt attempt, Ending ending, boolean mayHaveRun) throws IOException;

  /** Clears up after a transfer, as the log has ended it, at either end. It may be repeated. */
  void end(Transfer transfer) throws IOException;

  void deleteSetAside(DeleteDisks order) throws IOException;
}
