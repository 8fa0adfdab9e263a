package waves.planner;

import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the VMs that have a goal wait for, at one moment, each in a clause. Any thread may read it.
 *
 * @param byVm those that are under way, or set aside from the queue
 * @param rest what holds up all the others; null if they only wait their turn
 * @param wave a VM's wave in the plan, from 1; 0 if it has none yet
 */
public record Waits(Map<String, String> byVm, @Nullable String rest, ToIntFunction<String> wave) {
  public static final Waits NONE = new Waits(Map.of(), null, _ -> 0);

  /** How the clause begins for a VM that no priority would bring forward. */
  public static final String FOR_WINDOW = "its window opens at ";

  public String of(String vm) {
    return byVm.getOrDefault(vm, rest != null ? rest : "it waits for its turn");
  }
}
