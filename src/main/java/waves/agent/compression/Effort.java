package waves.agent.compression;

/** How hard a batch is compressed. See journal/compression-levels.md. */
public enum Effort {
  /** For cores that cannot fill the leases: a quarter faster, for a quarter more bytes. */
  QUICK(-3, 0.8),
  /** What samples, plans and reports go by. */
  USUAL(1, 1),
  /** For cores that would otherwise idle: some 10% fewer bytes, in half as long again. */
  THOROUGH(3, 1.6),
  /** For cores that would idle even so: some 7% fewer bytes again, in three times as long. */
  UTMOST(6, 5);

  final int zstdLevel;

  /** How long it takes beside the usual effort, for a stream that has not timed it yet. */
  final double guessedTime;

  Effort(int zstdLevel, double guessedTime) {
    this.zstdLevel = zstdLevel;
    this.guessedTime = guessedTime;
  }
}
