package waves.scheduler.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** A small file beside the log, which a crash leaves as it was or as it was to be. */
record StoredMessage<M extends MessageLite>(Path file, Parser<M> parser) {
  /** With no file, the empty message. */
  M read() throws IOException {
    try {
      return parser.parseFrom(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    } catch (InvalidProtocolBufferException e) {
      throw new IOException(file + " is damaged: " + e.getMessage());
    }
  }

  void write(M message) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    DescriptorShortage.outlast(() -> Files.write(draft, message.toByteArray()));
    SnapshotFiles.sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    SnapshotFiles.sync(file.resolveSibling("."));
  }
}
