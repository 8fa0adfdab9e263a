package waves.agent.kinds;

/** The ways in which a disk or a guest's memory is copied. */
public enum Copying {
  /** What a running guest can read, through its QEMU, whose bitmaps record its writes. */
  FLAT_LIVE,
  /** What a shut-off guest could read, from a chain of files that the agent opens itself. */
  FLAT_IDLE,
  /** A shut-off guest's block device or RBD image, which the agent reads as raw. */
  VOLUME_IDLE,
  /** The file of a disk that a running guest writes, byte for byte. */
  BYTES_LIVE,
  /** A file that no guest writes meanwhile, byte for byte. */
  BYTES_IDLE,
  /** QEMU's own migration of memory. */
  MIGRATION
}
