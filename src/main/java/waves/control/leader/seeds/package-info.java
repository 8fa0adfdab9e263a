/** The copying and indexing of disks ahead of the migrations that need them. */
@NullMarked
package waves.control.leader.seeds;

import org.jspecify.annotations.NullMarked;
