/** The planner's description of the work to do: goals, groups, waves and obstacles. */
@NullMarked
package waves.planner.work;

import org.jspecify.annotations.NullMarked;
