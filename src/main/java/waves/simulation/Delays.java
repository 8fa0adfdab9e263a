package waves.simulation;

/** What the simulator charges for each step, in seconds. */
final class Delays {
  /** libvirt stores a barred definition in 0.2 to 0.9 s, on busy cores. */
  static final double BAR_S = 0.5;

  /** A message between two nodes, one way. Up to as much again is added at random. */
  static final double MESSAGE_S = 0.0004;

  /** From a submitted entry to its commit on the leader, give or take 40%. */
  static final double COMMIT_S = 0.0034;

  /** How far a follower applies behind its leader, at most. */
  static final double FOLLOWER_LAG_S = 0.1;

  /** From the loss of a leader to the next one's first commit, at least and at most. */
  static final double LEAST_ELECTION_S = 0.6;

  static final double MOST_ELECTION_S = 1.3;

  /** A command to a hypervisor, or its answer. */
  static final double COMMAND_S = 0.0005;

  /** Reading a few pages of a guest, and compressing them. */
  static final double COMPRESSION_SAMPLE_S = 0.02;

  /** A lane's connection and TLS handshake, besides the wait for its tokens. */
  static final double LANE_OPENING_S = 0.02;

  /** From the last byte's sending until the destination has checked the full state. */
  static final double FULL_STATE_CHECK_S = 0.005;

  /** A silent connection is closed after this long. */
  static final double SILENCE_S = 5;

  /** A lost connection is dialled again within this time. */
  static final double REDIAL_S = 0.5;

  static final double PROCESS_START_S = 0.5;

  /** Work that the leader does off its loop, such as a plan. */
  static final double BACKGROUND_S = 0.01;

  static final double BACKGROUND_S_PER_VM = 50e-6;

  /** Between polls of the links' counters. */
  static final double COUNTERS_S = 0.2;

  private Delays() {}
}
