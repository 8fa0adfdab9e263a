package waves.planner.preview;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import waves.planner.placement.Rebalancer;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Power;
import waves.site.Site;
import waves.site.Vm;

class RebalancePreviewTest {
  private static final long GIB = 1L << 30;

  @ParameterizedTest
  @EnumSource
  void everyHostComesWithinTheBandAndASecondRunMovesNothing(UnevenHalls.History history) {
    Site site = UnevenHalls.draw(history, 1_500, 1);
    Preview preview = UnevenHalls.rebalance(site);
    Site after = UnevenHalls.after(site, preview);
    assertThat(UnevenHalls.worstDeviation(site)).isGreaterThan(0.2);
    assertThat(UnevenHalls.worstDeviation(after)).isLessThan(Rebalancer.BAND + 1e-6);
    assertThat(UnevenHalls.rebalance(after).moves()).isEmpty();
    Set<String> moved = preview.moves().stream().map(Preview.PreviewedMove::vm).collect(toSet());
    ListMultimap<String, Vm> residents = Multimaps.index(after.vms(), Vm::host);
    assertThat(after.vms())
        .filteredOn(vm -> moved.contains(vm.name()) && !vm.spreadGroup().isEmpty())
        .allSatisfy(vm ->
            assertThat(residents.get(vm.host()))
                .filteredOn(other -> other.spreadGroup().equals(vm.spreadGroup()))
                .hasSize(1));
  }

  /** Each host has a rack to itself. One of the four VMs on h0 must go, to h1 or h2. */
  private static Site oneTooMany() {
    List<Host> hosts =
        IntStream.range(0, 3)
            .mapToObj(i -> new Host("h" + i, "a", "r" + i, 100 * GIB, 100, 1e9))
            .toList();
    List<Vm> vms =
        IntStream.range(0, 8)
            .mapToObj(i ->
                new Vm(
                    "vm" + i,
                    "h" + Math.max(0, i / 2 - 1),
                    10 * GIB,
                    1,
                    "",
                    "",
                    "",
                    0.3,
                    0.99,
                    1e6,
                    null,
                    List.of()))
            .toList();
    return UnevenHalls.draw(UnevenHalls.History.RANDOM, 1, 1)
        .withHosts(hosts)
        .withVms(vms)
        .withTraffic(List.of());
  }

  @ParameterizedTest
  @CsvSource({"vm0, vm4, h1", "vm2, vm6, h2", "vm3, vm5, h1"})
  void amongEqualMovesItTakesTheOneThatJoinsTalkers(String talker, String partner, String host) {
    Site site = oneTooMany().withTraffic(List.of(new Flow(partner, talker, 1e6)));
    assertThat(UnevenHalls.rebalance(site).moves())
        .singleElement()
        .matches(move -> move.vm().equals(talker) && move.toHost().equals(host));
  }

  @Test
  void itMovesNoVmAgainstItsNeedsAndNoneThatCannotMoveLive() {
    Site site = oneTooMany();
    site =
        site.withVms(
            site.vms().stream()
                .map(vm ->
                    switch (vm.name()) {
                      case "vm0", "vm1" -> vm.withColdMoveReason("it has a GPU");
                      case "vm2" ->
                          vm.withRules(vm.rules().withPlacement(List.of("fast"), false, ""));
                      default -> vm;
                    })
                .toList());
    assertThat(UnevenHalls.rebalance(site).moves())
        .map(Preview.PreviewedMove::vm)
        .containsExactly("vm3");
  }

  @Test
  void aShutOffServerOfACloudCountsAsLoadAndStays() {
    Site site = oneTooMany();
    Vm off = site.vms().getFirst().withPower(Power.SHUT_OFF);
    Vm server = off.withRules(off.rules().withReservedBytes(off.memoryBytes())).asItMoves();
    site =
        site.withVms(
            site.vms().stream().map(vm -> vm.name().equals(off.name()) ? server : vm).toList());
    assertThat(UnevenHalls.rebalance(site).moves())
        .singleElement()
        .matches(move -> !move.vm().equals(off.name()));
  }

  @Test
  void aVmThatWritesTooFastIsReplacedByAnother() {
    Site site = oneTooMany();
    site =
        site.withVms(
            site.vms().stream()
                .map(vm ->
                    vm.name().equals("vm2")
                        ? vm
                        : vm.withGuesses(5e9, vm.memoryBytes()).withLimits(0.3, 0))
                .toList());
    assertThat(UnevenHalls.rebalance(site).moves())
        .map(Preview.PreviewedMove::vm)
        .containsExactly("vm2");
  }
}
