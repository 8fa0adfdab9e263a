/** Compressing guests' memory: the codec, and the cores and buffers that a host's streams share. */
@NullMarked
package waves.agent.compression;

import org.jspecify.annotations.NullMarked;
