/** The order in which VMs migrate, given their windows and their traffic. */
@NullMarked
package waves.planner.order;

import org.jspecify.annotations.NullMarked;
