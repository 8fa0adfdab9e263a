/** What each migration needs of links and hosts, and how their rates are shared out. */
@NullMarked
package waves.planner.cost;

import org.jspecify.annotations.NullMarked;
