package waves.planner.api;

import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the VMs that have a goal wait for, at one moment, each in a clause. Any thread may read it.
 *
 * @param byVm those that are under way, or set aside from the queue
 * @param rest what holds up all the others; null if they only wait their turn, or differ
 * @param queued the same for one of them
 * @param wave a VM's wave in the plan, from 1; 0 if it has none yet
 */
public record Waits(
    Map<String, String> byVm,
    @Nullable String rest,
    Function<String, @Nullable String> queued,
    ToIntFunction<String> wave) {
  public static final Waits NONE = new Waits(Map.of(), null, _ -> 0);

  /** How the clause begins for a VM that no priority would bring forward. */
  public static final String FOR_WINDOW = "its window opens at ";

  /** How it begins for a VM that may have no goal any more, but has a booking. */
  public static final String FOR_CONTROL_PLANE = "the control plane has yet to ";

  /** Where all the others wait alike. */
  public Waits(Map<String, String> byVm, @Nullable String rest, ToIntFunction<String> wave) {
    this(byVm, rest, _ -> rest, wave);
  }

  /** Null if it only waits its turn. */
  public @Nullable String holdUp(String vm) {
    return byVm.get(vm) instanceof String own ? own : queued.apply(vm);
  }

  public String of(String vm) {
    return Objects.requireNonNullElse(holdUp(vm), "it waits for its turn");
  }
}
