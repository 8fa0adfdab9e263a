package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import waves.agent.storage.RealPath;

/**
 * libvirt's log of one domain. When QEMU cannot load a guest it gives libvirt only an error number,
 * and prints the cause here.
 */
record DomainLog(Path file) {
  private static final Pattern QEMUS_LINE =
      Pattern.compile("(?m)^(?:\\S+Z )?\\S*qemu-[\\w-]+: (?!warning|info|terminating)(.+)");
  private static final String START = ": starting up libvirt";
  private static final int READ_BYTES = 16384;
  private static final int LINES = 2;
  private static final int MOST_CHARACTERS = 400;

  /** {@code folder} is the driver's. */
  static DomainLog of(String vm, Path folder) {
    return new DomainLog(
        RealPath.parse("%s/var/log/libvirt/qemu/%s.log".formatted(AllowedPaths.root(folder), vm)));
  }

  /** The first errors of the latest QEMU, which give the cause, or else where to look for them. */
  String cause() {
    String errors;
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(Math.max(0, Files.size(file) - READ_BYTES));
      String end = new String(in.readNBytes(READ_BYTES), UTF_8);
      errors =
          QEMUS_LINE
              .matcher(end.substring(Math.max(0, end.lastIndexOf(START))))
              .results()
              .map(line -> line.group(1))
              .limit(LINES)
              .collect(Collectors.joining("; "));
    } catch (IOException unreadable) {
      errors = "";
    }
    return errors.isEmpty()
        ? "see libvirt's log of the domain on that host"
        : "its log says: " + Ascii.truncate(errors, MOST_CHARACTERS, "...");
  }
}
