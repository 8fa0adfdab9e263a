package waves.site;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Optional;

/**
 * A path of several links, as {@code site.yaml} gives it.
 *
 * @param links their names, from one end to the other
 */
public record GivenPath(String name, List<String> links) {
  /** Empty if it names a link that is not among these, or its links do not form a line. */
  Optional<LinkPath> over(List<Link> all) {
    return over(Multimaps.index(all, Link::name));
  }

  Optional<LinkPath> over(ListMultimap<String, Link> byName) {
    List<Link> found = links.stream().flatMap(one -> byName.get(one).stream()).toList();
    return found.isEmpty() || found.size() != links.size()
        ? Optional.empty()
        : LinkPath.along(name, found);
  }
}
