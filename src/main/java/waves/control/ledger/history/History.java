package waves.control.ledger.history;

import static waves.control.ledger.tables.NotLogged.Reason.INDEX;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Action;
import waves.control.proto.TableName;
import waves.control.proto.Usage;

/** The latest commands with their replies, and the links' use over the whole night. */
public final class History {
  private static final int MOST_ACTIONS = 10_000;
  private static final int MOST_NAMES_IN_REPLIES = 100_000;

  private final RowTable<String, Action> actions;
  private final RetiredIds retired;

  private final UsageSeries usage;
  private final UsageSeries drainUsage;
  private final Cell<Usage> latest;

  @NotLogged(INDEX)
  private int namesInReplies;

  public History(Tables tables) {
    actions =
        tables.logged(
            TableName.ACTIONS,
            new LinkedHashMap<>(),
            RowCodec.STRING,
            RowCodec.of(Action.parser()));
    retired = new RetiredIds(tables);
    usage = new UsageSeries(tables, TableName.USAGE);
    drainUsage = new UsageSeries(tables, TableName.DRAIN_USAGE);
    latest =
        tables.loggedCell(
            TableName.LATEST_USAGE, Usage.getDefaultInstance(), RowCodec.of(Usage.parser()));
    actions.indexedBy((old, next) -> namesInReplies += names(next) - names(old));
  }

  /** Oldest first. */
  public Collection<Action> actions() {
    return actions.values();
  }

  /** Oldest first, and sparser as the night grows long. */
  public List<Usage> usage() {
    return usage.points();
  }

  /** The same while drains emptied whole halls. */
  public UsageSeries drainUsage() {
    return drainUsage;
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

  /** {@code drainingAHall} if the point is part of such a drain's record too. */
  public void add(Usage point, boolean drainingAHall) {
    latest.set(point);
    if (!point.getDrainsOnly()) {
      usage.add(point);
    }
    if (drainingAHall) {
      drainUsage.add(point);
    }
  }

  public void clearUsage() {
    latest.set(Usage.getDefaultInstance());
    usage.clear();
  }
}
