package waves.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.ClusterFile.Place;

/** No connection is made, and every address is a literal, so nothing is looked up. */
class SchedulerPlacesTest {
  private static ClusterFile.Scheduler at(String id, String address, Place place) {
    var one = new Address(address, 7400);
    return new ClusterFile.Scheduler(id, one, one, one, place);
  }

  @Test
  void aSchedulerSharesAMachineWithTheOnlyAgentAtItsAddressUnlessTheFileSaysOtherwise() {
    var declared = new Place("", "old", "r9");
    List<ClusterFile.Scheduler> members =
        List.of(
            at("alone", "192.0.2.1", Place.UNKNOWN),
            at("behind-nat", "192.0.2.2", Place.UNKNOWN),
            at("declared", "192.0.2.3", declared),
            at("lab", "127.0.0.1", Place.UNKNOWN));
    var places = new SchedulerPlaces(members);
    members.forEach(places::lookUp);
    places.agentConnected("moved", InetAddress.ofLiteral("192.0.2.1"));
    places.agentConnected("moved", InetAddress.ofLiteral("192.0.2.2"));
    places.agentConnected("a-1", InetAddress.ofLiteral("192.0.2.1"));
    places.agentConnected("a-2", InetAddress.ofLiteral("192.0.2.2"));
    places.agentConnected("a-3", InetAddress.ofLiteral("192.0.2.3"));
    places.agentConnected("a-4", InetAddress.ofLiteral("127.0.0.1"));

    assertThat(places.places().values())
        .containsExactly(
            new Place("a-1", "", ""),
            new Place("192.0.2.2", "", ""),
            declared,
            new Place("127.0.0.1", "", ""));
  }
}
