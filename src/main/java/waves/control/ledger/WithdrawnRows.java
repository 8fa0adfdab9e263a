package waves.control.ledger;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.TableName;
import waves.control.proto.VmSpec;
import waves.site.Vm;

/**
 * The rows with rules of VMs that neither run nor are in the files. Such a VM was deleted, or its
 * name was mistyped, so nothing shows it. Its row counts again if a guest of that name is found.
 */
final class WithdrawnRows {
  private final RowTable<String, VmSpec> rows;

  WithdrawnRows(Tables tables) {
    rows =
        tables.logged(
            TableName.WITHDRAWN_VMS,
            new LinkedHashMap<>(),
            RowCodec.STRING,
            RowCodec.of(VmSpec.parser()));
  }

  /** The oldest gives way once there are too many. */
  void add(VmSpec row) {
    rows.putLast(row.getName(), row, LeftOut.SPARE_VMS);
  }

  void replaceAll(UnaryOperator<Vm> change) {
    for (VmSpec row : List.copyOf(rows.values())) {
      rows.put(row.getName(), Inventories.encode(change.apply(Inventories.decode(row))));
    }
  }

  @Nullable VmSpec take(String vm) {
    return rows.remove(vm);
  }

  Collection<VmSpec> all() {
    return rows.values();
  }
}
