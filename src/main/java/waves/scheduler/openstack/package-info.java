/** Speaks to OpenStack: its inventory, its live migrations, and the mending of their records. */
@NullMarked
package waves.scheduler.openstack;

import org.jspecify.annotations.NullMarked;
