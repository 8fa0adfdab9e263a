/** The guests and hosts that the leader has found unable to take part in a migration, and why. */
@NullMarked
package waves.control.leader.impediments;

import org.jspecify.annotations.NullMarked;
