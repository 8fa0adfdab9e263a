package waves.control.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.proto.AgentState;
import waves.site.Link;

/** Which of the addresses that an agent advertises leads over which link. */
public final class LinkAddresses {
  private static final String OTHER_LINKS = "*";

  private LinkAddresses() {}

  /**
   * Null if it gave none. Where it names a link that the files lack, one of those that it does not
   * name may be that link. Its address for the others then stands for none of them, since it would
   * carry all their budgets.
   */
  public static @Nullable String of(AgentState agent, String link, List<Link> links) {
    if (agent.containsAddresses(link)) {
      return agent.getAddressesOrThrow(link);
    }
    long named = links.stream().filter(each -> agent.containsAddresses(each.name())).count();
    boolean namesUnknown = agent.getAddressesCount() - 1 > named;
    return namesUnknown && links.size() - named > 1
        ? null
        : agent.getAddressesMap().get(OTHER_LINKS);
  }
}
