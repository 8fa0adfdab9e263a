/** The choice of a destination host for each VM. */
@NullMarked
package waves.planner.placement;

import org.jspecify.annotations.NullMarked;
