/** The commands that build an inventory and load it into a cluster. */
@NullMarked
package waves.cli.survey;

import org.jspecify.annotations.NullMarked;
