package waves.agent;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.CommandQueues.Command;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.hypervisor.HostFailedException;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.OwnerActedException;
import waves.agent.stream.StreamId;
import waves.control.proto.Attempt;
import waves.control.proto.Letter;

/** One end of an attempt's stream, joined to the hypervisor. */
abstract sealed class AttemptStream permits Sending, Receiving {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptStream.class);

  final StreamId id;
  final Machinery host;
  final Hypervisor hypervisor;
  final Exchange exchange;

  private final AtomicBoolean failed = new AtomicBoolean();
  private volatile boolean closed;

  AttemptStream(Attempt attempt, Machinery host, String peer) {
    this.id = id(attempt);
    this.host = host;
    hypervisor = host.hypervisorOf(attempt);
    exchange = new Exchange(host.schedulers(), attempt.getId(), peer);
  }

  static StreamId id(Attempt attempt) {
    return new StreamId(attempt.getVm(), attempt.getId());
  }

  /** Ends the stream. Commands that have not begun are dropped, and no failure is reported. */
  void close() {
    closed = true;
    exchange.close();
  }

  /** Called on the loop. */
  void received(Letter letter) {
    var _ = exchange.received(letter);
  }

  /** Whether it is known to carry the last of a stopped guest. */
  abstract boolean isHurried();

  final boolean isClosed() {
    return closed;
  }

  /** Queues a command whose failure ends the attempt. */
  final void inOrder(Command command) {
    host.commands()
        .inOrder(
            id.vm(),
            () -> {
              if (!closed) {
                command.run();
              }
            },
            this::failed);
  }

  /** Reports the first failure. Called on any thread. */
  public final void failed(IOException cause) {
    if (!closed && !failed.getAndSet(true)) {
      String why = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      host.loop()
          .post((core, nowS) -> {
            if (OwnerActedException.explains(cause)) {
              core.ownerActed(id.attempt(), nowS);
            } else if (cause instanceof GuestRefusedException) {
              core.refusedGuest(id.attempt());
            } else if (cause instanceof HostFailedException) {
              core.hostAtFault(id.attempt());
            }
            core.failed(id.attempt(), why, nowS);
          });
      LOG.warn("failed {} cause=\"{}\"", id, why);
    }
  }
}
