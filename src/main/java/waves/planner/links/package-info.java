/** The links and paths between halls, and the traffic that VMs put on them. */
@NullMarked
package waves.planner.links;

import org.jspecify.annotations.NullMarked;
