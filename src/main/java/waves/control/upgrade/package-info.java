/**
 * Reads what earlier releases stored: entries and snapshots of formats 1 to 3. An entry keeps the
 * meaning that it had when it was logged, so these rules never change, and nothing else uses them.
 */
@NullMarked
package waves.control.upgrade;

import org.jspecify.annotations.NullMarked;
