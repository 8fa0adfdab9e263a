/** The tables of the ledger and their rows, which only the ledger's rules may change. */
@NullMarked
package waves.control.ledger.rows;

import org.jspecify.annotations.NullMarked;
