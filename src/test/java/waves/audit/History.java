package waves.audit;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Scope;
import waves.audit.evidence.Event.Standing;
import waves.audit.evidence.EvidenceFiles;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.site.VmRules;
import waves.world.World;

/**
 * A night written by hand. Hosts a1 and a2 are emptied to b1 and b2, over one link of 1,000 MB/s
 * with a budget of 700. The guests web and db are one declared group; solo stands alone.
 */
final class History {
  static final double MB = 1e6;

  private final List<Event> events = new ArrayList<>();
  private final Map<String, VmRules> rules = new HashMap<>();
  private double soloWrites;
  private long soloMemoryBytes = 1_000_000_000;
  private boolean threeHalls;
  private List<String> spread = List.of();
  private List<Store> stores = List.of();
  private List<Flow> traffic = List.of();

  History() {
    add(new Event.Run(0, List.of("witness"), 1, false, 0, 0, 0));
    add(new Event.LinkLoad(0, "link", 1000 * MB, 0, 0));
    add(new Event.Running(0, "solo", "a1", 0, 0));
    add(new Event.Running(0, "web", "a1", 0, 0));
    add(new Event.Running(0, "db", "a2", 0, 0));
    ask(1, Action.EVACUATE, 0);
    racks(1.5);
  }

  /** The group moves at 20 s, and solo is left to the test. */
  static History withGroupMoved() {
    return new History().move("web", "a1", "b1", 20, 0.05).move("db", "a2", "b2", 20, 0.05);
  }

  /** Everything moves, solo at 10 s. */
  static History clean() {
    return withGroupMoved().move("solo", "a1", "b1", 10, 0.05);
  }

  /**
   * Adds host b3, and hall c with host c1 and a link of its own. The guests one and two live on b1
   * and b2.
   */
  History threeHalls() {
    threeHalls = true;
    add(new Event.LinkLoad(0, "to-c", 1000 * MB, 0, 0));
    add(new Event.Running(0, "one", "b1", 0, 0));
    return add(new Event.Running(0, "two", "b2", 0, 0));
  }

  /** Status shows these hosts of the drain called patch, each list with spaces between them. */
  History drain(double atS, String waiting, String emptying, String empty) {
    Splitter words = Splitter.on(' ').omitEmptyStrings();
    return add(
        new Event.DrainsRead(
            atS,
            atS + 0.01,
            List.of(
                new Event.DrainShown(
                    "patch",
                    words.splitToList(waiting),
                    Maps.toMap(words.split(emptying), _ -> "it holds one"),
                    words.splitToList(empty)))));
  }

  History add(Event event) {
    events.add(event);
    return this;
  }

  History without(Predicate<Event> dropped) {
    events.removeIf(dropped);
    return this;
  }

  History rules(String vm, VmRules own) {
    rules.put(vm, own);
    return this;
  }

  History spread(String... vms) {
    spread = List.of(vms);
    return this;
  }

  /** Puts solo's disk on the first of these. */
  History stores(Store... all) {
    stores = List.of(all);
    return this;
  }

  History soloMemory(long bytes) {
    soloMemoryBytes = bytes;
    return this;
  }

  History soloWrites(double bytesPerS) {
    soloWrites = bytesPerS;
    return this;
  }

  /**
   * What solo sends to web, and to a guest called stay, whose move is cancelled, so that it stays
   * behind.
   */
  History chatter(double withWebBytesPerS, double withStayBytesPerS) {
    traffic =
        List.of(
            new Flow("solo", "web", withWebBytesPerS), new Flow("solo", "stay", withStayBytesPerS));
    add(new Event.Running(0, "stay", "a2", 0, 0));
    return read(30, "stay", "a2", Standing.UNREQUESTED).ask(2, Action.CANCEL, 0, "stay");
  }

  History move(String vm, String from, String to, double stopS, double pauseS) {
    add(new Event.Receiving(stopS - 5, vm, to));
    add(new Event.Sending(stopS - 5, vm, from));
    add(new Event.Stopped(stopS, vm, from, 0, 42));
    add(new Event.Sent(stopS, vm, from, 1100 * MB));
    add(new Event.Running(stopS + pauseS, vm, to, 1, 42));
    add(new Event.Destroyed(stopS + pauseS + 0.01, vm, from));
    return read(stopS + pauseS + 1, vm, to, Standing.MOVED);
  }

  History read(double atS, String vm, String host, Standing standing) {
    String reason = standing == Standing.BLOCKED ? "it writes too fast" : "";
    return add(new Event.StatusRead(atS, atS + 0.01, vm, host, standing, reason));
  }

  /** Status calls these racks of hall a safe. Each host has a rack of its own, of its name. */
  History racks(double atS, String... safe) {
    return add(new Event.RacksRead(atS, atS + 0.01, "a", List.of(safe), List.of()));
  }

  History racksOnWord(double atS, String... safe) {
    return add(new Event.RacksRead(atS, atS + 0.01, "a", List.of(safe), List.of(safe)));
  }

  History ask(double atS, Action action, double value, String... names) {
    return ask(atS, action, value, Outcome.ACKNOWLEDGED, names);
  }

  History ask(double atS, Action action, double value, Outcome outcome, String... names) {
    return add(new Event.Request(atS - 0.01, atS, action, List.of(names), value, outcome));
  }

  History flow(double fromS, double toS, double megabytesPerS) {
    add(new Event.Flowing(fromS, "link", false, 0, megabytesPerS * MB));
    return add(new Event.Flowing(toS, "link", false, 0, 0));
  }

  History fault(double fromS, double toS, Scope scope, String... names) {
    return fault("kill", fromS, toS, scope, names);
  }

  History fault(String action, double fromS, double toS, Scope scope, String... names) {
    int id = events.size();
    add(new Event.FaultBegan(fromS, id, action, scope, List.of(names), List.of()));
    return add(new Event.FaultEnded(toS, id));
  }

  Summary judge() {
    return judge(true);
  }

  Summary judge(boolean closed) {
    List<Event> record = new ArrayList<>();
    record.add(new Event.Opened(0, "witness", EvidenceFiles.VERSION));
    record.addAll(events);
    if (closed) {
      record.add(new Event.Closed(0, "witness", events.size()));
    }
    return Audit.judge(
        new RunEvidence(
            World.asGuessed(withThirdHall(withTraffic(site())).withStores(stores)),
            List.of(record)));
  }

  /** The verdicts other than held. */
  Map<String, PromiseVerdict> failures() {
    return Maps.filterValues(judge().promises(), verdict -> verdict != PromiseVerdict.HELD);
  }

  private Site withThirdHall(Site site) {
    return !threeHalls
        ? site
        : site.withLinks(List.of(site.links().getFirst(), new Link("to-c", "a", "c", 1000 * MB, 0)))
            .withHosts(
                Stream.concat(site.hosts().stream(), Stream.of(host("b3"), host("c1"))).toList())
            .withVms(
                Stream.concat(
                        site.vms().stream(),
                        Stream.of(vm("one", "b1", "", 0), vm("two", "b2", "", 0)))
                    .toList())
            .withEvacuation(new Evacuation("a", List.of("b", "c"), 3600.0, null));
  }

  private Site withTraffic(Site site) {
    List<Vm> vms = new ArrayList<>(site.vms());
    vms.add(vm("stay", "a2", "", 0));
    return traffic.isEmpty() ? site : site.withVms(vms).withTraffic(traffic);
  }

  private Site site() {
    return new Site(
        List.of(new Link("link", "a", "b", 1000 * MB, 0)),
        new Limits(0.7, 10_000 * MB, 1000 * MB, 0.3, 0.5, 600, 4, false),
        new Evacuation("a", "b", 3600.0, null),
        List.of(host("a1"), host("a2"), host("b1"), host("b2")),
        List.of(
            vm("solo", "a1", "", soloWrites)
                .withMemory(soloMemoryBytes)
                .withDisks(
                    stores.isEmpty()
                        ? VmDisks.UNSTATED
                        : new VmDisks(stores.getFirst().name(), 1 << 20, null)),
            vm("web", "a1", "shop", 0),
            vm("db", "a2", "shop", 0)),
        List.of());
  }

  private static Host host(String name) {
    return new Host(name, name.substring(0, 1), name, 4_000_000_000L, 8, 1000 * MB);
  }

  private Vm vm(String name, String host, String group, double writes) {
    return new Vm(
            name,
            host,
            1_000_000_000,
            1,
            "",
            group,
            spread.contains(name) ? "apart" : "",
            0.3,
            0.5,
            writes,
            null,
            List.of())
        .withRules(rules.getOrDefault(name, VmRules.NONE));
  }
}
