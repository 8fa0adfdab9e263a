/** The arithmetic of one guest's pre-copy: its writes, compression, rates and downtime. */
@NullMarked
package waves.planner.model;

import org.jspecify.annotations.NullMarked;
