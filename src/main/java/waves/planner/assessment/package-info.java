/** The verdict on a plan: whether it fits, what went unchecked, and what would help. */
@NullMarked
package waves.planner.assessment;

import org.jspecify.annotations.NullMarked;
