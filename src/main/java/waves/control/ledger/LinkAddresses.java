package waves.control.ledger;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.proto.AgentState;
import waves.site.Link;
import waves.site.LinkPath;

/** Which of the addresses that an agent advertises leads over which link. */
public final class LinkAddresses {
  private static final String OTHER_LINKS = "*";
  private static final Pattern LOOPBACK = Pattern.compile("(127\\.[0-9.]+|localhost|\\[::1]):\\d+");

  private LinkAddresses() {}

  /**
   * Null if it has none of its own. An address that stands for two links leads over neither, since
   * either link might carry both budgets. An agent that has only a loopback address is reached over
   * no link at all, so that will do for every one.
   */
  public static @Nullable String of(AgentState agent, String link, List<Link> links) {
    return alone(agent, link, links.stream().map(Link::name));
  }

  /**
   * The same for a path. Within a hall any address will do, since none leads over a link.
   *
   * @param others all the paths between the same two halls
   */
  public static @Nullable String of(AgentState agent, LinkPath path, List<LinkPath> others) {
    if (path.links().isEmpty() && given(agent, path.name()) == null) {
      return agent.getAddressesMap().values().stream().sorted().findFirst().orElse(null);
    }
    return alone(agent, path.name(), others.stream().map(LinkPath::name));
  }

  private static @Nullable String alone(AgentState agent, String path, Stream<String> others) {
    String address = given(agent, path);
    if (address == null
        || (agent.getAddressesCount() == 1 && LOOPBACK.matcher(address).matches())) {
      return address;
    }
    boolean shared =
        others.anyMatch(other -> !other.equals(path) && address.equals(given(agent, other)));
    return shared ? null : address;
  }

  private static @Nullable String given(AgentState agent, String link) {
    return agent.getAddressesMap().getOrDefault(link, agent.getAddressesMap().get(OTHER_LINKS));
  }
}
