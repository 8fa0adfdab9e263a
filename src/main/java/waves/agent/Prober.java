package waves.agent;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Probe;
import waves.control.proto.Probed;
import waves.net.Address;

/** Tries and times other agents' addresses. It sends no bytes, and so needs no lease. */
final class Prober {
  private static final int MOST_ADDRESSES = 64;
  private static final int TIMEOUT_MS = 3_000;

  /** A cold or busy agent answers late, so the least of several times counts. */
  private static final int TIMINGS = 4;

  /** Fewer may all have lost a packet. */
  private static final int LEAST_TIMINGS = 3;

  private static final int TIMING_MS = 1_000;

  /** {@code roundTripS} is 0 if it could not be timed. */
  private record Outcome(String error, double roundTripS) {}

  private final @Nullable InetAddress from;
  private final Semaphore slots = new Semaphore(4);

  Prober(@Nullable InetAddress from) {
    this.from = from;
  }

  /** Returns at once. A probe past the limits gets no answer. */
  void probe(Probe probe, Consumer<Probed> answer) {
    if (probe.getAddressesCount() > MOST_ADDRESSES || !slots.tryAcquire()) {
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        List<CompletableFuture<Outcome>> tries =
            probe.getAddressesList().stream()
                .map(
                    to -> CompletableFuture.supplyAsync(() -> dial(to), Thread::startVirtualThread))
                .toList();
        Probed.Builder probed = Probed.newBuilder().setId(probe.getId());
        for (CompletableFuture<Outcome> each : tries) {
          Outcome one = each.join();
          probed.addErrors(one.error).addRoundTripsS(one.roundTripS);
        }
        answer.accept(probed.build());
      } finally {
        slots.release();
      }
    });
  }

  private Outcome dial(String address) {
    long began = System.nanoTime();
    List<Double> timesS = new ArrayList<>();
    InetSocketAddress to;
    try {
      to = Address.parse(address).resolve();
      timesS.add(time(to, TIMEOUT_MS));
    } catch (IOException | IllegalArgumentException e) {
      return new Outcome(e.getMessage() == null ? e.toString() : e.getMessage(), 0);
    }
    while (timesS.size() < TIMINGS && System.nanoTime() - began < TIMEOUT_MS * 1e6) {
      try {
        timesS.add(time(to, TIMING_MS));
      } catch (IOException lost) {
        timesS.add(Double.POSITIVE_INFINITY);
      }
    }
    timesS.removeIf(tookS -> tookS.isInfinite());
    return new Outcome("", timesS.size() < LEAST_TIMINGS ? 0 : Collections.min(timesS));
  }

  /**
   * A proxy on the way may answer TCP's handshake itself. So this also waits for the agent to hang
   * up in its turn, which makes two round trips.
   */
  private double time(InetSocketAddress to, int connectMs) throws IOException {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.bind(new InetSocketAddress(from, 0));
      socket.setSoTimeout(TIMING_MS);
      long began = System.nanoTime();
      socket.connect(to, connectMs);
      return hangsUp(socket) ? (System.nanoTime() - began) / 2e9 : Double.POSITIVE_INFINITY;
    }
  }

  private static boolean hangsUp(Socket socket) {
    try {
      socket.shutdownOutput();
      return socket.getInputStream().read() < 0;
    } catch (SocketTimeoutException silence) {
      return false;
    } catch (IOException reset) {
      return true;
    }
  }
}
