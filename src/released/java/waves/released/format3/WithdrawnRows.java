package waves.released.format3;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.VmSpec;

/**
 * The rows with rules that files dropped before any hypervisor had listed their VM. Such a row may
 * be a mistyped name, so nothing shows it. It counts again if a guest of that name is found.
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

  void replaceAll(UnaryOperator<VmSpec> change) {
    rows.replaceAll((_, row) -> change.apply(row));
  }

  @Nullable VmSpec take(String vm) {
    return rows.remove(vm);
  }

  void forgetThoseOf(Fleet fleet) {
    rows.keySet().removeIf(vm -> fleet.find(vm) != null);
  }

  Collection<VmSpec> all() {
    return Collections.unmodifiableCollection(rows.values());
  }
}
