package waves.released.format3;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.AgentState;
import waves.released.site.Link;

/** Which of the addresses that an agent advertises leads over which link. */
final class LinkAddresses {
  private static final String OTHER_LINKS = "*";
  private static final Pattern LOOPBACK = Pattern.compile("(127\\.[0-9.]+|localhost|\\[::1]):\\d+");

  private LinkAddresses() {}

  /**
   * Null if it has none of its own. An address that stands for two links leads over neither, since
   * either link might carry both budgets. An agent that has only a loopback address is reached over
   * no link at all, so that will do for every one.
   */
  public static @Nullable String of(AgentState agent, String link, List<Link> links) {
    String address = given(agent, link);
    if (address == null
        || (agent.getAddressesCount() == 1 && LOOPBACK.matcher(address).matches())) {
      return address;
    }
    boolean shared =
        links.stream()
            .anyMatch(
                other -> !other.name().equals(link) && address.equals(given(agent, other.name())));
    return shared ? null : address;
  }

  private static @Nullable String given(AgentState agent, String link) {
    return agent.getAddressesMap().getOrDefault(link, agent.getAddressesMap().get(OTHER_LINKS));
  }
}
