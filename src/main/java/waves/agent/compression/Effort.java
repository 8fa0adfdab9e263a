package waves.agent.compression;

/** How hard a batch is compressed. */
public enum Effort {
  /** What samples, plans and reports go by. */
  USUAL,
  /** For cores that would otherwise idle: some 7% fewer bytes, in three or four times as long. */
  THOROUGH
}
