package waves.agent;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.compression.CompressionStage;
import waves.agent.hypervisor.DiskMoves.Inflow;
import waves.agent.hypervisor.Handshake;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.ReplaceableCodecs;
import waves.agent.hypervisor.SideChannels;
import waves.agent.reference.BlockFetcher;
import waves.agent.reference.Rebuilder;
import waves.agent.stream.IncomingStream;
import waves.agent.stream.StreamServer;
import waves.control.proto.Attempt;
import waves.control.proto.Letter;

/** The destination's end of an attempt. It confirms the full state to the source by itself. */
final class Receiving extends AttemptStream {
  private static final Logger LOG = LoggerFactory.getLogger(Receiving.class);

  private final Attempt attempt;
  private final StreamServer streams;
  private final CompressionStage stage;
  private final @Nullable DiskReceiving disks;
  private volatile @Nullable IncomingStream stream;

  Receiving(Attempt attempt, Machinery host, StreamServer streams, CompressionStage stage) {
    super(attempt, host, attempt.getSource());
    this.attempt = attempt;
    this.streams = streams;
    this.stage = stage;
    disks =
        attempt.hasDisks()
            ? new DiskReceiving(host, attempt.getDisks(), attempt.getId(), attempt.getId())
            : null;
  }

  @Override
  void received(Letter letter) {
    if (!letter.hasDisks()) {
      super.received(letter);
    } else if (disks != null) {
      disks.received(letter);
    }
  }

  void start() {
    inOrder(this::prepare);
  }

  @Override
  boolean isHurried() {
    IncomingStream open = stream;
    return open != null && open.isHurried();
  }

  @Override
  void close() {
    super.close();
    IncomingStream open = stream;
    if (open != null) {
      open.close();
    }
    if (disks != null) {
      disks.close();
    }
  }

  private void note(byte[] note) {
    if (stream instanceof IncomingStream open) {
      open.note(note);
    }
  }

  private void prepare() throws IOException {
    Inflow copies = disks == null ? null : disks.open();
    Optional<Handshake> handshake = hypervisor.capability(Handshake.class);
    if (handshake.isPresent()) {
      exchange.offer(handshake.get().prepare(id.vm(), id.attempt(), exchange.await()));
    }
    long bootBytes = attempt.getBootBytes() > 0 ? attempt.getBootBytes() : attempt.getMemoryBytes();
    WritableByteChannel channel = hypervisor.startReceiving(id.vm(), id.attempt(), bootBytes);
    List<WritableByteChannel> sides = SideChannels.ofReceiving(channel);
    if (hypervisor.capability(References.class).orElse(null) instanceof References own) {
      channel = new Rebuilder(channel, new BlockFetcher(own, id.vm(), stage, this::note));
    }
    if (copies != null) {
      copies.carry(channel);
      channel = copies;
    }
    IncomingStream open =
        streams.expect(
            id,
            attempt.getSource(),
            channel,
            sides,
            ReplaceableCodecs.of(hypervisor, id.vm()),
            this::failed);
    stream = open;
    if (isClosed()) {
      open.close();
      return;
    }
    host.loop().post((core, nowS) -> core.prepared(id.attempt(), nowS));
    host.commands()
        .aside(
            () -> {
              hypervisor.awaitFullState(id.vm());
              if (copies != null) {
                copies.awaitWhole();
              }
              double arrivedAtS = host.loop().clock().nowS();
              open.confirm();
              host.loop().post((core, _) -> core.arrived(id.attempt(), arrivedAtS));
            },
            this::failed);
    LOG.info("receiving {} source={}", id, attempt.getSource());
  }
}
