/** Access to Ceph clusters, through Ceph's own {@code ceph} and {@code rbd} programs. */
@NullMarked
package waves.agent.ceph;

import org.jspecify.annotations.NullMarked;
