/** The plan of an evacuation, and the rehearsal that forecasts its end. */
@NullMarked
package waves.planner;

import org.jspecify.annotations.NullMarked;
