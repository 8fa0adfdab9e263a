package waves.agent.libvirt;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.storage.RealPath;

/**
 * Makes every edit of one stored definition fail, from the agent's last look at it until it is
 * undefined. libvirt cannot undefine a domain only if it is unchanged, so an edit in between would
 * be confirmed to its owner and then lost.
 *
 * <p>libvirt stores an edit by writing a draft beside the definition's file, and renaming that. A
 * folder of the draft's name makes that write fail, and does not hinder the undefine.
 */
record EditStop(Libvirt libvirt, Path draft) implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(EditStop.class);
  private static final String DRAFT = ".new";

  /**
   * A host whose libvirt has no storage driver must still give its guests up, so this only warns.
   */
  static EditStop raise(Libvirt libvirt, Path definition) {
    var stop = new EditStop(libvirt, RealPath.parse(LibvirtFiles.text(definition) + DRAFT));
    try {
      if (Files.exists(definition)) {
        new LibvirtFiles(libvirt).makeFolder(stop.draft);
      }
    } catch (IOException e) {
      LOG.warn(
          "cannot keep edits out while a definition is removed file={} cause=\"{}\"",
          definition,
          e.getMessage());
    }
    return stop;
  }

  /** Removes those that an agent or a daemon has left by dying. */
  static void clearAll(Libvirt libvirt, Path definitions) {
    try {
      for (Path file : MoreFiles.listFiles(definitions)) {
        if (file.toString().endsWith(".xml" + DRAFT)) {
          new EditStop(libvirt, file).close();
        }
      }
    } catch (IOException e) {
      LOG.debug("cannot look for stops of edits in {}", definitions, e);
    }
  }

  @Override
  public void close() throws IOException {
    if (Files.isDirectory(draft)) {
      new LibvirtFiles(libvirt).delete(draft);
    }
  }
}
