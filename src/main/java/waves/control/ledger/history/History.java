package waves.control.ledger.history;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Action;
import waves.control.proto.Usage;

/** The latest commands with their replies, and the links' use over the whole night. */
public final class History {
  private static final int MOST_ACTIONS = 10_000;
  private static final int MOST_NAMES_IN_REPLIES = 100_000;
  private static final int MOST_POINTS = 2_000;

  private final SequencedMap<String, Action> actions = new LinkedHashMap<>();
  private final RetiredIds retired = new RetiredIds();
  private final List<Usage> usage = new ArrayList<>();
  private Usage latest = Usage.getDefaultInstance();
  private int namesInReplies;

  /** Oldest first. */
  public Collection<Action> actions() {
    return Collections.unmodifiableCollection(actions.values());
  }

  /** Oldest first, and sparser as the night grows long. */
  public List<Usage> usage() {
    return Collections.unmodifiableList(usage);
  }

  /** The last point that was logged, for the night or for host drains alone. */
  public Usage latestUsage() {
    return latest;
  }

  /** The points from which {@link #add} makes this history again. */
  public Iterable<Usage> usageToSave() {
    return latest.equals(Iterables.getLast(usage, Usage.getDefaultInstance()))
        ? usage
        : Iterables.concat(usage, List.of(latest.toBuilder().setDrainsOnly(true).build()));
  }

  public @Nullable Action action(String commandId) {
    return actions.get(commandId);
  }

  /** The ids of the commands that are too old to be among the {@link #actions}. */
  public RetiredIds retired() {
    return retired;
  }

  public void add(Action action) {
    Action replaced = actions.put(action.getId(), action);
    namesInReplies += names(action) - (replaced == null ? 0 : names(replaced));
    if (actions.size() > MOST_ACTIONS) {
      Action oldest = actions.pollFirstEntry().getValue();
      namesInReplies -= names(oldest);
      retired.add(oldest.getId());
    }
    shortenReplies();
  }

  /** Drops the names from old replies while they are too many. The commands' ids stay taken. */
  private void shortenReplies() {
    for (Map.Entry<String, Action> kept : actions.entrySet()) {
      if (namesInReplies <= MOST_NAMES_IN_REPLIES) {
        return;
      }
      Action.Builder action = kept.getValue().toBuilder();
      namesInReplies -= names(kept.getValue());
      action.getReplyBuilder().clearContinuing();
      kept.setValue(action.build());
    }
  }

  private static int names(Action action) {
    return action.getReply().getContinuingCount();
  }

  public void add(Usage point) {
    latest = point;
    if (!point.getDrainsOnly()) {
      usage.add(point);
    }
    if (usage.size() > MOST_POINTS) {
      thin();
    }
  }

  public void clearUsage() {
    latest = Usage.getDefaultInstance();
    usage.clear();
  }

  /** Leaves at most half of the points, evenly spaced in time. */
  private void thin() {
    Usage last = usage.getLast();
    long gapMs =
        Math.abs(last.getEpochMs() - usage.getFirst().getEpochMs()) / (MOST_POINTS / 2) + 1;
    List<Usage> kept = new ArrayList<>();
    for (Usage point : usage) {
      if (kept.isEmpty() || point.getEpochMs() - kept.getLast().getEpochMs() >= gapMs) {
        kept.add(point);
      }
    }
    usage.clear();
    usage.addAll(kept);
  }
}
