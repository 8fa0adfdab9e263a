/** The commands that start, limit, pause and cancel migrations. */
@NullMarked
package waves.cli.steer;

import org.jspecify.annotations.NullMarked;
