/** Which guests depend on which stores and disk servers, as the agents report it. */
@NullMarked
package waves.control.leader.storage;

import org.jspecify.annotations.NullMarked;
