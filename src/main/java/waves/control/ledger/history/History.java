package waves.control.ledger.history;

import static waves.control.ledger.tables.NotLogged.Reason.INDEX;

import com.google.common.collect.Iterables;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.Codec;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.Table;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Action;
import waves.control.proto.TableName;
import waves.control.proto.Usage;

/** The latest commands with their replies, and the links' use over the whole night. */
public final class History {
  private static final int MOST_ACTIONS = 10_000;
  private static final int MOST_NAMES_IN_REPLIES = 100_000;
  private static final int MOST_POINTS = 2_000;

  private final Table<String, Action> actions;
  private final RetiredIds retired;

  /** By their places, from 0. */
  private final Table<Long, Usage> usage;

  private final Cell<Usage> latest;

  @NotLogged(INDEX)
  private int namesInReplies;

  public History(Tables tables) {
    actions =
        tables.logged(
            TableName.ACTIONS, new LinkedHashMap<>(), Codec.STRING, Codec.of(Action.parser()));
    retired = new RetiredIds(tables);
    Codec<Usage> points = Codec.of(Usage.parser());
    usage = tables.logged(TableName.USAGE, new HashMap<>(), Codec.LONG, points);
    latest = tables.loggedCell(TableName.LATEST_USAGE, Usage.getDefaultInstance(), points);
    actions.indexedBy((old, next) -> namesInReplies += names(next) - names(old));
  }

  /** Oldest first. */
  public Collection<Action> actions() {
    return actions.values();
  }

  /** Oldest first, and sparser as the night grows long. */
  public List<Usage> usage() {
    return new AbstractList<>() {
      @Override
      public Usage get(int place) {
        return usage.get((long) place);
      }

      @Override
      public int size() {
        return usage.size();
      }
    };
  }

  /** The last point that was logged, for the night or for host drains alone. */
  public Usage latestUsage() {
    return latest.get();
  }

  /** The points from which {@link #add} makes this history again. */
  public Iterable<Usage> usageToSave() {
    return latestUsage().equals(Iterables.getLast(usage(), Usage.getDefaultInstance()))
        ? usage()
        : Iterables.concat(usage(), List.of(latestUsage().toBuilder().setDrainsOnly(true).build()));
  }

  public @Nullable Action action(String commandId) {
    return actions.find(commandId);
  }

  /** The ids of the commands that are too old to be among the {@link #actions}. */
  public RetiredIds retired() {
    return retired;
  }

  public void add(Action action) {
    actions.put(action.getId(), action);
    if (actions.size() > MOST_ACTIONS) {
      String oldest = actions.keys().iterator().next();
      actions.remove(oldest);
      retired.add(oldest);
    }
    shortenReplies();
  }

  /** Drops the names from old replies while they are too many. The commands' ids stay taken. */
  private void shortenReplies() {
    for (Action kept : actions.values()) {
      if (namesInReplies <= MOST_NAMES_IN_REPLIES) {
        return;
      } else if (names(kept) > 0) {
        Action.Builder action = kept.toBuilder();
        action.getReplyBuilder().clearContinuing();
        actions.put(kept.getId(), action.build());
      }
    }
  }

  private static int names(@Nullable Action action) {
    return action == null ? 0 : action.getReply().getContinuingCount();
  }

  public void add(Usage point) {
    latest.set(point);
    if (!point.getDrainsOnly()) {
      usage.put((long) usage.size(), point);
    }
    if (usage.size() > MOST_POINTS) {
      thin();
    }
  }

  public void clearUsage() {
    latest.set(Usage.getDefaultInstance());
    replaceUsage(List.of());
  }

  private void replaceUsage(List<Usage> points) {
    for (int place = usage.size() - 1; place >= 0; place--) {
      usage.put((long) place, place < points.size() ? points.get(place) : null);
    }
  }

  /** Leaves at most half of the points, evenly spaced in time. */
  private void thin() {
    Usage last = usage().getLast();
    long gapMs =
        Math.abs(last.getEpochMs() - usage().getFirst().getEpochMs()) / (MOST_POINTS / 2) + 1;
    List<Usage> kept = new ArrayList<>();
    for (Usage point : usage()) {
      if (kept.isEmpty() || point.getEpochMs() - kept.getLast().getEpochMs() >= gapMs) {
        kept.add(point);
      }
    }
    replaceUsage(kept);
  }
}
