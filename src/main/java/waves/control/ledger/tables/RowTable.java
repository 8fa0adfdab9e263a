package waves.control.ledger.tables;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Immutable rows by key. {@link #put} is the only way to change one, whether a rule does it, a
 * logged entry or an undo, so no change escapes the log or the indexes. Only {@link #adopt} goes
 * around it, for rows that another ledger has already put.
 */
public final class RowTable<K, V> {
  /** Keeps the ways to look rows up other than by key. It must not write to any table. */
  public interface Index<V> {
    /** Follows one key from a row to the next, which the table has by then. Null is no row. */
    void follow(@Nullable V old, @Nullable V next);
  }

  /** Where it stands among its ledger's tables. */
  final int place;

  Map<K, V> rows;
  final Tables.@Nullable Logging<K, V> logging;
  private final Tables tables;
  private Map<K, V> view;
  private Index<V> index = (_, _) -> {};

  /** What the entry at hand has changed here, if it has changed anything. */
  @Nullable TableChanges<K, V> noted;

  RowTable(Tables tables, int place, Map<K, V> rows, Tables.@Nullable Logging<K, V> logging) {
    this.tables = tables;
    this.place = place;
    this.rows = rows;
    this.logging = logging;
    view = Collections.unmodifiableMap(rows);
  }

  /** Call it once, while the table is empty. */
  public RowTable<K, V> indexedBy(Index<V> follower) {
    index = follower;
    return this;
  }

  public @Nullable V find(K key) {
    return rows.get(key);
  }

  public V get(K key) {
    V row = rows.get(key);
    return row != null ? row : requireNonNull(row, key::toString);
  }

  public boolean has(K key) {
    return rows.containsKey(key);
  }

  public int size() {
    return rows.size();
  }

  public Set<K> keys() {
    return view.keySet();
  }

  public Collection<V> values() {
    return view.values();
  }

  public Map<K, V> asMap() {
    return view;
  }

  /** Stores the row, or with null deletes it. Returns the row that it replaces. */
  @SuppressWarnings("ReferenceEquality") // To compare the contents would only cost time.
  public @Nullable V put(K key, @Nullable V row) {
    TableChanges<K, V> changes = tables.changesOf(this);
    if (changes != null && row == null && rows.containsKey(key)) {
      changes.beforeDelete();
    }
    V old = row == null ? rows.remove(key) : rows.put(key, row);
    if (old != row) {
      if (changes != null) {
        changes.note(key, old, row);
      }
      index.follow(old, row);
    }
    return old;
  }

  public @Nullable V remove(K key) {
    return put(key, null);
  }

  /** Takes these rows in place of all its own. The caller must give it indexes that fit them. */
  public void adopt(Map<K, V> others) {
    rows = others;
    view = Collections.unmodifiableMap(others);
  }

  /**
   * In a table that keeps its order, makes this the newest row, and drops the oldest if too many.
   */
  public void putLast(K key, V row, int mostRows) {
    remove(key);
    put(key, row);
    if (size() > mostRows) {
      remove(keys().iterator().next());
    }
  }

  /** What the entry at hand has changed here so far. */
  public List<RowChange<K, V>> changes() {
    return noted == null ? List.of() : noted.list();
  }

  /** Whether the order in which rows were added is part of its state. */
  public boolean keepsOrder() {
    return rows instanceof LinkedHashMap;
  }
}
