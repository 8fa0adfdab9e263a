/** The {@code drain} command, and the running of its {@code --when-empty} program. */
@NullMarked
package waves.cli.drain;

import org.jspecify.annotations.NullMarked;
