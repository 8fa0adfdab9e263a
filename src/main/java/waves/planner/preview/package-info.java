/** Works out the moves and the time of a drain or a rebalance before it is asked for. */
@NullMarked
package waves.planner.preview;

import org.jspecify.annotations.NullMarked;
