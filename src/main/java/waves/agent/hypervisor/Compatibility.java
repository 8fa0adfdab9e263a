package waves.agent.hypervisor;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Tells before any move which destinations can take a guest. Its calls change nothing. */
public interface Compatibility extends Capability {
  /**
   * One thing that a guest needs of its destination.
   *
   * @param terms the driver's own, which the agents pass on unread
   * @param words for people, as in "the bridge br7"
   */
  record Requirement(String terms, String words) {}

  /** The running guests, by each thing that they need. */
  Map<Requirement, List<String>> requirements() throws IOException;

  /** For each requirement's terms in turn, why this host cannot meet it, if it cannot. */
  List<Optional<String>> objections(List<String> terms) throws IOException;
}
