package waves.released.format3;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import waves.released.format3.proto.EventRecord;
import waves.released.format3.proto.EventState;

/**
 * The latest events, numbered from 1 without gaps, and the blocks and safe racks that they have
 * announced. It is part of the ledger, so an index means the same on every replica and after any
 * snapshot.
 */
final class EventHistory {
  /** A night has four events for each VM, and a few more for its aborts. */
  private static final int KEPT_A_VM = 5;

  private static final int LEAST_KEPT = 20_000;
  private static final int MOST_KEPT = 200_000;

  /** Those before {@link #dropped} only wait to be removed in one go. */
  private final List<EventRecord> events = new ArrayList<>();

  private final Map<String, EventRecord> blocks = new TreeMap<>();
  private final Map<String, EventRecord> safeRacks = new TreeMap<>();
  private int dropped;
  private long lastIndex;
  private boolean begun;

  long lastIndex() {
    return lastIndex;
  }

  /** The VMs whose block has been announced and has not ended. */
  public Set<String> blocked() {
    return Collections.unmodifiableSet(blocks.keySet());
  }

  /** The racks that have been announced as safe and not withdrawn. */
  public Set<String> safeRacks() {
    return Collections.unmodifiableSet(safeRacks.keySet());
  }

  /** The events that announced those. */
  List<EventRecord> standing() {
    List<EventRecord> all = new ArrayList<>(blocks.values());
    all.addAll(safeRacks.values());
    return all;
  }

  boolean hasBegun() {
    return begun;
  }

  void begin() {
    begun = true;
  }

  void add(EventRecord event, int vms) {
    events.add(event);
    lastIndex++;
    note(event);
    int kept = Math.min(MOST_KEPT, LEAST_KEPT + KEPT_A_VM * vms);
    dropped = Math.max(dropped, events.size() - kept);
    if (dropped > kept / 4) {
      events.subList(0, dropped).clear();
      dropped = 0;
    }
  }

  private void note(EventRecord event) {
    switch (event.getKind()) {
      case BLOCKED -> blocks.put(event.getVm(), event);
      case UNBLOCKED -> blocks.remove(event.getVm());
      case RACK_SAFE -> safeRacks.put(event.getRack(), event);
      case RACK_UNSAFE -> safeRacks.remove(event.getRack());
      default -> {}
    }
  }

  EventState save() {
    return EventState.newBuilder()
        .setBegun(begun)
        .setLastIndex(lastIndex)
        .addAllLatest(events.subList(dropped, events.size()))
        .addAllStanding(standing())
        .build();
  }

  void restore(EventState saved) {
    begun = saved.getBegun();
    lastIndex = saved.getLastIndex();
    events.addAll(saved.getLatestList());
    saved.getStandingList().forEach(this::note);
  }
}
