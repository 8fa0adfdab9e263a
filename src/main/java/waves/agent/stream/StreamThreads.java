package waves.agent.stream;

/** Makes the threads that carry streams. */
public final class StreamThreads {
  /** Where the JVM passes priorities on, a stop or a resume does not queue behind frames. */
  public static final int PRIORITY = Thread.NORM_PRIORITY - 1;

  private StreamThreads() {}

  public static Thread.Builder named(String name) {
    return Thread.ofPlatform().daemon().name(name).priority(PRIORITY);
  }
}
