package waves.planner.dispatch;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.cost.Backlog;
import waves.planner.links.SampledTraffic;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.site.Evacuation;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;

/** One guest of 16 GiB that is going nowhere, and one link with a budget of 3,500 MB/s. */
public final class StillClusterView implements ClusterView {
  public static final String LINK = "link";
  static final Vm VM =
      new Vm("vm", "a0", 16L << 30, 2, "", "", "", 0.3, 0.99, null, null, List.of());
  private static final Host HOST = new Host("a0", "a", "r", 64L << 30, 16, 25 * Units.GBPS);
  private static final Site SITE =
      new Site(
          List.of(new Link(LINK, "a", "b", 40 * Units.GBPS, 0)),
          new Limits(0.7, 100 * Units.GBPS, 10 * Units.GBPS, 0.3, 0.99, 600, 4, false),
          new Evacuation("a", "b", 3600.0, null),
          List.of(HOST),
          List.of(VM),
          List.of());

  public static final Hop OUT = SITE.outward(SITE.links().getFirst());
  public static final HallPair HALLS = new HallPair("a", "b");

  public Controls controls = Controls.NONE;
  public double carriedBytes;
  @Nullable SampledTraffic sampled;
  boolean inBackground;
  private final Site site;

  public StillClusterView() {
    this(SITE.limits());
  }

  StillClusterView(Limits limits) {
    site = SITE.withLimits(limits);
  }

  @Override
  public long revision() {
    return 0;
  }

  @Override
  public long workRevision() {
    return 0;
  }

  @Override
  public Supplier<Backlog> backlog() {
    return () -> Backlog.of(site, 0);
  }

  @Override
  public Iterator<String> takeWatched() {
    return inventory().vms().stream().map(Vm::name).iterator();
  }

  @Override
  public Site inventory() {
    return site;
  }

  @Override
  public Controls controls() {
    return controls;
  }

  @Override
  public long epochMs() {
    return 0;
  }

  @Override
  public Vm vm(String name) {
    return VM;
  }

  @Override
  public Host host(String name) {
    return HOST;
  }

  @Override
  public @Nullable Goal goal(String vm) {
    return null;
  }

  @Override
  public String cameFrom(String vm) {
    return VM.host();
  }

  @Override
  public List<String> members(String group) {
    return List.of();
  }

  @Override
  public Collection<Split> splits() {
    return List.of();
  }

  @Override
  public boolean reachable(String host) {
    return true;
  }

  @Override
  public boolean mayStart(String vm) {
    return false;
  }

  @Override
  public boolean fits(String vm, String host) {
    return false;
  }

  @Override
  public double loggedChatterBytesPerS(String link) {
    return 0;
  }

  @Override
  public double carriedBytes(Hop hop) {
    return hop.equals(OUT) ? carriedBytes : 0;
  }

  @Override
  public <T> void background(Supplier<T> work, Consumer<T> then) {
    inBackground = true;
    T result = work.get();
    inBackground = false;
    then.accept(result);
  }

  @Override
  public @Nullable SampledTraffic sampledTraffic() {
    return sampled;
  }
}
