package waves.lab.qemu;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.audit.evidence.Event;

/** Every QEMU of a lab connects a monitor here, which no agent can use, and is then recorded. */
final class QemuRecorders implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(QemuRecorders.class);

  /** Hears of each QEMU that is being recorded. */
  interface Greeter {
    void met(Watched copy) throws IOException;
  }

  private final Consumer<Event> evidence;
  private final Watched.Finder finder;
  private final Greeter greeter;
  private final ServerSocketChannel server;
  private final Map<String, QemuRecorder> byVm = new ConcurrentHashMap<>();
  private volatile boolean comparing;

  QemuRecorders(Path socket, Consumer<Event> evidence, Watched.Finder finder, Greeter greeter)
      throws IOException {
    this.evidence = evidence;
    this.finder = finder;
    this.greeter = greeter;
    server = serve(socket, this::meet);
  }

  /** Gives each connection a thread, until the result is closed. */
  static ServerSocketChannel serve(Path socket, Consumer<SocketChannel> handler)
      throws IOException {
    var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    server.bind(UnixDomainSocketAddress.of(socket));
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          SocketChannel client = server.accept();
          Thread.startVirtualThread(() -> handler.accept(client));
        }
      } catch (IOException closed) {
        LOG.debug("{} takes no more connections", socket, closed);
      }
    });
    return server;
  }

  QemuRecorder add(String vm) {
    var witness = new QemuRecorder(vm, evidence);
    byVm.put(vm, witness);
    return witness;
  }

  void compareMoves() {
    comparing = true;
  }

  /** The VM's witness, if moves are being compared. */
  Optional<QemuRecorder> comparer(String vm) {
    return Optional.ofNullable(comparing ? byVm.get(vm) : null);
  }

  int count() {
    return byVm.size();
  }

  void crash(String vm, String host) {
    requireNonNull(byVm.get(vm), vm).crash(host);
  }

  /** Finishes the record, and then ends every QEMU. */
  @Override
  public void close() throws IOException {
    server.close();
    byVm.values().forEach(QemuRecorder::close);
  }

  private void meet(SocketChannel socket) {
    try {
      var copy = new Watched(socket, finder);
      QemuRecorder witness = byVm.get(copy.vm);
      if (witness == null) {
        copy.quit();
        return;
      }
      witness.watch(copy);
      greeter.met(copy);
    } catch (IOException e) {
      LOG.warn("a QEMU ended as it started: {}", e.toString());
    }
  }
}
