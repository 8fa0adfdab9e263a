/**
 * The hypervisor driver for QEMU without libvirt. docs/hypervisors.md says what it expects of a
 * host.
 */
@NullMarked
package waves.agent.bare;

import org.jspecify.annotations.NullMarked;
