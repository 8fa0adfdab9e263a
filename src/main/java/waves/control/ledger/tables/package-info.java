/**
 * The storage beneath the ledger. It notes every change of a row, so that the changes of one entry
 * can be logged, undone, or copied to another ledger. It knows nothing of what the rows mean.
 */
@NullMarked
package waves.control.ledger.tables;

import org.jspecify.annotations.NullMarked;
