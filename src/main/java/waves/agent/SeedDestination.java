package waves.agent;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.EvictingQueue;
import java.io.IOException;
import java.util.Collection;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.ReplaceableCodecs;
import waves.agent.stream.IncomingStream;
import waves.agent.stream.StreamId;
import waves.agent.stream.StreamServer;
import waves.control.proto.DiskLetter;
import waves.control.proto.Letter;
import waves.control.proto.Transfer;

/** The destination's end of a transfer. It takes the stream that its source has offered last. */
final class SeedDestination {
  private static final Logger LOG = LoggerFactory.getLogger(SeedDestination.class);

  /** A late copy of one of so many earlier offers does not end the stream that is open. */
  private static final int REMEMBERED = 16;

  /** Stands for the stream of a letter that says why idle copies could not be used. */
  static final long NO_STREAM = 0;

  final Transfer transfer;
  private final Machinery host;
  private final StreamServer streams;
  private final Collection<Long> offered = EvictingQueue.create(REMEMBERED);
  private @Nullable DiskReceiving disks;
  private @Nullable IncomingStream stream;

  SeedDestination(Transfer transfer, Machinery host, StreamServer streams) {
    this.transfer = transfer;
    this.host = host;
    this.streams = streams;
  }

  /** It is called on the loop, as all of these are. */
  void received(Letter letter) {
    DiskLetter news = letter.getDisks();
    if (!letter.getHost().equals(transfer.getSource())) {
      return;
    } else if (disks instanceof DiskReceiving open && open.number == news.getStream()) {
      if (news.hasClosed()) {
        close();
      } else {
        open.received(letter);
      }
      return;
    }
    var next = new DiskReceiving(host, transfer, DiskMoves.NO_ATTEMPT, news.getStream());
    if (news.getOfferedCount() > 0 && !offered.contains(next.number)) {
      close();
      offered.add(next.number);
      disks = next;
      next.received(letter);
      host.commands().aside(() -> open(next), cause -> failed(next, cause));
    } else if (!news.hasClosed()) {
      next.refuse("the destination's agent has been restarted");
    }
  }

  private void open(DiskReceiving next) throws IOException {
    String vm = transfer.getVm();
    IncomingStream opened =
        streams.expect(
            new StreamId(vm, next.number),
            transfer.getSource(),
            next.open(),
            ReplaceableCodecs.of(host.hypervisor(), vm),
            cause -> failed(next, cause));
    host.loop()
        .post((_, _) -> {
          if (next.equals(disks)) {
            stream = opened;
          } else {
            opened.close();
          }
        });
  }

  /** The stream stays until the source has heard, since refused lanes would pass for a cut link. */
  private void failed(DiskReceiving broken, IOException cause) {
    String why = requireNonNullElse(cause.getMessage(), cause.toString());
    broken.refuse(why);
    LOG.warn(
        "seeding failed vm={} transfer={} cause=\"{}\"", transfer.getVm(), transfer.getId(), why);
  }

  /**
   * Tells the source again and again if the copies, however idle, are gone or could not be used.
   */
  void watch(BooleanSupplier wanted, BooleanSupplier moving) {
    Runnable again = () -> host.later(() -> watch(wanted, moving));
    if (!wanted.getAsBoolean()) {
      return;
    } else if (moving.getAsBoolean()) {
      again.run();
      return;
    }
    host.commands()
        .aside(
            () -> {
              if (host.diskMoves().lacksCopies(transfer)) {
                DiskLetter.Builder news = DiskLetter.newBuilder().setHoldsNothing(true);
                host.schedulers()
                    .post(
                        transfer.getSource(), transfer.getId(), Letter.newBuilder().setDisks(news));
              }
              host.diskMoves().requireRoom(transfer);
              again.run();
            },
            cause -> {
              new DiskReceiving(host, transfer, DiskMoves.NO_ATTEMPT, NO_STREAM)
                  .refuse(String.valueOf(cause.getMessage()));
              again.run();
            });
  }

  /** Ends its stream, if it has one. */
  void close() {
    if (stream instanceof IncomingStream open) {
      open.close();
    }
    if (disks instanceof DiskReceiving open) {
      open.close();
    }
    stream = null;
    disks = null;
  }
}
