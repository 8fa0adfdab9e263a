package waves.agent;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.DiskMoves.Backlog;
import waves.agent.hypervisor.ReplaceableCodecs;
import waves.agent.stream.OutgoingStream;
import waves.agent.stream.StreamId;
import waves.agent.stream.StreamSettings;
import waves.control.host.HostEffects;
import waves.control.proto.Lane;
import waves.control.proto.LaneUse;
import waves.control.proto.Letter;
import waves.control.proto.Progress;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport;
import waves.control.proto.TransferReport.Stage;

/**
 * The source's end of a transfer. It has a stream only while it is leased, and opens another after
 * any failure. All of it runs on the loop.
 */
final class SeedSource {
  private static final Logger LOG = LoggerFactory.getLogger(SeedSource.class);

  /** A stream outlasts its lease by this much, since a failover or the next plan may renew that. */
  private static final double LINGER_S = 5;

  /** It is at least a budget's window, so that two streams never spend one allowance in it. */
  private static final double FIRST_RETRY_S = 1;

  private static final double LONGEST_RETRY_S = 16;

  /** A destination repeats well within this why its idle copies could not be used. */
  private static final double COMPLAINT_S = 5;

  final Transfer transfer;
  private final Machinery host;
  private final StreamSettings settings;
  private final Map<String, Double> earlierBytesByLink = new HashMap<>();
  private List<Lane> lanes = List.of();
  private double untilS = Double.NEGATIVE_INFINITY;
  private double owedUntilS = HostEffects.NOTHING_OWED;
  private boolean compress;
  private @Nullable Session session;
  private String failure = "";
  private boolean destinationFailed;
  private String complaint = "";
  private double complainedAtS = Double.NEGATIVE_INFINITY;
  private double readBytesPerS;
  private double retryAtS = Double.NEGATIVE_INFINITY;
  private double retryS = FIRST_RETRY_S;
  private Backlog backlog = new Backlog(Stage.UNSTARTED, 0, 0, 0);

  /** The destination has said what it holds, since this agent began and the last attempt ended. */
  private boolean heard;

  /** The destination's last word was that it holds no copies, whatever the bitmaps here record. */
  private boolean lost;

  /** The totals of its earlier streams. */
  private Progress earlier = Progress.getDefaultInstance();

  SeedSource(Transfer transfer, Machinery host, StreamSettings settings) {
    this.transfer = transfer;
    this.host = host;
    this.settings = settings;
  }

  /** One stream, with its letters. */
  private final class Session implements OutgoingStream.Listener {
    boolean refused;
    final DiskSending disks =
        new DiskSending(host, transfer, DiskMoves.NO_ATTEMPT, this::lease, this::failed);
    final OutgoingStream stream =
        new OutgoingStream(
            settings,
            new StreamId(transfer.getVm(), disks.number),
            transfer.getDestination(),
            this);

    /** A lane that dialled before the destination's answer would pass for a stalled link. */
    void lease() {
      List<Lane> open = disks.answers() > 0 ? lanes : List.of();
      try {
        stream.lease(Lanes.leases(open, untilS, settings.scale(), transfer.getDestination()));
        owedUntilS = Math.max(owedUntilS, stream.owedUntilS());
      } catch (IOException e) {
        fail(this, e);
      }
    }

    @Override
    public void failed(IOException cause) {
      host.loop().post((_, _) -> fail(this, cause));
    }

    @Override
    public void ended() {}

    @Override
    public void confirmed() {}
  }

  double lease(List<Lane> leased, double leasedUntilS) {
    double nowS = host.loop().clock().nowS();
    lanes = leased;
    untilS = leased.isEmpty() ? Math.min(untilS, nowS) : leasedUntilS;
    if (session instanceof Session open) {
      open.lease();
    } else if (nowS < untilS && nowS >= retryAtS) {
      var begun = new Session();
      session = begun;
      begun.stream.compress(compress);
      begun.disks.outflow.limitReads(readBytesPerS);
      begun.stream.start(
          begun.disks.outflow, ReplaceableCodecs.of(host.hypervisor(), transfer.getVm()));
    }
    return owedUntilS;
  }

  void compress(boolean on) {
    compress = on;
    if (session instanceof Session open) {
      open.stream.compress(on);
    }
  }

  void limitReads(double bytesPerS) {
    readBytesPerS = bytesPerS;
    if (session instanceof Session open) {
      open.disks.outflow.limitReads(bytesPerS);
    }
  }

  void received(Letter letter) {
    if (letter.getDisks().getStream() == SeedDestination.NO_STREAM
        && letter.getHost().equals(transfer.getDestination())) {
      if (letter.getDisks().getHoldsNothing()) {
        lost = true;
      } else {
        complaint = letter.getDisks().getClosed();
        complainedAtS = host.loop().clock().nowS();
      }
    } else if (session instanceof Session open) {
      open.refused |=
          letter.getDisks().hasClosed() && letter.getDisks().getStream() == open.disks.number;
      open.disks.received(letter);
    }
  }

  /** One failure is kept quiet, since the restart of a destination's agent causes one. */
  private void fail(Session failed, IOException cause) {
    if (failed.equals(session)) {
      close();
      String why = requireNonNullElse(cause.getMessage(), cause.toString());
      failure = retryS > FIRST_RETRY_S ? why : failure;
      destinationFailed = failed.refused;
      retryAtS = host.loop().clock().nowS() + retryS;
      retryS = Math.min(2 * retryS, LONGEST_RETRY_S);
      LOG.warn(
          "seeding failed vm={} transfer={} cause=\"{}\"", transfer.getVm(), transfer.getId(), why);
    }
  }

  /** An attempt takes the copies over, and may leave them to be checked or made again. */
  void lend() {
    close();
    heard = false;
  }

  /** Ends its stream, if it has one. */
  void close() {
    if (session instanceof Session open) {
      earlier = progress();
      earlier
          .getLanesList()
          .forEach(use -> earlierBytesByLink.put(use.getLink(), use.getCarriedBytes()));
      session = null;
      open.stream.close();
      open.disks.close();
      open.disks.sayClosed();
      owedUntilS = Math.max(owedUntilS, open.stream.owedUntilS());
    }
  }

  /** A guest that is {@code moving} is not asked, since it may be in its pause. */
  void poll(boolean moving) {
    if (host.loop().clock().nowS() > untilS + LINGER_S) {
      close();
    }
    if (session != null || moving) {
      report(backlog, "");
    } else {
      Backlog last = backlog;
      host.commands()
          .aside(
              () -> report(host.diskMoves().backlog(transfer), ""),
              cause -> report(last, String.valueOf(cause.getMessage())));
    }
  }

  private void report(Backlog idle, String trouble) {
    host.loop()
        .post((core, nowS) -> {
          backlog = new Backlog(idle.stage(), idle.remainingBytes(), backlog.dirtyBytesPerS(), 0);
          if (lost && idle.stage() != Stage.UNSTARTED) {
            heard = true;
            backlog =
                new Backlog(Stage.SEEDING, transfer.getDataBytes(), backlog.dirtyBytesPerS(), 0);
          }
          Progress progress = progress();
          boolean complains = nowS < complainedAtS + COMPLAINT_S;
          String why = complains ? complaint : failure;
          TransferReport.Builder figures =
              TransferReport.newBuilder()
                  .setStage(backlog.stage())
                  .setProgress(progress)
                  .setFailure(trouble.isEmpty() ? why : trouble)
                  .setDestinationFailed(
                      trouble.isEmpty() && !why.isEmpty() && (complains || destinationFailed));
          core.transferProgressed(transfer.getId(), figures.build(), nowS);
        });
  }

  private Progress progress() {
    if (session instanceof Session open
        && open.disks.outflow.backlog().stage() != Stage.UNSTARTED) {
      backlog = open.disks.outflow.backlog();
      heard = true;
      lost = false;
      open.stream.expect(Lanes.expectedBytes(backlog));
      if (open.disks.answers() > 1 || backlog.remainingBytes() == 0) {
        failure = "";
        retryS = FIRST_RETRY_S;
      }
    } else {
      backlog =
          new Backlog(
              heard ? backlog.stage() : Stage.UNSTARTED,
              backlog.remainingBytes(),
              backlog.dirtyBytesPerS(),
              0);
    }
    Progress.Builder disks = Lanes.withDisks(Progress.newBuilder(), backlog);
    Progress own =
        session instanceof Session open
            ? Lanes.withFigures(disks, open.stream.status())
            : disks.build();
    Progress.Builder total =
        own.toBuilder()
            .setRound(
                backlog.stage() == Stage.SEEDED ? 2 : backlog.stage() == Stage.UNSTARTED ? 0 : 1)
            .setSentBytes(earlier.getSentBytes() + own.getSentBytes())
            .setDiskSentBytes(earlier.getSentBytes() + own.getSentBytes())
            .setDeliveredBytes(earlier.getDeliveredBytes() + own.getDeliveredBytes())
            .setLeasedBytes(earlier.getLeasedBytes() + own.getLeasedBytes())
            .setCarriedBytes(earlier.getCarriedBytes() + own.getCarriedBytes())
            .setStalledBytes(earlier.getStalledBytes() + own.getStalledBytes())
            .setCompressorInBytes(earlier.getCompressorInBytes() + own.getCompressorInBytes())
            .setCompressorOutBytes(earlier.getCompressorOutBytes() + own.getCompressorOutBytes())
            .setCoreS(earlier.getCoreS() + own.getCoreS());
    for (LaneUse.Builder use : total.getLanesBuilderList()) {
      use.setCarriedBytes(
          use.getCarriedBytes() + earlierBytesByLink.getOrDefault(use.getLink(), 0.0));
    }
    return total.build();
  }
}
