package waves.agent.disk;

import java.io.IOException;
import java.util.List;

/** Records what a guest writes during one stream, for the rounds that follow the first pass. */
interface WriteTracker {
  /** For a stream that has no disk which a QEMU writes. */
  WriteTracker NONE =
      new WriteTracker() {
        @Override
        public long dirtyBytes() {
          return 0;
        }

        @Override
        public long rotate() {
          return Checkpoint.newId();
        }

        @Override
        public void putOff(long round, Drive drive) {}

        @Override
        public void add(Checkpoint point) {}

        @Override
        public void keepOnly(List<Checkpoint> points) {}
      };

  /** What the next round has so far. It throws if some writes may have been missed. */
  long dirtyBytes() throws IOException;

  /** The same for while the guest runs, when it may be rough and need not notice missed writes. */
  default long estimateDirtyBytes() throws IOException {
    return dirtyBytes();
  }

  /** Ends the recording of a round, begins the next, and returns the one that has ended. */
  long rotate() throws IOException;

  /** Leaves one disk's share of a round that has ended to the next round. */
  void putOff(long round, Drive drive) throws IOException;

  /** Begins to record for a checkpoint, with the writes that no round has taken yet. */
  void add(Checkpoint point) throws IOException;

  /**
   * Drops all that neither these checkpoints nor the next round need. The destination has confirmed
   * the first of them.
   */
  void keepOnly(List<Checkpoint> points) throws IOException;
}
