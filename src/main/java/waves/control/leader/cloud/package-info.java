/** The leader's dealings with a control plane, such as Nova, that owns the hosts. */
@NullMarked
package waves.control.leader.cloud;

import org.jspecify.annotations.NullMarked;
