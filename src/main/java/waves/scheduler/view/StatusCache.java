package waves.scheduler.view;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.LeaderView;
import waves.control.ledger.Fleet;
import waves.net.ClusterFile.Place;
import waves.planner.api.Dispatcher;
import waves.planner.api.Outlook;
import waves.planner.api.Waits;
import waves.planner.links.LinkReading;
import waves.scheduler.api.Status;

/** What one scheduler keeps between reads. Its methods are for the leader's thread. */
public final class StatusCache {
  private static final double OUTLOOK_KEPT_S = 0.2;

  private final String id;
  private final VmIndex index = new VmIndex();
  private final Map<String, LatestReading> readings = new HashMap<>();
  private Outlook outlook = LeaderFacts.NONE.outlook();
  private Waits waits = Waits.NONE;
  private @Nullable HostCache hosts;
  private @Nullable Dispatcher takenOf;
  private long takenAtRevision;
  private double takenAtS;
  private List<String> cloudWarnings = List.of();
  private List<String> cloudTrouble = List.of();

  private Supplier<Map<String, Place>> schedulers = Map::of;

  public StatusCache(String id) {
    this.id = id;
  }

  public void counted(LinkReading reading, double nowS) {
    if (!reading.inward()) {
      readings.put(reading.link(), new LatestReading(reading, nowS));
    }
  }

  /** Takes what says, by id, where each scheduler stands. */
  public void findSchedulersBy(Supplier<Map<String, Place>> places) {
    schedulers = places;
  }

  public void cloudWarnings(List<String> warnings) {
    cloudWarnings = warnings;
  }

  /** Takes why the cloud cannot be followed, or nothing once it can. */
  public void cloudTrouble(String why) {
    cloudTrouble = why.isEmpty() ? List.of() : List.of(Status.CLOUD_TROUBLE + why);
  }

  public DryRun dryRun() {
    return new DryRun(index);
  }

  public StatusReader reader(LeaderView view, long epochMs) {
    return new StatusReader(id, LiveState.of(view), leaderFacts(view), index, readings, epochMs);
  }

  /** A new term, or any command, outdates the last outlook at once. */
  private LeaderFacts leaderFacts(LeaderView view) {
    Dispatcher dispatcher = view.dispatcher();
    if (dispatcher == null) {
      return LeaderFacts.NONE;
    }
    long revision = view.ledger().revision();
    Fleet fleet = view.ledger().fleet();
    if (hosts == null || !dispatcher.equals(takenOf) || !hosts.fits(fleet.site().hosts())) {
      hosts =
          new HostCache(
              view, hosts != null && dispatcher.equals(takenOf) ? hosts.facts() : List.of());
    }
    hosts.follow(view);
    if (!dispatcher.equals(takenOf)
        || revision != takenAtRevision
        || view.nowS() > takenAtS + OUTLOOK_KEPT_S) {
      outlook =
          LeaderFacts.outlook(
              dispatcher,
              Stream.of(cloudTrouble, cloudWarnings, view.warnings())
                  .flatMap(List::stream)
                  .toList(),
              view.nowS());
      waits = dispatcher.waits(view.nowS());
      takenOf = dispatcher;
      takenAtRevision = revision;
      takenAtS = view.nowS();
    }
    return new LeaderFacts(
        outlook,
        waits,
        hosts.facts(),
        view::evidence,
        view::stores,
        hosts.withholding(),
        hosts.silent(),
        hosts.unlisted(),
        SchedulersAtRisk.locate(schedulers.get(), fleet));
  }
}
