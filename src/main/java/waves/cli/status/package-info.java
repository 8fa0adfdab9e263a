/** The commands that show the state and the history of a cluster. */
@NullMarked
package waves.cli.status;

import org.jspecify.annotations.NullMarked;
