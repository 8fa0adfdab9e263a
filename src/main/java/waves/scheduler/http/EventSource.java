package waves.scheduler.http;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import waves.control.ledger.EventEntries;
import waves.control.proto.EventRecord;

/** This replica's own copy of the events. All have committed, but the latest may be missing. */
public interface EventSource {
  /**
   * The first few that follow this index, or empty if the next is no longer kept or the index is of
   * a lost history.
   */
  Optional<List<EventRecord>> after(long index);

  EventEntries.Sum sum();

  /** Waits for the event with this index, and returns whether it has come. */
  boolean await(long index, Duration limit);
}
