package waves.agent;

import java.util.function.Consumer;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;
import waves.control.proto.Letter;
import waves.control.proto.ToScheduler;
import waves.net.DialPriority;

/** The way to the schedulers. It never blocks, and may lose messages. */
interface Uplink extends AutoCloseable {
  /** Takes, on the loop, the messages that are not for the host's decisions. */
  interface Listener {
    void received(Letter letter);

    void asked(CpuQuestion question, Consumer<CpuAnswer> reply);
  }

  /** Comes before the loop runs. */
  default void listen(Listener listener) {}

  void send(String scheduler, ToScheduler message);

  void broadcast(ToScheduler message);

  /** Sends the message over each connection that has not yet carried this very object. */
  default void publish(ToScheduler message) {}

  /** Writes to another agent, by way of every scheduler, about an attempt or a transfer. */
  default void post(String host, long subject, Letter.Builder letter) {
    broadcast(ToScheduler.newBuilder().setLetter(letter.setHost(host).setAttempt(subject)).build());
  }

  /** Sets how much this host needs to hear from a scheduler. */
  default void setNeed(DialPriority need) {}

  @Override
  void close();
}
