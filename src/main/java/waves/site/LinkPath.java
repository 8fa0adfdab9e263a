package waves.site;

import java.util.List;

/**
 * A way between two halls. A byte that takes it counts on each of its links.
 *
 * @param links in the order in which a byte crosses them
 */
public record LinkPath(String name, List<Link> links) {
  /** A link between two halls is a path by itself, under its own name. */
  public static LinkPath of(Link link) {
    return new LinkPath(link.name(), List.of(link));
  }
}
