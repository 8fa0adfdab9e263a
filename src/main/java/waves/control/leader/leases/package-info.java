/** The accounts that keep the rates of all migrations within the limits of links and hosts. */
@NullMarked
package waves.control.leader.leases;

import org.jspecify.annotations.NullMarked;
