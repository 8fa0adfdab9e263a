/** Takes sFlow from the host's virtual switch. */
@NullMarked
package waves.agent.sflow;

import org.jspecify.annotations.NullMarked;
