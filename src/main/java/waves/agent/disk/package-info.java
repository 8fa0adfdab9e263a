/**
 * Copies QEMU guests' disks between hosts, in rounds, from dirty bitmaps and over NBD. Both drivers
 * use it. docs/disks.md describes the steps.
 */
@NullMarked
package waves.agent.disk;

import org.jspecify.annotations.NullMarked;
