/** The scheduler's own log lines. */
@NullMarked
package waves.scheduler.logging;

import org.jspecify.annotations.NullMarked;
