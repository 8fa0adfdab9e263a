package waves.released.format5;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.VmSpec;
import waves.released.site.Vm;

/**
 * The rows with rules of VMs that neither run nor are in the files. Such a VM was deleted, or its
 * name was mistyped, so nothing shows it. Its row counts again if a guest of that name is found.
 */
final class WithdrawnRows {
  private final SequencedMap<String, VmSpec> rows = new LinkedHashMap<>();

  /** The oldest gives way once there are too many. */
  void add(VmSpec row) {
    rows.putLast(row.getName(), row);
    if (rows.size() > LeftOut.SPARE_VMS) {
      rows.pollFirstEntry();
    }
  }

  void replaceAll(UnaryOperator<Vm> change) {
    rows.replaceAll((_, row) -> Inventories.encode(change.apply(Inventories.decode(row))));
  }

  @Nullable VmSpec take(String vm) {
    return rows.remove(vm);
  }

  Collection<VmSpec> all() {
    return Collections.unmodifiableCollection(rows.values());
  }
}
