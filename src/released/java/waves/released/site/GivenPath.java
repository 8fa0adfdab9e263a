package waves.released.site;

import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Optional;

/**
 * A path of several links, as {@code site.yaml} gives it.
 *
 * @param links their names, from one end to the other
 */
public record GivenPath(String name, List<String> links) {

  Optional<LinkPath> over(ListMultimap<String, Link> byName) {
    List<Link> found = links.stream().flatMap(one -> byName.get(one).stream()).toList();
    return found.isEmpty() || found.size() != links.size()
        ? Optional.empty()
        : LinkPath.along(name, found);
  }
}
