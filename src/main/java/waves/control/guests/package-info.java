/** How the states of guests are read from the agents' messages, by the ledger and its callers. */
@NullMarked
package waves.control.guests;

import org.jspecify.annotations.NullMarked;
