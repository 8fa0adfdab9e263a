/** The inventory as the log carries it: its encoding, its parts and its indexes. */
@NullMarked
package waves.control.ledger.inventory;

import org.jspecify.annotations.NullMarked;
