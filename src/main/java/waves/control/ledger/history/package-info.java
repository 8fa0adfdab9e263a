/** The record of past commands and events that the ledger keeps. */
@NullMarked
package waves.control.ledger.history;

import org.jspecify.annotations.NullMarked;
