/** Plans, summaries and the states of VMs, worded for a terminal. */
@NullMarked
package waves.cli.text;

import org.jspecify.annotations.NullMarked;
