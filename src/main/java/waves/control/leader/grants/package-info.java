/**
 * Answers to requests for leases, which are given only while the leader can prove that it leads.
 */
@NullMarked
package waves.control.leader.grants;

import org.jspecify.annotations.NullMarked;
