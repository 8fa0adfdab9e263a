/** What the leader knows of each agent: its connection, its clock and the guests that it lists. */
@NullMarked
package waves.control.leader.agents;

import org.jspecify.annotations.NullMarked;
