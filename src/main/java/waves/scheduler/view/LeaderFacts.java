package waves.scheduler.view;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import waves.control.leader.poweroff.Evidence;
import waves.control.leader.storage.Finding;
import waves.planner.api.Dispatcher;
import waves.planner.api.Outlook;
import waves.planner.api.Waits;
import waves.scheduler.api.SchedulerPlace;
import waves.site.Store;

/**
 * What the leader has heard and forecast, as opposed to what the log holds.
 *
 * @param evidence by host, on those that are to be emptied. Few reads need it, so it is gathered on
 *     demand, which only the decision loop may do
 * @param stores the same on those of the hall that is being emptied
 * @param withholding at least those hosts on which some VM's autostart is left off
 * @param silent hosts whose agent the leader does not hear
 * @param unlisted hosts that the inventory lacks, and that it hears or that may hold a guest
 */
record LeaderFacts(
    Outlook outlook,
    Waits waits,
    List<HostFacts> hosts,
    Supplier<Map<String, Evidence>> evidence,
    Supplier<Map<Store, Finding>> stores,
    List<HostFacts> withholding,
    Set<String> silent,
    List<String> unlisted,
    List<SchedulerPlace> schedulers) {
  static final LeaderFacts NONE =
      new LeaderFacts(
          new Outlook(Double.POSITIVE_INFINITY, 0, 0, List.of(), Map.of(), Map.of(), List.of()),
          Waits.NONE,
          List.of(),
          Map::of,
          Map::of,
          List.of(),
          Set.of(),
          List.of(),
          List.of());

  /** With no forecast, and no agent silent. */
  static LeaderFacts of(List<HostFacts> hosts) {
    return new LeaderFacts(
        NONE.outlook, Waits.NONE, hosts, Map::of, Map::of, hosts, Set.of(), List.of(), List.of());
  }

  /** A copy, for any thread. */
  static Outlook outlook(Dispatcher dispatcher, List<String> moreWarnings, double nowS) {
    Outlook live = dispatcher.outlook(nowS);
    return new Outlook(
        live.remainingS(),
        live.requestsS(),
        live.wave(),
        live.waves(),
        List.copyOf(live.links()),
        new HashMap<>(live.blocked()),
        new HashMap<>(live.unheard()),
        Stream.concat(moreWarnings.stream(), live.warnings().stream()).toList(),
        live.chatter());
  }
}
