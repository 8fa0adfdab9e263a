package waves.lab.qemu;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceWriter;

/**
 * Compares each move of one VM once it has landed: the source's memory with the stream that left
 * its QEMU, and that stream with the one that entered the destination's. The first difference is
 * QEMU's doing, and the second the agents'. Neither comparison is made in the pause.
 */
final class MoveCheck {
  /** A machine shows its display and its firmware here, in place of RAM. */
  private static final long HIDDEN_FROM = 640 << 10;

  private static final long HIDDEN_TO = 1 << 20;
  private static final int PAGES_A_READ = 2048;

  private record Departure(String host, StreamTap stream) {}

  private final String vm;
  private final Consumer<Event> evidence;
  private @Nullable Departure departure;
  private @Nullable StreamTap arrival;

  MoveCheck(String vm, Consumer<Event> evidence) {
    this.vm = vm;
    this.evidence = evidence;
  }

  /** Returns the socket that the source's QEMU must be given in place of its agent's. */
  synchronized Path tapDeparture(String host, Path socket) throws IOException {
    departure = new Departure(host, new StreamTap(beside(socket), socket));
    return beside(socket);
  }

  /** Returns the socket that the destination's QEMU must be given in place of its agent's. */
  synchronized Path tapArrival(Path socket) throws IOException {
    arrival = new StreamTap(socket, beside(socket));
    return beside(socket);
  }

  /** A copy is about to be dropped. If it is the source of the last move, that move is compared. */
  void beforeDrop(Watched copy) throws IOException {
    StreamTap left;
    StreamTap entered;
    synchronized (this) {
      if (departure == null || arrival == null || !departure.host.equals(copy.host)) {
        return;
      }
      left = departure.stream;
      entered = arrival;
      departure = null;
    }
    if (copy.call("query-status").path("status").asText().equals("postmigrate")) {
      Watched.awaitCalm();
      Optional<SentMemory> sent = left.memory();
      long stalePages = sent.isPresent() ? stalePages(copy, sent.get()) : Event.UNCOUNTED;
      boolean sameStream = left.digest().equals(entered.digest());
      evidence.accept(
          new Event.Compared(EvidenceWriter.nowS(), vm, copy.host, stalePages, sameStream));
    }
  }

  private static long stalePages(Watched source, SentMemory sent) throws IOException {
    long stale = 0;
    for (int first = 0; first < sent.pages(); first += PAGES_A_READ) {
      int pages = Math.min(PAGES_A_READ, sent.pages() - first);
      long start = (long) first * SentMemory.PAGE_BYTES;
      byte[] memory = source.readMemory(start, pages * SentMemory.PAGE_BYTES);
      for (int page = 0; page < pages; page++) {
        int at = page * SentMemory.PAGE_BYTES;
        boolean hidden = start + at >= HIDDEN_FROM && start + at < HIDDEN_TO;
        stale += hidden || sent.has(first + page, memory, at) ? 0 : 1;
      }
    }
    return stale;
  }

  /** The path is no longer, so it fits a socket, and the same place in a message to libvirt. */
  private static Path beside(Path socket) {
    return Path.of(socket.toString().replaceFirst(".$", "~"));
  }
}
