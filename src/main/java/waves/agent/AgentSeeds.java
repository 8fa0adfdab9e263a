package waves.agent;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.SharedImages;
import waves.agent.stream.StreamServer;
import waves.agent.stream.StreamSettings;
import waves.control.guests.ImageUses;
import waves.control.host.HostAgent;
import waves.control.host.TransferEffects;
import waves.control.proto.DeleteDisks;
import waves.control.proto.ImageAnswer;
import waves.control.proto.ImageQuestion;
import waves.control.proto.Lane;
import waves.control.proto.Letter;
import waves.control.proto.ToScheduler;
import waves.control.proto.Transfer;

/** The transfers that one incarnation takes part in. It runs on the loop. */
final class AgentSeeds implements TransferEffects {
  private static final Logger LOG = LoggerFactory.getLogger(AgentSeeds.class);

  private final String name;
  private final Machinery host;
  private final StreamSettings settings;
  private final StreamServer streams;
  private final Predicate<String> isMoving;
  private final Optional<ImageQuestions> questions;
  private final Map<Long, SeedSource> sources = new HashMap<>();
  private final Map<Long, SeedDestination> destinations = new HashMap<>();
  private final Map<Long, String> heardOf = new ConcurrentHashMap<>();

  AgentSeeds(
      String name,
      Machinery host,
      StreamSettings settings,
      StreamServer streams,
      Predicate<String> isMoving) {
    this.name = name;
    this.host = host;
    this.settings = settings;
    this.streams = streams;
    this.isMoving = isMoving;
    questions =
        host.hypervisor().capability(SharedImages.class).map(own -> new ImageQuestions(host, own));
  }

  /** See {@link ImageQuestions#watch}. */
  Optional<Thread> watchImages() {
    return questions.map(ImageQuestions::watch);
  }

  @Override
  public void asked(String scheduler, ImageQuestion question) {
    if (questions.orElse(null) instanceof ImageQuestions own) {
      own.asked(scheduler, question);
    } else { // Its guests have no images.
      ImageAnswer.Builder answer =
          ImageAnswer.newBuilder()
              .setNumber(question.getNumber())
              .addAllUses(Collections.nCopies(question.getImagesCount(), ImageUses.FREE));
      host.schedulers().send(scheduler, ToScheduler.newBuilder().setImageAnswer(answer).build());
    }
  }

  @Override
  public void answered(ImageAnswer answer) {
    questions.ifPresent(own -> own.answered(answer));
  }

  /** The log has now named every transfer that it has for this host. */
  void joined() {
    host.hypervisor()
        .capability(DiskMoves.class)
        .ifPresent(moves -> moves.recognise((vm, transfer) -> vm.equals(heardOf.get(transfer))));
  }

  @Override
  public void begin(Transfer transfer) {
    heardOf.put(transfer.getId(), transfer.getVm());
    if (transfer.getSource().equals(name)) {
      sources.put(transfer.getId(), new SeedSource(transfer, host, settings));
    } else {
      var destination = new SeedDestination(transfer, host, streams);
      destinations.put(transfer.getId(), destination);
      destination.watch(
          () -> destinations.containsKey(transfer.getId()), () -> isMoving.test(transfer.getVm()));
    }
  }

  @Override
  public double lease(Transfer transfer, List<Lane> lanes, double untilS) {
    return source(transfer).lease(lanes, untilS);
  }

  @Override
  public void compress(Transfer transfer, boolean compress) {
    source(transfer).compress(compress);
  }

  @Override
  public void limitReads(Transfer transfer, double bytesPerS) {
    source(transfer).limitReads(bytesPerS);
  }

  @Override
  public void poll(Transfer transfer) {
    source(transfer).poll(isMoving.test(transfer.getVm()));
  }

  /** Returns whether the letter was about a transfer. */
  boolean received(Letter letter) {
    if (sources.get(letter.getAttempt()) instanceof SeedSource source) {
      source.received(letter);
    } else if (!(destinations.get(letter.getAttempt()) instanceof SeedDestination destination)) {
      return false;
    } else if (!isMoving.test(destination.transfer.getVm())) {
      destination.received(letter);
    }
    return true;
  }

  /** Ends a transfer's own stream, as when an attempt takes its copies over. */
  void closeStream(long transfer) {
    if (sources.get(transfer) instanceof SeedSource source) {
      source.lend();
    } else if (destinations.get(transfer) instanceof SeedDestination destination) {
      destination.close();
    }
  }

  @Override
  public void end(Transfer transfer) {
    closeStream(transfer.getId());
    sources.remove(transfer.getId());
    destinations.remove(transfer.getId());
    host.commands()
        .aside(
            () -> {
              host.diskMoves().end(transfer);
              host.loop().post((core, nowS) -> core.transferCleared(transfer.getId(), nowS));
              host.loop().post(HostAgent::disksChanged);
            },
            cause -> {
              LOG.warn(
                  "not cleared vm={} transfer={} cause=\"{}\"",
                  transfer.getVm(),
                  transfer.getId(),
                  cause.getMessage());
              host.later(() -> end(transfer));
            });
  }

  @Override
  public void deleteSetAside(DeleteDisks order) {
    host.commands()
        .aside(
            () -> {
              host.diskMoves().deleteSetAside(order);
              host.loop().post(HostAgent::disksChanged);
            },
            cause -> LOG.warn("not deleted vm={} cause=\"{}\"", order.getVm(), cause.getMessage()));
  }

  void close() {
    sources.values().forEach(SeedSource::close);
    destinations.values().forEach(SeedDestination::close);
  }

  /**
   * One that had ended when this incarnation heard of it is polled while an attempt holds it up.
   */
  private SeedSource source(Transfer transfer) {
    return sources.computeIfAbsent(transfer.getId(), _ -> new SeedSource(transfer, host, settings));
  }
}
