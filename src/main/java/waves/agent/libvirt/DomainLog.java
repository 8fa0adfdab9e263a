package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import waves.agent.storage.RealPath;

/**
 * libvirt's log of one domain, which records each start. When QEMU cannot load a guest it gives
 * libvirt only an error number, and prints the cause here.
 */
record DomainLog(Path file) {
  private static final Pattern QEMUS_LINE =
      Pattern.compile("(?m)^(?:\\S+Z )?\\S*qemu-[\\w-]+: (?!warning|info|terminating)(.+)");
  private static final String START = ": starting up libvirt";
  private static final int READ_BYTES = 16384;

  /** virtlogd rotates a log at half this size, unless it is told otherwise. */
  private static final int MOST_BYTES = 4 << 20;

  private static final int LINES = 2;
  private static final int MOST_CHARACTERS = 400;

  /** {@code folder} is the driver's. */
  static DomainLog of(String vm, Path folder) {
    return in(new StatePlaces(AllowedPaths.root(folder)).logs(), vm);
  }

  static DomainLog in(Path logs, String vm) {
    return new DomainLog(RealPath.parse("%s/%s.log".formatted(LibvirtFiles.text(logs), vm)));
  }

  /** Whether the agent sees libvirt's folder of logs, so that a missing log means something. */
  boolean isKept() {
    return file.getParent() instanceof Path folder && Files.isDirectory(folder);
  }

  /**
   * The time at which libvirt last started the domain, as it logged that. QEMU can add lines for a
   * moment after the domain is shut off, so the file's own time would not do. It stands in only if
   * the start has been rotated out of the file.
   */
  Optional<String> lastStart() throws IOException {
    try {
      long size = Files.size(file);
      for (long bytes : new long[] {READ_BYTES, MOST_BYTES}) {
        String end = end(size, bytes);
        int start = end.lastIndexOf(START);
        int line = end.lastIndexOf('\n', start) + 1;
        if (start >= 0 && (line > 0 || size <= bytes)) {
          return Optional.of(end.substring(line, start));
        }
      }
      return size == 0 ? Optional.empty() : Optional.of(Files.getLastModifiedTime(file).toString());
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  private String end(long size, long bytes) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(Math.max(0, size - bytes));
      return new String(in.readNBytes((int) Math.min(size, bytes)), UTF_8);
    }
  }

  /** The first errors of the latest QEMU, which give the cause, or else where to look for them. */
  String cause() {
    String errors;
    try {
      String end = end(Files.size(file), READ_BYTES);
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
