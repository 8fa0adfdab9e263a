package waves.agent.storage;

import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/**
 * A path with its links followed, as far as the agent can see. Its last names need not exist, since
 * libvirt makes some files, and they may lie in a folder that only QEMU may enter.
 *
 * @param visible the nearest part of it that exists, and that the agent can see
 */
public record RealPath(Path path, Path visible) {
  /** As many as Linux follows. */
  private static final int MOST_LINKS = 40;

  /** Throws if a link dangles or loops, or if the path goes up where the agent cannot follow. */
  public static RealPath of(String absolute) throws IOException {
    return of(absolute, 0);
  }

  private static RealPath of(String absolute, int links) throws IOException {
    if (links > MOST_LINKS) {
      throw new IOException(absolute + " is in a loop of links");
    }
    Path given = parse(absolute);
    Path seen = given;
    while (!Files.exists(seen, LinkOption.NOFOLLOW_LINKS) && seen.getParent() instanceof Path up) {
      seen = up;
    }
    Path rest =
        seen.equals(given) ? Path.of("") : given.subpath(seen.getNameCount(), given.getNameCount());
    for (Path name : rest) {
      if (name.toString().equals("..")) {
        throw new IOException("the agent cannot follow " + absolute);
      }
    }
    if (Files.isSymbolicLink(seen) && !Files.exists(seen) && !Files.notExists(seen)) {
      return of(text(seen.resolveSibling(Files.readSymbolicLink(seen)).resolve(rest)), links + 1);
    }
    Path visible = seen.toRealPath();
    return new RealPath(visible.resolve(rest).normalize(), visible);
  }

  /** Where a name leads, or the name itself if it cannot be followed. */
  public static Path followed(String absolute) {
    try {
      return of(absolute).path();
    } catch (IOException dangling) {
      return parse(absolute);
    }
  }

  /** Goes by a URI, since a name outside the agent's locale is no path to Java otherwise. */
  public static Path parse(String absolute) {
    String escaped = UrlEscapers.urlPathSegmentEscaper().escape(absolute).replace("%2F", "/");
    return Path.of(URI.create("file://" + escaped.replaceAll("/+", "/")));
  }

  /** The reverse of {@link #parse}. */
  static String text(Path path) {
    return path.toUri().getPath().replaceFirst("(?<=.)/$", "");
  }

  boolean isVisible() {
    return path.equals(visible);
  }

  /**
   * Tells a local file from all others of any machine. One that the agent cannot see goes by its
   * name in the nearest folder that it can.
   */
  public String identity() throws IOException {
    return Machine.bootId() + Files.getAttribute(visible, "fileKey") + visible.relativize(path);
  }
}
