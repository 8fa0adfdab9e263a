/**
 * What every command shares: the options that name a cluster, output, progress and exit statuses.
 */
@NullMarked
package waves.cli.common;

import org.jspecify.annotations.NullMarked;
