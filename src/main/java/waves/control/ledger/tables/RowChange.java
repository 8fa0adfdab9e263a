package waves.control.ledger.tables;

import org.jspecify.annotations.Nullable;

/** One key's row before and after a change. Either is null if the table then had no such row. */
public record RowChange<K, V>(K key, @Nullable V old, @Nullable V next) {}
