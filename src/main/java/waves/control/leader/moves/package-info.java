/** The supervision of each migration, from its admission to its switchover or its abort. */
@NullMarked
package waves.control.leader.moves;

import org.jspecify.annotations.NullMarked;
