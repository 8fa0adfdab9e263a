package waves.control.ledger.history;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.TableName;
import waves.control.proto.Usage;

/** The links' use over time, oldest first, with fewer points as it grows long. */
public final class UsageSeries {
  private static final int MOST_POINTS = 2_000;

  /** By their places, from 0. */
  private final RowTable<Long, Usage> points;

  UsageSeries(Tables tables, TableName name) {
    points = tables.logged(name, new HashMap<>(), RowCodec.LONG, RowCodec.of(Usage.parser()));
  }

  public List<Usage> points() {
    return new AbstractList<>() {
      @Override
      public Usage get(int place) {
        return points.get((long) place);
      }

      @Override
      public int size() {
        return points.size();
      }
    };
  }

  public void add(Usage point) {
    points.put((long) points.size(), point);
    if (points.size() > MOST_POINTS) {
      thin();
    }
  }

  public void clear() {
    keepOnly(List.of());
  }

  /** Leaves at most half of the points, evenly spaced in time. */
  private void thin() {
    List<Usage> all = points();
    long spanMs = Math.abs(all.getLast().getEpochMs() - all.getFirst().getEpochMs());
    long gapMs = spanMs / (MOST_POINTS / 2) + 1;
    List<Usage> kept = new ArrayList<>();
    for (Usage point : all) {
      if (kept.isEmpty() || point.getEpochMs() - kept.getLast().getEpochMs() >= gapMs) {
        kept.add(point);
      }
    }
    keepOnly(kept);
  }

  private void keepOnly(List<Usage> kept) {
    for (int place = points.size() - 1; place >= 0; place--) {
      points.put((long) place, place < kept.size() ? kept.get(place) : null);
    }
  }
}
