/**
 * Who talks to whom: each agent's tally of flow samples, and the leader's estimate from them all.
 */
@NullMarked
package waves.control.flows;

import org.jspecify.annotations.NullMarked;
