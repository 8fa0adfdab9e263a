package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Optional;
import waves.agent.storage.Disk;

/**
 * Has {@code qemu-img} read the headers that {@link Qcow2Header} cannot: other formats' and
 * devices'.
 */
public final class ImageHeaders {
  private ImageHeaders() {}

  /** The image beneath this one, if it has one. It throws if the header cannot be read. */
  public static Optional<StoredDrive.Image> backingOf(String path, String format)
      throws IOException {
    JsonNode image = ImageServer.describe(path, format);
    if (image.isMissingNode()) {
      throw new IOException("the agent cannot read " + path);
    }
    String name = image.path("backing-filename").asText();
    String folder = name.startsWith("/") ? "" : path.substring(0, path.lastIndexOf('/') + 1);
    return name.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new StoredDrive.Image(
                Disk.file(folder + name, true),
                image.path("backing-filename-format").asText("qcow2")));
  }
}
