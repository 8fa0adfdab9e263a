/** Which volume a disk's name leads to on this host, and which machines serve it. */
@NullMarked
package waves.agent.storage;

import org.jspecify.annotations.NullMarked;
