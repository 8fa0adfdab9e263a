package waves.released.site;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A way from one hall to another, or within one. A byte that takes it counts on each of its links.
 *
 * @param name the same in both directions
 * @param links in the order in which a byte crosses them
 */
public record LinkPath(String name, String from, String to, List<Link> links) {
  /** The name of the way between two hosts of one hall, which has no link. */
  public static final String IN_HALL = "in-hall";

  /** A link is a path by itself, under its own name. */
  public static LinkPath of(Link link) {
    return new LinkPath(link.name(), link.hallA(), link.hallB(), List.of(link));
  }

  public static LinkPath within(String hall) {
    return new LinkPath(IN_HALL, hall, hall, List.of());
  }

  /** Empty unless each link begins where the last one ends, and no place is passed twice. */
  static Optional<LinkPath> along(String name, List<Link> links) {
    for (String from : List.of(links.getFirst().hallA(), links.getFirst().hallB())) {
      List<String> places = new ArrayList<>(List.of(from));
      for (Link link : links) {
        String next = new Hop(link, places.getLast()).to();
        if (link.joins(places.getLast(), next) && !places.contains(next)) {
          places.add(next);
        }
      }
      if (places.size() > links.size()) {
        return Optional.of(new LinkPath(name, from, places.getLast(), links));
      }
    }
    return Optional.empty();
  }

  public LinkPath reversed() {
    return new LinkPath(name, to, from, links.reversed());
  }
}
