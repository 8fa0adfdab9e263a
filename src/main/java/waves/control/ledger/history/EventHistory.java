package waves.control.ledger.history;

import static java.util.Comparator.reverseOrder;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.HallRack;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.Changes;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.EventRecord;
import waves.control.proto.EventState;
import waves.control.proto.TableName;

/**
 * The latest events, numbered from 1 with a gap only before each era, and the blocks, safe racks
 * and troubles that they have announced. It is part of the ledger, so an index means the same on
 * every replica and after any snapshot.
 */
public final class EventHistory {
  /** A night has four events for each VM, and a few more for its aborts. */
  private static final int KEPT_A_VM = 5;

  private static final int LEAST_KEPT = 20_000;
  private static final int MOST_KEPT = 200_000;

  /** By their places among all that there have been, from 1. */
  private final RowTable<Long, EventRecord> events;

  private final Cell<Long> count;
  private final RowTable<String, EventRecord> blocks;
  private final RowTable<String, EventRecord> safeRacks;
  private final RowTable<String, EventRecord> troubles;

  /** As in {@link EventState}, the latest era first. */
  private final RowTable<Long, Long> offsets;

  public EventHistory(Tables tables) {
    RowCodec<EventRecord> codec = RowCodec.of(EventRecord.parser());
    events = tables.logged(TableName.EVENTS, new TreeMap<>(), RowCodec.LONG, codec);
    count = tables.loggedCell(TableName.EVENT_COUNT, 0L, RowCodec.LONG);
    blocks = tables.logged(TableName.BLOCKED_VMS, new TreeMap<>(), RowCodec.STRING, codec);
    safeRacks = tables.logged(TableName.SAFE_RACKS, new TreeMap<>(), RowCodec.STRING, codec);
    troubles = tables.logged(TableName.TROUBLES, new TreeMap<>(), RowCodec.STRING, codec);
    offsets =
        tables.logged(
            TableName.EVENT_OFFSETS, new TreeMap<>(reverseOrder()), RowCodec.LONG, RowCodec.LONG);
  }

  /**
   * If the changes rewrite the events, as a first survey does, it adds a step that gives the other
   * history a copy of them. Returns the changes that remain to be made there.
   */
  public Changes prepareCopy(Changes changes, EventHistory other, List<Runnable> steps) {
    if (!changes.rewrite(events)) {
      return changes;
    }
    Map<Long, EventRecord> copy = new TreeMap<>(events.asMap());
    steps.add(() -> other.events.adopt(copy));
    return changes.without(events);
  }

  public long lastIndex() {
    return indexOf(count.get());
  }

  private long firstPlace() {
    return count.get() - events.size() + 1;
  }

  /** Whether it still has an event from before that time. */
  public boolean reachesBackTo(long epochMs) {
    return events.size() > 0 && events.get(firstPlace()).getEpochMs() < epochMs;
  }

  public long lastEpochMs() {
    return events.size() == 0 ? 0 : events.get(count.get()).getEpochMs();
  }

  /**
   * At most so many of the events that follow this index, each with its own. It is null if the next
   * is no longer kept, or the index is one that an era has skipped.
   */
  public @Nullable List<EventRecord> after(long index, int most) {
    long before = countUpTo(index);
    long newer = Math.max(0, count.get() - before);
    if (newer > events.size() || indexOf(before) != index) {
      return null;
    }
    return LongStream.rangeClosed(before + 1, before + Math.min(newer, most))
        .mapToObj(place -> events.get(place).toBuilder().setIndex(indexOf(place)).build())
        .toList();
  }

  private long indexOf(long place) {
    for (Map.Entry<Long, Long> era : offsets.asMap().entrySet()) {
      if (era.getKey() < place) {
        return place + era.getValue();
      }
    }
    return place;
  }

  /** The place that the index has, if it is one of this history's. */
  private long countUpTo(long index) {
    return offsets.asMap().entrySet().stream()
        .filter(era -> index > era.getKey() + era.getValue())
        .mapToLong(era -> index - era.getValue())
        .findFirst()
        .orElse(index);
  }

  /** The next event's index follows this one. */
  public void skipTo(long index) {
    offsets.put(count.get(), index - count.get());
  }

  /** The VMs whose block has been announced and has not ended. */
  public Set<String> blocked() {
    return blocks.keys();
  }

  /** Whether the rack has been announced as safe, and that has not been withdrawn. */
  public boolean isSafe(HallRack rack) {
    return safeRacks.has(key(rack));
  }

  /** The names of all such racks, in any hall. */
  public List<String> safeRacks() {
    return safeRacks.values().stream().map(EventRecord::getRack).toList();
  }

  private static String key(HallRack rack) {
    return rack.hall() + "\n" + rack.rack();
  }

  /** The events that announced the troubles which have not ended. */
  public Collection<EventRecord> troubles() {
    return troubles.values();
  }

  /** Whether a trouble of this event's kind and subject has been announced, and has not ended. */
  public boolean hasTrouble(EventRecord event) {
    return troubles.has(troubleKey(event));
  }

  /** Whether the host's silence has been announced, and has not ended. */
  public boolean isSilent(String host) {
    return troubles.size() > 0
        && hasTrouble(
            EventRecord.newBuilder()
                .setTrouble(EventRecord.Trouble.SILENT_HOST)
                .setHost(host)
                .build());
  }

  /** Identifies a trouble by its kind and its subject, which is its VM or else its host. */
  public static String troubleKey(EventRecord event) {
    return event.getTrouble() + "\n" + (event.getVm().isEmpty() ? event.getHost() : event.getVm());
  }

  /** The events that announced the blocks and the safe racks. */
  public List<EventRecord> standing() {
    List<EventRecord> all = new ArrayList<>(blocks.values());
    all.addAll(safeRacks.values());
    return all;
  }

  public void add(EventRecord event, int vms) {
    count.set(count.get() + 1);
    events.put(count.get(), event);
    note(event);
    while (events.size() > Math.min(MOST_KEPT, LEAST_KEPT + KEPT_A_VM * vms)) {
      events.remove(firstPlace());
    }
  }

  private void note(EventRecord event) {
    switch (event.getKind()) {
      case BLOCKED -> blocks.put(event.getVm(), event);
      case UNBLOCKED -> blocks.remove(event.getVm());
      case RACK_SAFE -> safeRacks.put(key(HallRack.of(event)), event);
      case RACK_UNSAFE -> safeRacks.remove(key(HallRack.of(event)));
      case TROUBLE -> troubles.put(troubleKey(event), event);
      case TROUBLE_OVER -> troubles.remove(troubleKey(event));
      default -> {}
    }
  }

  public EventState save() {
    return EventState.newBuilder()
        .setLastIndex(count.get())
        .putAllOffsets(offsets.asMap())
        .addAllLatest(events.values())
        .addAllStanding(standing())
        .addAllStanding(troubles())
        .build();
  }

  public void restore(EventState saved) {

    count.set(saved.getLastIndex());
    saved.getOffsetsMap().forEach(offsets::put);
    saved.getLatestList().reversed().forEach(event -> events.put(firstPlace() - 1, event));
    saved.getStandingList().forEach(this::note);
  }
}
