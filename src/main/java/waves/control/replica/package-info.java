/** One scheduler's decisions: its ledger, and its leader while it leads. */
@NullMarked
package waves.control.replica;

import org.jspecify.annotations.NullMarked;
