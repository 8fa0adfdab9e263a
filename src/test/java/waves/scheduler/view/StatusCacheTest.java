package waves.scheduler.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.SchedulerEffects;
import waves.control.Tuning;
import waves.control.leader.LeaderView;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Listing;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.replica.SchedulerCore;
import waves.planner.dispatch.WaveDispatcher;
import waves.planner.links.LinkReading;
import waves.planner.links.LinkState;
import waves.scheduler.api.Measurements.CountedLink;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.generate.Generator;
import waves.world.generate.Recipe;

class StatusCacheTest implements SchedulerEffects {
  private final Queue<Entry> log = new ArrayDeque<>();
  private final SchedulerCore core =
      new SchedulerCore(Tuning.forScale(1), WaveDispatcher::new, this);

  @Test
  void whatItKeepsAcrossSurveysAgreesWithAFreshRead() {
    var random = new Random(1);
    Site site = Generator.generate(new Recipe(60, 1, Set.of())).site();
    List<Host> hosts = new ArrayList<>(site.hosts());
    var statusCache = new StatusCache("s0");
    core.becameLeader(1, 0);
    for (int step = 0; step < 200; step++) {
      int place = random.nextInt(hosts.size());
      Host host = hosts.get(place);
      switch (random.nextInt(6)) {
        case 0 -> hosts.set(place, changed(host, host.name(), host.rack(), step + 1));
        case 1 -> hosts.set(place, changed(host, host.name(), "rack-" + step, 8));
        case 2 -> hosts.add(place, changed(host, "new-" + step, host.rack(), 8));
        case 3 -> Collections.swap(hosts, 0, place);
        case 4 -> core.disconnected(host.name(), 0);
        default -> {
          core.connected(host.name(), 0);
          var listing = Listing.newBuilder().setAnswered(true);
          core.received(host.name(), ToScheduler.newBuilder().setListing(listing).build(), 0);
        }
      }
      survey(site.withHosts(hosts), random.nextBoolean());

      LeaderView view = read();
      StatusSnapshot kept = statusCache.reader(view, 0).snapshot();
      StatusSnapshot fresh = new StatusCache("s0").reader(view, 0).snapshot();
      assertThat(kept.hosts()).hasSameSizeAs(hosts).isEqualTo(fresh.hosts());
      assertThat(kept.status()).isEqualTo(fresh.status());
    }
  }

  @Test
  void aGlanceLogsNothingAndGathersNoEvidenceOnHostsThatMerelyHoldVms() {
    Site site = Generator.generate(new Recipe(60, 1, Set.of())).site();
    List<Host> hosts = new ArrayList<>(site.hosts());
    hosts.add(changed(hosts.getFirst(), "vacant", "vacant", 8));
    core.becameLeader(1, 0);
    survey(site.withHosts(hosts), false);
    List<String> witnessed = new ArrayList<>();

    core.glance(view -> witnessed.addAll(view.orElseThrow().evidence().keySet()), 0);

    assertThat(log).isEmpty();
    assertThat(witnessed)
        .contains("vacant")
        .doesNotContainAnyElementsOf(site.vms().stream().map(Vm::host).toList());
  }

  @Test
  void countersAreKnownBeforeAnyInventoryUnlessTheyGiveNoRate() {
    var statusCache = new StatusCache("s0");
    core.becameLeader(1, 0);
    statusCache.counted(new LinkReading("fresh", 1000, 600, null, 3, 1), 0);
    statusCache.counted(new LinkReading("old", 1000, 600, null, 3, 1), -5);
    statusCache.counted(LinkReading.pending("pending", 1000), 0);
    assertThat(statusCache.reader(read(), 0).measurements().get().countedLinks())
        .containsExactly(
            new CountedLink("fresh", new LinkState(1000, 600, false), null),
            new CountedLink("old", new LinkState(1000, 600, true), null));
  }

  private static Host changed(Host host, String name, String rack, int cores) {
    return new Host(name, host.hall(), rack, host.memoryBytes(), cores, host.migrationBytesPerS());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostIsNoLongerCalledOffOnceFilesHaveEndedThatWord(boolean hostsChange) {
    Site site = Generator.generate(new Recipe(60, 1, Set.of())).site();
    var statusCache = new StatusCache("s0");
    core.becameLeader(1, 0);
    survey(site, false);
    var off = Command.newBuilder().setResolveHostOff(site.vms().getFirst().host());
    decide(off.build(), null);
    assertThat(statusCache.reader(read(), 0).snapshot().status().hosts().off()).hasSize(1);

    List<Vm> vms = new ArrayList<>(site.vms());
    vms.set(1, vms.get(1).withLimits(9, 0));
    List<Host> hosts = new ArrayList<>(site.hosts());
    if (hostsChange) {
      hosts.add(changed(hosts.getLast(), "new", "new", 8));
    }
    survey(site.withVms(vms).withHosts(hosts), false);

    assertThat(statusCache.reader(read(), 0).snapshot().status().hosts().off()).isEmpty();
  }

  @Test
  void whyTellsOfAnAutostartForAsLongAsItIsLeftOff() {
    Site site = Generator.generate(new Recipe(60, 1, Set.of())).site();
    Vm vm = site.vms().getFirst();
    var statusCache = new StatusCache("s0");
    core.becameLeader(1, 0);
    survey(site, false);
    core.connected(vm.host(), 0);
    for (int seq = 1; seq <= 3; seq++) {
      var listing = Listing.newBuilder().setAnswered(true).setSeq(seq);
      listing.addAllWithheld(seq == 2 ? List.of(vm.name()) : List.of());
      core.received(vm.host(), ToScheduler.newBuilder().setListing(listing).build(), 0);
      assertThat(statusCache.reader(read(), 0).vm(vm.name()).reason().contains("autostart"))
          .isEqualTo(seq == 2);
    }
  }

  private void survey(Site site, boolean prepared) {
    Command command = Command.newBuilder().setSurvey(Inventories.encode(site)).build();
    InventoryIntake intake = Objects.requireNonNull(InventoryIntake.of(command));
    if (prepared && core.ledger().hasInventory()) {
      intake.compareWith(core.ledger().fleet().files());
    }
    decide(command, intake);
  }

  /** As a held command, which the leader decides with no checks of its own. */
  private void decide(Command command, @Nullable InventoryIntake intake) {
    var entry = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setCommand(command);
    core.applied(1, entry.setLeadership(1).build(), intake, 0);
    commitAll();
  }

  private LeaderView read() {
    List<LeaderView> views = new ArrayList<>();
    core.read(view -> views.add(view.orElseThrow()), 0);
    commitAll();
    return views.getFirst();
  }

  private void commitAll() {
    while (!log.isEmpty()) {
      core.applied(1, log.remove(), 0);
    }
  }

  @Override
  public void submit(long term, Entry entry) {
    log.add(entry);
  }

  @Override
  public void send(String host, ToAgent message) {}

  @Override
  public void wakeAt(double atS) {}

  @Override
  public long epochMs() {
    return 0;
  }

  @Override
  public <T> void background(Supplier<T> work, Consumer<T> then) {}

  @Override
  public void faulted(Throwable cause) {
    throw new AssertionError(cause);
  }
}
