package waves.planner.work;

import java.util.Map;
import java.util.function.UnaryOperator;
import waves.site.Vm;

/**
 * What a command would change of the terms on which moves are made.
 *
 * @param budgets bytes a second, for the links that it names
 * @param limits gives each VM as it would then be
 */
public record Restriction(Map<String, Double> budgets, UnaryOperator<Vm> limits) {
  public static final Restriction NONE = new Restriction(Map.of(), UnaryOperator.identity());
}
