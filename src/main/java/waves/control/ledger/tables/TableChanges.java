package waves.control.ledger.tables;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.proto.TableRows;

/** What one entry has changed in one table, with the rows that it replaced. */
final class TableChanges<K, V> {
  final RowTable<K, V> table;

  /** Each key's first and last row. A rule may write one VM's row many times. */
  private final Map<K, RowChange<K, V>> byKey = new LinkedHashMap<>();

  /** For a table that keeps its order, every write instead, since the order follows from them. */
  private final List<RowChange<K, V>> writes = new ArrayList<>();

  /** The keys of such a table before the first was deleted. */
  private List<K> order = List.of();

  TableChanges(RowTable<K, V> table) {
    this.table = table;
  }

  void beforeDelete() {
    if (table.keepsOrder() && order.isEmpty()) {
      order = new ArrayList<>(table.rows.keySet());
    }
  }

  void note(K key, @Nullable V old, @Nullable V next) {
    if (table.keepsOrder()) {
      writes.add(new RowChange<>(key, old, next));
      return;
    }
    byKey.compute(
        key,
        (_, earlier) -> {
          V first = earlier == null ? old : earlier.old();
          return first == null && next == null ? null : new RowChange<>(key, first, next);
        });
  }

  List<RowChange<K, V>> list() {
    return new ArrayList<>(table.keepsOrder() ? writes : byKey.values());
  }

  int size() {
    return writes.size() + byKey.size();
  }

  void undo() {
    list().reversed().forEach(change -> table.put(change.key(), change.old()));
    for (K key : order) {
      V row = table.rows.remove(key);
      if (row != null) {
        table.rows.put(key, row);
      }
    }
  }

  void copyTo(Tables other) {
    RowTable<K, V> twin = other.twinOf(table);
    list().forEach(change -> twin.put(change.key(), change.next()));
  }

  /** Null if the table is derived, or nothing that the log holds has changed. */
  @Nullable TableRows encode() {
    Tables.Logging<K, V> logging = table.logging;
    if (logging == null) {
      return null;
    }
    TableRows.Builder logged = TableRows.newBuilder().setTable(logging.name());
    for (RowChange<K, V> change : list()) {
      V old = change.old();
      V next = change.next();
      if (next != null && old != null && logging.rows().isSame(old, next)) {
        continue;
      }
      if (next == null) {
        logged.addDeleted(logged.getKeysCount());
      } else {
        logged.addRows(logging.rows().encode(old, next));
      }
      logged.addKeys(logging.keys().encode(null, change.key()));
    }
    return logged.getKeysCount() == 0 ? null : logged.build();
  }
}
