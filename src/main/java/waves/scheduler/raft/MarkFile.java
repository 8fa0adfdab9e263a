package waves.scheduler.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import waves.scheduler.raft.wire.Mark;

/**
 * The high-water mark of a replica's term, vote and log, kept off its data disk. It is never
 * synced: it has to outlive the process, and counts only in the file, and within the boot of the
 * machine, in which it was written.
 */
final class MarkFile implements AutoCloseable {
  private static final int VERSION = 1;
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final Path path;
  private final String bootId;
  private final String fileId;
  // Not a FileChannel, which would close when Ratis interrupts a thread that writes here.
  private final RandomAccessFile file;

  MarkFile(Path runtimeFolder, String id) throws IOException {
    path = Files.createDirectories(runtimeFolder).resolve(id + ".mark");
    bootId = Files.exists(BOOT_ID) ? Files.readString(BOOT_ID).strip() : "";
    file = new RandomAccessFile(path.toFile(), "rw");
    // A file system that keeps no birth time gives this one in its place.
    Files.setLastModifiedTime(path, FileTime.fromMillis(0));
    BasicFileAttributes made = Files.readAttributes(path, BasicFileAttributes.class);
    fileId = made.fileKey() + " " + made.creationTime();
  }

  /** The mark, if a readable one was left during this boot. */
  Optional<Mark> read() throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      return Optional.ofNullable(Mark.parseDelimitedFrom(in))
          .filter(mark -> mark.getVersion() == VERSION && mark.getBootId().equals(bootId))
          .filter(mark -> mark.getFile().isEmpty() || mark.getFile().equals(fileId));
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }

  /** One write call, so that a killed process leaves the old mark or the new. */
  void write(long generation, long term, String vote, TermIndex logEnd) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Mark.newBuilder()
        .setVersion(VERSION)
        .setBootId(bootId)
        .setFile(fileId)
        .setGeneration(generation)
        .setTerm(term)
        .setVote(vote)
        .setLogEnd(Positions.toWire(logEnd))
        .build()
        .writeDelimitedTo(bytes);
    file.seek(0);
    file.write(bytes.toByteArray());
  }

  void erase() throws IOException {
    file.setLength(0);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
