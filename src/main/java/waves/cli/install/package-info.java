/**
 * The commands that set machines up, give out and revoke credentials, and back up and restore the
 * schedulers.
 */
@NullMarked
package waves.cli.install;

import org.jspecify.annotations.NullMarked;
