package waves.control.ledger.tables;

import static java.util.Objects.requireNonNullElse;

/** One immutable value, such as a counter or the settings. It is a table with one row at most. */
public final class Cell<V> {
  private static final String KEY = "";

  private final RowTable<String, V> table;
  private V value;
  private Runnable onChange = () -> {};

  Cell(RowTable<String, V> table, V initial) {
    this.table = table;
    value = initial;
    table.indexedBy((_, next) -> {
      value = requireNonNullElse(next, initial);
      onChange.run();
    });
  }

  /** Has a cache dropped after each change. The action must not write to any table. */
  public Cell<V> onChange(Runnable action) {
    onChange = action;
    return this;
  }

  public V get() {
    return value;
  }

  @SuppressWarnings("ReferenceEquality") // The codec compares the contents, once for each entry.
  public void set(V next) {
    if (next != value) {
      table.put(KEY, next);
    }
  }

  /** Whether the entry at hand has written it. */
  public boolean isChanged() {
    return !table.changes().isEmpty();
  }
}
