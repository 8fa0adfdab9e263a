/** The kinds of disk and memory that are proved to arrive whole. No other kind is moved. */
@NullMarked
package waves.agent.kinds;

import org.jspecify.annotations.NullMarked;
