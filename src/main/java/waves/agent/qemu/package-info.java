/** What the bare driver and the libvirt driver share: QMP, disks, rounds and the throttle. */
@NullMarked
package waves.agent.qemu;

import org.jspecify.annotations.NullMarked;
