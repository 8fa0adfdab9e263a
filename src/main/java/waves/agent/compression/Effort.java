package waves.agent.compression;

/** How hard a batch is compressed. */
public enum Effort {
  /** For cores that cannot fill the leases: nearly twice as fast, for some 11% more bytes. */
  QUICK(1, 0.55),
  /** What samples, plans and reports go by. */
  USUAL(3, 1),
  /** For cores that would otherwise idle: some 7% fewer bytes, in three times as long. */
  THOROUGH(6, 3.2);

  final int zstdLevel;

  /** How long it takes beside the usual effort, for a stream that has not timed it yet. */
  final double guessedTime;

  Effort(int zstdLevel, double guessedTime) {
    this.zstdLevel = zstdLevel;
    this.guessedTime = guessedTime;
  }
}
