package waves.agent.disk;

import static waves.agent.disk.DiskRecord.number;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import waves.agent.storage.RealPath;
import waves.control.proto.CopyState;
import waves.control.proto.FileState;
import waves.control.proto.OfferedFile;

/**
 * Sends those of a guest's read-only files that its destination lacks. See {@link
 * ReadOnlyReceiver}.
 *
 * @param state gives the destination's latest
 */
record ReadOnlySender(
    List<OfferedFile> files, Multiplexer stream, Supplier<CopyState> state, BacklogMeter meter) {
  /** Waits for as long as the stream's limit on reads requires. */
  interface Pacer {
    void pace(int readBytes) throws IOException;
  }

  /** An agent of an earlier release takes none, and must have them already. */
  boolean areTaken() {
    return state.get().getFilesCount() == files.size();
  }

  boolean areHeld() {
    return !areTaken() || state.get().getFilesList().stream().allMatch(FileState::getHeld);
  }

  long lackingBytes() {
    return IntStream.range(0, areTaken() ? files.size() : 0)
        .filter(i -> !stateOf(i).getHeld())
        .mapToLong(i -> files.get(i).getLengthBytes())
        .sum();
  }

  private FileState stateOf(int file) {
    return state.get().getFiles(file);
  }

  /** Returns once the destination holds them all. {@code rest} waits a moment for its news. */
  void sendAll(Pacer pacer, Workers.Task rest) throws IOException {
    for (int i = 0; areTaken() && i < files.size(); i++) {
      while (stateOf(i).getStateCase() == FileState.StateCase.STATE_NOT_SET) {
        stream.put(DiskRecord.FILE_ASK, number(i));
        rest.run();
      }
      if (stateOf(i).hasWantedFrom()) {
        send(i, stateOf(i).getWantedFrom(), pacer);
      }
      while (!stateOf(i).getHeld()) {
        rest.run();
      }
      meter.lacks(lackingBytes());
    }
  }

  private void send(int index, long from, Pacer pacer) throws IOException {
    OfferedFile original = files.get(index);
    long lackingBytes = lackingBytes();
    try (var file = SparseFile.toRead(RealPath.parse(original.getPath()))) {
      for (long at = from; at < original.getLengthBytes(); ) {
        Nbd.Status stretch = file.status(at, original.getLengthBytes());
        file.read(
            stretch.marked(),
            (offset, piece) -> {
              pacer.pace(piece.remaining());
              stream.put(DiskRecord.FILE_DATA, number(offset), piece);
              meter.lacks(lackingBytes - offset);
            });
        at = stretch.end();
      }
    }
    stream.put(DiskRecord.FILE_END);
  }
}
