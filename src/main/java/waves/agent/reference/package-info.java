/**
 * Sends pages of round one as references to blocks of the guest's own disks, which the destination
 * reads for itself. {@link waves.agent.reference.ReferenceFormat} describes the exchange.
 */
@NullMarked
package waves.agent.reference;

import org.jspecify.annotations.NullMarked;
