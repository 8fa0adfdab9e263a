package waves.agent.disk;

import java.nio.file.Path;

/**
 * A copy that an arriving guest opens. It has all that the guest can read, and no backing image.
 *
 * @param from the path of the top image at the source
 */
public record MovedDisk(String from, Path to, String format, long sizeBytes) {}
