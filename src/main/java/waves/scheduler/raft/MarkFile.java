package waves.scheduler.raft;

import com.google.common.io.MoreFiles;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import waves.scheduler.raft.wire.Mark;

/**
 * The high-water mark of a replica's term, vote and log, kept off its data disk. It is never
 * synced: it has to outlive the process, and counts only in the file, and within the boot of the
 * machine, in which it was written.
 *
 * <p>The file's name counts its writes. So a backup that is copied over the folder lands beside the
 * mark, and not in it.
 */
final class MarkFile implements AutoCloseable {
  private static final int VERSION = 1;
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final Path first;
  private final String bootId;
  private final String fileId;
  // Not a FileChannel, which would close when Ratis interrupts a thread that writes here.
  private final RandomAccessFile file;
  private long writes;

  MarkFile(Path runtimeFolder, String id) throws IOException {
    first = Files.createDirectories(runtimeFolder).resolve(id + ".mark");
    var counted = Pattern.compile(Pattern.quote(id) + "\\.mark-(\\d{1,18})");
    for (Path each : MoreFiles.listFiles(runtimeFolder)) {
      Matcher name = counted.matcher(String.valueOf(each.getFileName()));
      if (name.matches()) {
        writes = Math.max(writes, Long.parseLong(name.group(1)));
      }
    }
    Path path = pathAfter(writes);
    bootId = Files.exists(BOOT_ID) ? Files.readString(BOOT_ID).strip() : "";
    file = new RandomAccessFile(path.toFile(), "rw");
    // A file system that keeps no birth time gives this one in its place.
    Files.setLastModifiedTime(path, FileTime.fromMillis(0));
    BasicFileAttributes made = Files.readAttributes(path, BasicFileAttributes.class);
    fileId = made.fileKey() + " " + made.creationTime();
  }

  /** The mark, if a readable one was left during this boot. */
  Optional<Mark> read() throws IOException {
    byte[] bytes = new byte[Math.toIntExact(file.length())];
    file.seek(0);
    file.readFully(bytes);
    try {
      return Optional.ofNullable(Mark.parseDelimitedFrom(new ByteArrayInputStream(bytes)))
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
    count();
  }

  void erase() throws IOException {
    file.setLength(0);
    count();
  }

  private void count() throws IOException {
    try {
      Files.move(pathAfter(writes), pathAfter(writes + 1), StandardCopyOption.ATOMIC_MOVE);
      writes++;
    } catch (NoSuchFileException _) {
      // Somebody has taken it away. A replica that runs needs none, and it is to prove nothing.
      file.setLength(0);
    }
  }

  private Path pathAfter(long count) {
    return count == 0 ? first : Path.of(first + "-" + count);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
