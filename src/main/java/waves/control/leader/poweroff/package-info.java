/** The evidence that a host is empty, or that a rack is safe to power off. */
@NullMarked
package waves.control.leader.poweroff;

import org.jspecify.annotations.NullMarked;
