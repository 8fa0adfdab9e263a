/** What makes a server's JVM start quickly. */
@NullMarked
package waves.startup;

import org.jspecify.annotations.NullMarked;
