/**
 * Reads what earlier releases stored: log entries and snapshots of formats 1 to 5. An entry keeps
 * the meaning that it had when it was logged, so nothing under {@code src/released} is ever edited,
 * and nothing there uses the rest of the product.
 */
@NullMarked
package waves.released;

import org.jspecify.annotations.NullMarked;
