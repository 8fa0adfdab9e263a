package waves.released.format5;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.EventRecord;
import waves.released.format5.proto.EventState;

/**
 * The latest events, numbered from 1 with a gap only before each era, and the blocks and safe racks
 * that they have announced. It is part of the ledger, so an index means the same on every replica
 * and after any snapshot.
 */
public final class EventHistory {
  /** A night has four events for each VM, and a few more for its aborts. */
  private static final int KEPT_A_VM = 5;

  private static final int LEAST_KEPT = 20_000;
  private static final int MOST_KEPT = 200_000;

  /** Those before {@link #dropped} only wait to be removed in one go. */
  private final List<EventRecord> events = new ArrayList<>();

  private final Map<String, EventRecord> blocks = new TreeMap<>();
  private final Map<String, EventRecord> safeRacks = new TreeMap<>();

  /** As in {@link EventState}. */
  private final NavigableMap<Long, Long> offsets = new TreeMap<>();

  private int dropped;
  private long count;

  public long lastIndex() {
    return indexOf(count);
  }

  /** Whether it still has an event from before that time. */
  boolean reachesBackTo(long epochMs) {
    return dropped < events.size() && events.get(dropped).getEpochMs() < epochMs;
  }

  /**
   * At most so many of the events that follow this index, each with its own. It is null if the next
   * is no longer kept, or the index is one that an era has skipped.
   */
  public @Nullable List<EventRecord> after(long index, int most) {
    long before = countUpTo(index);
    long newer = Math.max(0, count - before);
    if (newer > events.size() - dropped || indexOf(before) != index) {
      return null;
    }
    int from = events.size() - (int) newer;
    return IntStream.range(0, (int) Math.min(newer, most))
        .mapToObj(i -> events.get(from + i).toBuilder().setIndex(indexOf(before + i + 1)).build())
        .toList();
  }

  private long indexOf(long place) {
    Map.Entry<Long, Long> era = offsets.lowerEntry(place);
    return era == null ? place : place + era.getValue();
  }

  /** The place that the index has, if it is one of this history's. */
  private long countUpTo(long index) {
    return offsets.descendingMap().entrySet().stream()
        .filter(era -> index > era.getKey() + era.getValue())
        .mapToLong(era -> index - era.getValue())
        .findFirst()
        .orElse(index);
  }

  /** The next event's index follows this one. */
  void skipTo(long index) {
    offsets.put(count, index - count);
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

  void add(EventRecord event, int vms) {
    events.add(event);
    count++;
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
        .setLastIndex(count)
        .putAllOffsets(offsets)
        .addAllLatest(events.subList(dropped, events.size()))
        .addAllStanding(standing())
        .build();
  }

  void restore(EventState saved) {

    count = saved.getLastIndex();
    offsets.putAll(saved.getOffsetsMap());
    events.addAll(saved.getLatestList());
    saved.getStandingList().forEach(this::note);
  }
}
