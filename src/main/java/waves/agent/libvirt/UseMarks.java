package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.storage.RealPath;
import waves.control.proto.UseMark;

/**
 * Reads what the runs of a shut-off domain have left on its host. libvirt logs every start,
 * whatever holds the domain's disks. The local disks show a run whose log is lost, and a write by
 * hand.
 */
final class UseMarks {
  private static final Logger LOG = LoggerFactory.getLogger(UseMarks.class);

  private UseMarks() {}

  /**
   * Empty if a run could leave no trace that the agent sees.
   *
   * @param localDisks the images in the local disk folder that the domain writes
   * @param writesOthers whether it writes any other image
   */
  static Optional<UseMark> read(DomainLog log, List<String> localDisks, boolean writesOthers) {
    try {
      UseMark.Builder mark = UseMark.newBuilder();
      if (log.isKept()) {
        mark.setLastStart(log.lastStart().map(UseMarks::hash).orElse(0L));
      } else if (writesOthers || localDisks.isEmpty()) {
        return Optional.empty();
      }
      Hasher disks = Hashing.farmHashFingerprint64().newHasher();
      for (String disk : localDisks) {
        disks.putString(lastWrite(RealPath.parse(disk)), UTF_8);
      }
      return Optional.of(mark.setDisks(disks.hash().asLong()).build());
    } catch (IOException e) {
      LOG.debug("cannot tell the last use of {}", log.file(), e);
      return Optional.empty();
    }
  }

  private static long hash(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong() | 1;
  }

  /** A reboot makes a device's node anew, and a change of owner is no write. */
  private static String lastWrite(Path disk) throws IOException {
    StatePlaces.requireAnswers(disk);
    try {
      var file = Files.readAttributes(disk, BasicFileAttributes.class);
      return file.isRegularFile() ? file.size() + " " + file.lastModifiedTime() + ";" : ";";
    } catch (NoSuchFileException none) {
      return "none;";
    }
  }
}
