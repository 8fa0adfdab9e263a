package waves.agent;

import waves.control.proto.ToScheduler;

/** The way to the schedulers. It never blocks, and may lose messages. */
interface Uplink extends AutoCloseable {
  void send(String scheduler, ToScheduler message);

  void broadcast(ToScheduler message);

  /** Sets whether a stopped guest here waits for a scheduler's word. */
  default void press(boolean pressed) {}

  @Override
  void close();
}
