package waves.control.ledger.tables;

import java.util.List;
import java.util.Objects;
import waves.control.proto.TableRows;

/** All that one entry has changed in a ledger's tables, whether they are logged or derived. */
public final class Changes {
  public static final Changes NONE = new Changes(List.of());

  /** In the order of the tables, so that an index may read the tables that precede its own. */
  private final List<TableChanges<?, ?>> tables;

  Changes(List<TableChanges<?, ?>> tables) {
    this.tables = tables;
  }

  /** Puts the replaced rows back. Any later changes must have been undone first. */
  public void undo() {
    tables.forEach(TableChanges::undo);
  }

  /**
   * Makes the same changes in tables that are as these were before. Both then share the rows, so a
   * second ledger costs only its indexes, and nothing is derived twice.
   */
  public void copyTo(Tables other) {
    tables.forEach(changed -> changed.copyTo(other));
  }

  /** Whether they concern so much of the table that a copy of all its rows costs little more. */
  public boolean rewrite(RowTable<?, ?> table) {
    return tables.stream().anyMatch(one -> one.table == table && 4L * one.size() > table.size());
  }

  /** The changes of all the other tables. */
  public Changes without(RowTable<?, ?> table) {
    return new Changes(tables.stream().filter(one -> one.table != table).toList());
  }

  /** The changes of the logged tables, for {@link Tables#store}. */
  public List<TableRows> encode() {
    return tables.stream().map(TableChanges::encode).filter(Objects::nonNull).toList();
  }
}
