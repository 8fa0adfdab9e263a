/** The planner's records as release 7eb84657 had them, cut to what replay uses. */
@NullMarked
package waves.released.planner;

import org.jspecify.annotations.NullMarked;
