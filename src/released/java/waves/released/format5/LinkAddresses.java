package waves.released.format5;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.AgentState;
import waves.released.site.LinkPath;

/** Which of the addresses that an agent advertises leads over which path. */
public final class LinkAddresses {
  private static final String OTHER_LINKS = "*";
  private static final Pattern LOOPBACK = Pattern.compile("(127\\.[0-9.]+|localhost|\\[::1]):\\d+");

  private LinkAddresses() {}

  /**
   * Null if it has none of its own. An address that stands for two paths leads over neither, since
   * either might carry both budgets. Within a hall any address will do, since none leads over a
   * link. Nor does that of an agent which has only a loopback address.
   *
   * @param others all the paths between the same two halls
   */
  public static @Nullable String of(AgentState agent, LinkPath path, List<LinkPath> others) {
    String address = given(agent, path.name());
    if (address == null) {
      return path.links().isEmpty()
          ? agent.getAddressesMap().values().stream().sorted().findFirst().orElse(null)
          : null;
    } else if (agent.getAddressesCount() == 1 && LOOPBACK.matcher(address).matches()) {
      return address;
    }
    boolean shared =
        others.stream()
            .anyMatch(other ->
                !other.name().equals(path.name()) && address.equals(given(agent, other.name())));
    return shared ? null : address;
  }

  private static @Nullable String given(AgentState agent, String link) {
    return agent.getAddressesMap().getOrDefault(link, agent.getAddressesMap().get(OTHER_LINKS));
  }
}
