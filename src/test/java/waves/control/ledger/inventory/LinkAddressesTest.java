package waves.control.ledger.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.proto.AgentState;
import waves.site.Link;
import waves.site.LinkPath;

class LinkAddressesTest {
  @ParameterizedTest
  @CsvSource({"one two, own other", "renamed two, null null", "two, other"})
  void theAddressForOtherLinksNeverStandsForOneThatMayHaveBeenRenamed(
      String names, String addresses) {
    AgentState agent =
        AgentState.newBuilder().putAddresses("one", "own").putAddresses("*", "other").build();
    List<Link> links =
        Stream.of(names.split(" ", -1)).map(name -> new Link(name, "a", "b", 1, 0)).toList();
    assertThat(links)
        .map(link ->
            String.valueOf(
                LinkAddresses.of(agent, LinkPath.of(link), Lists.transform(links, LinkPath::of))))
        .containsExactly(addresses.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({
    "*=10.0.0.1:1, null null",
    "one=10.0.0.1:1 *=10.0.0.1:1, null null",
    "one=127.0.0.1:1 two=127.0.0.1:1, null null",
    "one=10.0.0.1:1 *=10.0.1.1:1, 10.0.0.1:1 10.0.1.1:1",
    "*=127.0.0.1:1, 127.0.0.1:1 127.0.0.1:1"
  })
  void oneAddressNeverCarriesTwoLinksBudgets(String advertised, String addresses) {
    var given = Splitter.on(' ').withKeyValueSeparator('=').split(advertised);
    AgentState agent = AgentState.newBuilder().putAllAddresses(given).build();
    List<Link> links = List.of(new Link("one", "a", "b", 1, 0), new Link("two", "a", "b", 1, 0));
    assertThat(links)
        .map(link ->
            String.valueOf(
                LinkAddresses.of(agent, LinkPath.of(link), Lists.transform(links, LinkPath::of))))
        .containsExactly(addresses.split(" ", -1));
  }
}
