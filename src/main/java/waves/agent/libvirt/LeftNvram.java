package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.storage.FileLocks;
import waves.agent.storage.Mounts;
import waves.agent.storage.RealPath;
import waves.site.Json;

/**
 * Sets aside the NVRAM that a guest leaves on a host, where libvirt would give it to the next VM of
 * that name. It does so only for a file that the guest's other host is known not to use.
 */
record LeftNvram(String vm, Attachment attachment) {
  private static final Logger LOG = LoggerFactory.getLogger(LeftNvram.class);

  /** A file that is of no use if the attempt leaves the guest on its other host. */
  record Spare(long attempt, String file, String identity) {}

  /** The identity of a file that is on this host's own storage, or else nothing. */
  static List<String> ifLocal(String file, Places places) throws IOException {
    return Mounts.OWN.isLocal(file) && !places.isShared(file)
        ? List.of(RealPath.of(file).identity())
        : List.of();
  }

  /** At a source. {@code theirs} is what {@link #ifLocal} says at its destination. */
  void expectUnlessShared(long attempt, String file, Places places, List<String> theirs)
      throws IOException {
    List<String> ours = ifLocal(file, places);
    if (!ours.isEmpty() && !theirs.isEmpty() && !ours.equals(theirs)) {
      expect(attempt, file);
    }
  }

  void expect(long attempt, String file) throws IOException {
    Json.write(note(), new Spare(attempt, file, RealPath.of(file).identity()));
  }

  /** It follows the settling of the definition. A failure leaves the file, and holds up no move. */
  void settle(long attempt, boolean isElsewhere, Libvirt libvirt) {
    try {
      Spare spare =
          Files.exists(note())
              ? Json.MAPPER.readValue(Files.readAllBytes(note()), Spare.class)
              : null;
      if (spare != null && spare.attempt == attempt) {
        if (isElsewhere && libvirt.find(vm).isEmpty()) {
          attachment.stateFiles.unlessNamed(spare.file, vm, libvirt, () -> setAside(spare));
        }
        Files.delete(note());
      }
    } catch (IOException e) {
      LOG.warn("cannot set aside the NVRAM of vm={} cause=\"{}\"", vm, e.toString());
    }
  }

  private void setAside(Spare spare) throws IOException {
    RealPath file = RealPath.of(spare.file);
    if (file.identity().equals(spare.identity) && !FileLocks.read().has(file.path())) {
      Path to = RealPath.parse(spare.file + ".left-" + spare.attempt);
      Files.move(RealPath.parse(spare.file), to);
      LOG.info("set aside an NVRAM vm={} to={}", vm, to);
    }
  }

  private Path note() {
    return attachment.notes.file(vm, "nvram");
  }
}
