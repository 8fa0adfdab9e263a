package waves.site;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where and when one VM may move.
 *
 * @param needs the labels that its destination must have
 * @param spreadByRack whether it keeps off the racks of its spread group, and not only their hosts
 * @param notBefore the earliest time for its switchover
 * @param notAfter the latest time for its switchover
 */
public record VmRules(
    List<String> needs,
    boolean spreadByRack,
    @Nullable Moment notBefore,
    @Nullable Moment notAfter) {
  public static final VmRules NONE = new VmRules(List.of(), false, null, null);
}
