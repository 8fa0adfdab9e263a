/** The {@code plan} command, which forecasts an evacuation from files alone. */
@NullMarked
package waves.cli.plan;

import org.jspecify.annotations.NullMarked;
