package waves.agent.libvirt;

import java.util.List;
import java.util.Optional;

/**
 * Something in a definition that each host must admit for itself.
 *
 * @param what for people
 * @param line of the administrator's list, that would allow it
 * @param shareable whether that line is a path that also passes on shared storage
 * @param within the parts of the definition that hold it. Allowing one allows all that is in it
 */
record Reach(String what, String line, boolean shareable, List<String> within) implements Need {
  @Override
  public String words() {
    return "leave to use " + line;
  }

  @Override
  public Optional<String> objection(Host host) {
    return objection(host.places(), "their definition");
  }

  /** Why a host refuses it, if it does. */
  Optional<String> objection(AllowedPaths places, String whose) {
    return within.stream().anyMatch(places::allowsPart) || (shareable && places.admits(line))
        ? Optional.empty()
        : Optional.of(
            "%s would reach into this host with %s. If that is meant, add \"%s\" to %s"
                .formatted(whose, what, line, places.list));
  }

  static Reach path(String path, boolean shareable, List<String> within) {
    return new Reach(path + ", which is not on shared storage", path, shareable, within);
  }
}
