/** The ledger of release f16facc3, which replays formats 1 to 3 and converts them to format 4. */
@NullMarked
package waves.released.format3;

import org.jspecify.annotations.NullMarked;
