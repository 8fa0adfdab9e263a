/** The commands that generate, simulate, run and audit a practice evacuation. */
@NullMarked
package waves.cli.rehearse;

import org.jspecify.annotations.NullMarked;
