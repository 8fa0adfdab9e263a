/** Drives the guests of a libvirt daemon, over its RPC protocol. */
@NullMarked
package waves.agent.libvirt;

import org.jspecify.annotations.NullMarked;
