/** The leader's writes to the replicated log. */
@NullMarked
package waves.control.leader.log;

import org.jspecify.annotations.NullMarked;
