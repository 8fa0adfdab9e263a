package waves.control.ledger.tables;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.proto.TableName;
import waves.control.proto.TableRows;

/**
 * The tables of one ledger. A logged table has a name and codecs, and its changes go into the log.
 * A derived one follows from the logged ones, and each replica works it out for itself. Changes are
 * always made table by table, in the order in which the tables were created.
 */
public final class Tables {
  /** How a table's changes are written to the log. */
  record Logging<K, V>(TableName name, RowCodec<K> keys, RowCodec<V> rows) {}

  private final List<RowTable<?, ?>> all = new ArrayList<>();
  private final Map<TableName, RowTable<?, ?>> byName = new EnumMap<>(TableName.class);

  /** The tables that have changed since {@link #begin}, or null while no changes are noted. */
  private @Nullable List<TableChanges<?, ?>> noted;

  /** With a {@code LinkedHashMap} for its rows, every replica has them in the same order too. */
  public <K, V> RowTable<K, V> logged(
      TableName name, Map<K, V> rows, RowCodec<K> keys, RowCodec<V> codec) {
    RowTable<K, V> table = add(rows, new Logging<>(name, keys, codec));
    if (byName.put(name, table) != null) {
      throw new IllegalArgumentException("two tables are named " + name);
    }
    return table;
  }

  public <V> Cell<V> loggedCell(TableName name, V initial, RowCodec<V> codec) {
    return new Cell<>(logged(name, new HashMap<>(), RowCodec.STRING, codec), initial);
  }

  public <K, V> RowTable<K, V> derived(Map<K, V> rows) {
    return add(rows, null);
  }

  public <V> Cell<V> derivedCell(V initial) {
    return new Cell<>(derived(new HashMap<>()), initial);
  }

  private <K, V> RowTable<K, V> add(Map<K, V> rows, @Nullable Logging<K, V> logging) {
    var table = new RowTable<>(this, all.size(), rows, logging);
    all.add(table);
    return table;
  }

  /** Notes every change from now until {@link #end}. */
  public void begin() {
    noted = new ArrayList<>();
  }

  public Changes end() {
    List<TableChanges<?, ?>> changed = noted == null ? new ArrayList<>() : noted;
    noted = null;
    changed.forEach(one -> one.table.noted = null);
    changed.sort(comparingInt(one -> one.table.place));
    return new Changes(changed);
  }

  <K, V> @Nullable TableChanges<K, V> changesOf(RowTable<K, V> table) {
    if (table.noted == null && noted != null) {
      table.noted = new TableChanges<>(table);
      noted.add(table.noted);
    }
    return table.noted;
  }

  /** The table here that corresponds to one of another ledger. */
  @SuppressWarnings("unchecked") // Every ledger creates the same tables in the same order.
  <K, V> RowTable<K, V> twinOf(RowTable<K, V> other) {
    return (RowTable<K, V>) all.get(other.place);
  }

  /** Gives empty tables the rows of these. */
  public void copyTo(Tables empty) {
    all.forEach(table -> copy(table, empty));
  }

  private static <K, V> void copy(RowTable<K, V> table, Tables empty) {
    table.rows.forEach(empty.twinOf(table)::put);
  }

  /** Puts and deletes the rows that an entry holds. Throws if a later release wrote them. */
  public void store(List<TableRows> logged) {
    for (TableRows rows : logged.stream().sorted(comparingInt(one -> named(one).place)).toList()) {
      try {
        store(named(rows), rows);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(unreadable(rows), e);
      }
    }
  }

  private static <K, V> void store(RowTable<K, V> table, TableRows logged)
      throws InvalidProtocolBufferException {
    Logging<K, V> logging = requireNonNull(table.logging);
    int deleted = 0;
    for (int i = 0; i < logged.getKeysCount(); i++) {
      K key = logging.keys().decode(null, logged.getKeys(i));
      if (deleted < logged.getDeletedCount() && logged.getDeleted(deleted) == i) {
        deleted++;
        table.remove(key);
      } else {
        table.put(key, logging.rows().decode(table.find(key), logged.getRows(i - deleted)));
      }
    }
  }

  private RowTable<?, ?> named(TableRows rows) {
    RowTable<?, ?> table = byName.get(rows.getTable());
    if (table == null) {
      throw new IllegalStateException(unreadable(rows));
    }
    return table;
  }

  private static String unreadable(TableRows rows) {
    return "a log entry has rows of table %d that this release cannot read; upgrade this scheduler"
        .formatted(rows.getTableValue());
  }
}
