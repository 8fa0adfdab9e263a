/** The commands that run a scheduler or an agent. */
@NullMarked
package waves.cli.servers;

import org.jspecify.annotations.NullMarked;
