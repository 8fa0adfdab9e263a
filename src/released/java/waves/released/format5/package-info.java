/** The ledger of release 7eb84657, which replays formats 4 and 5 and converts 4 to 5. */
@NullMarked
package waves.released.format5;

import org.jspecify.annotations.NullMarked;
