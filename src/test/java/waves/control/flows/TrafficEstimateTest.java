package waves.control.flows;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.site.Addresses.key;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.control.proto.FlowSummary;
import waves.control.proto.Guest;
import waves.control.proto.Listing;
import waves.control.proto.SampledFlow;
import waves.planner.dispatch.StillClusterView;
import waves.site.Flow;
import waves.site.Vm;

/** From hosts' samples to rates between VMs. Here a sample stands for one byte. */
class TrafficEstimateTest {
  private static final long ROUTER = 99;

  private final List<Vm> vms = new ArrayList<>();
  private final Map<String, FlowTable> tables = new LinkedHashMap<>();
  private final FlowSummaries leader = new FlowSummaries();

  @Test
  void aFlowCountsOnceWhetherOneSwitchSeesItOrTwo() {
    host("a", "one=10.0.0.1", "two=10.0.0.2");
    host("b", "three=10.0.0.3");
    host("silent", "four=10.0.0.4");
    watch("a", 100, flow(1, 2, 500), flow(1, 3, 900), flow(4, 1, 300), flow(1, 200, 1700));
    watch("b", 50, flow(1, 3, 600));

    TrafficEstimate estimate = estimate();
    assertThat(rates(estimate.measured()))
        .containsOnly(entry("one two", 5.0), entry("one three", 10.0), entry("four one", 3.0));
    assertThat(estimate.quality().foreignShare()).isCloseTo(0.425, withinPercentage(1));
  }

  @Test
  void overlappingAddressesAreToldApartByTheHostsThatReportThem() {
    host("a", "red1=10.0.0.1");
    host("b", "red2=10.0.0.2");
    host("c", "blue1=10.0.0.1");
    host("d", "blue2=10.0.0.2");
    host("e", "green1=10.0.0.1", "green2=10.0.0.2");
    List.of("a", "b").forEach(host -> watch(host, 10, flow(11, 1, 12, 2, 100)));
    List.of("c", "d").forEach(host -> watch(host, 10, flow(21, 1, 22, 2, 200)));
    watch("e", 10, flow(31, 1, 32, 2, 300));

    assertThat(rates(estimate().measured()))
        .containsOnly(
            entry("red1 red2", 10.0), entry("blue1 blue2", 20.0), entry("green1 green2", 30.0));
  }

  @Test
  void thatHoldsPastARouterToo() {
    host("a", "red1=10.0.0.1");
    host("b", "red2=10.0.0.2");
    host("c", "blue1=10.0.0.1", "blue2=10.0.0.2");
    watch("a", 10, flow(11, 1, ROUTER, 2, 100));
    watch("b", 10, flow(ROUTER, 1, 12, 2, 100));

    assertThat(rates(estimate().measured())).containsOnly(entry("red1 red2", 10.0));
  }

  @Test
  void whereHostsCannotTellThemApartOnlyTheHypervisorsAddressesDo() {
    host("a", "red1=10.0.0.1", "blue1=10.0.0.1");
    host("b", "red2=10.0.0.2", "blue2=10.0.0.2");
    List.of("a", "b").forEach(host -> watch(host, 10, flow(11, 1, 12, 2, 100)));
    assertThat(estimate().measured()).isEmpty();
    assertThat(estimate().quality().ambiguousShare()).isEqualTo(1);

    leader.listed("a", listing("red1", 11));
    leader.listed("b", listing("red2", 12));
    assertThat(rates(estimate().measured())).containsOnly(entry("red1 red2", 10.0));
  }

  @Test
  void aGuestThatHasJustArrivedAndAFlowThatHasJustBegunHaveTheirPresentRates() {
    host("a", "old=10.0.0.1");
    host("silent", "new=10.0.0.2", "far=10.0.0.3");
    watch("a", 500);
    table("a").follow(List.of("old", "new"));
    watch("a", 10, flow(2, 3, 5), flow(1, 3, 200));

    assertThat(rates(estimate().measured()))
        .containsOnly(entry("new far", 0.5), entry("old far", 20.0));
  }

  @Test
  void aFlowThatHasEndedFadesAway() {
    host("a", "one=10.0.0.1", "two=10.0.0.2");
    watch("a", 600, flow(1, 2, 6000));
    for (int tenMinutes = 0; tenMinutes < 9; tenMinutes++) {
      estimate();
      watch("a", 600);
    }
    assertThat(rates(estimate().measured()).get("one two")).isLessThan(0.25);
  }

  @Test
  void aHubsSummaryIsBoundedAndWhatItLeavesOutIsMeasuredAtTheOtherEnd() {
    host("a", "hub=10.0.0.1");
    host("b", "light=10.0.0.2");
    host("silent", "heavy=10.0.0.3");
    List<FlowSamples> flows = new ArrayList<>(List.of(flow(3, 1, 5000), flow(2, 1, 10)));
    IntStream.range(0, 50_000).forEach(client -> flows.add(flow(1000 + client, 200, 1, 1, 20)));
    table("a").add(flows, 10);
    watch("b", 10, flow(2, 1, 10));

    TrafficEstimate estimate = estimate();
    assertThat(requireNonNull(estimate.summaries().get("a")).getSerializedSize())
        .isLessThan(16_000);
    assertThat(rates(estimate.measured()))
        .containsOnly(entry("heavy hub", 500.0), entry("light hub", 1.0));
  }

  @Test
  void nonsenseInASummaryIsLeftOut() {
    host("a", "one=10.0.0.1", "two=10.0.0.2");
    watch("a", 10, flow(1, 2, 100));
    FlowSummary sound = requireNonNull(tables.remove("a")).summarize();
    SampledFlow.Builder odd = sound.getFlows(0).toBuilder().setBytes(Float.NaN);
    leader.received("a", sound.toBuilder().addFlows(odd).addFlows(odd.setBytes(-1)).build(), 0);

    assertThat(rates(estimate().measured())).containsOnly(entry("one two", 10.0));
  }

  @Test
  void dataStandsWhileSamplesAgreeAndGivesWayWhereTheyDoNot() {
    host("a", "one=10.0.0.1", "two=10.0.0.2", "three=10.0.0.3");
    host("silent", "four=10.0.0.4", "five=10.0.0.5");
    Flow[] data = {
      new Flow("one", "two", 10), new Flow("two", "three", 0.1), new Flow("four", "five", 7)
    };
    watch("a", 10, flow(1, 2, 88));
    assertThat(estimate(data).likely()).containsExactly(data);

    watch("a", 10, flow(1, 2, 112), flow(2, 3, 60), flow(3, 1, 4));
    Map<String, Double> likely = rates(estimate(data).likely());
    assertThat(likely.get("one two")).isCloseTo(10, withinPercentage(8));
    assertThat(likely.get("two three")).isCloseTo(6, withinPercentage(8));
    assertThat(likely.get("three one")).isCloseTo(0.2, withinPercentage(8));
    assertThat(likely.get("four five")).isCloseTo(7, withinPercentage(8));
  }

  @Test
  void dataThatIsWrongWhereItCanBeCheckedIsDroppedElsewhereToo() {
    host("a", "one=10.0.0.1", "two=10.0.0.2", "three=10.0.0.3");
    host("silent", "four=10.0.0.4", "five=10.0.0.5");
    watch("a", 10, flow(1, 3, 100));

    assertThat(estimate(new Flow("one", "two", 10), new Flow("four", "five", 10)).likely())
        .containsExactly(new Flow("one", "three", 10));
  }

  /** Each guest is NAME=ADDRESS. */
  private void host(String host, String... guests) {
    List<String> names = new ArrayList<>();
    for (String guest : guests) {
      String[] parts = guest.split("=", -1);
      names.add(parts[0]);
      vms.add(
          new Vm(parts[0], host, 1L << 30, 1, "", "", "", 0.3, 0, null, null, List.of(parts[1])));
    }
    tables.put(host, new FlowTable());
    table(host).follow(names);
  }

  private FlowTable table(String host) {
    return requireNonNull(tables.get(host));
  }

  private void watch(String host, double spanS, FlowSamples... samples) {
    table(host).add(List.of(samples), spanS);
  }

  /** Between the last parts of two addresses. */
  private static FlowSamples flow(int from, int to, int samples) {
    return flow(from, from, to, to, samples);
  }

  private static FlowSamples flow(long fromMac, int from, long toMac, int to, int samples) {
    var key = new FlowKey(fromMac, key("10.0.0." + from), toMac, key("10.0.0." + to));
    return new FlowSamples(key, samples, samples);
  }

  private static Listing listing(String vm, long mac) {
    Guest.Builder guest = Guest.newBuilder().setVm(vm).addAddresses(mac);
    return Listing.newBuilder().setAnswered(true).addGuests(guest).build();
  }

  private TrafficEstimate estimate(Flow... data) {
    tables.forEach((host, table) -> leader.received(host, table.summarize(), 0));
    return leader.latest(
        new StillClusterView().inventory().withVms(vms).withTraffic(List.of(data)));
  }

  private static Map<String, Double> rates(List<Flow> flows) {
    return flows.stream()
        .collect(
            toMap(
                flow -> flow.from() + " " + flow.to(),
                flow -> Math.rint(1000 * flow.bytesPerS()) / 1000));
  }
}
