package waves.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.SharedImages;
import waves.control.guests.ImageUses;
import waves.control.host.HostAgent;
import waves.control.proto.AskedImage;
import waves.control.proto.ImageAnswer;
import waves.control.proto.ImageQuestion;
import waves.control.proto.ImageUse;
import waves.control.proto.ToScheduler;

/**
 * Carries the questions about who needs a shared store's images to the leader, and its own back.
 */
final class ImageQuestions implements SharedImages.Peers {
  private static final Logger LOG = LoggerFactory.getLogger(ImageQuestions.class);
  private static final Duration AGAIN_AFTER = Duration.ofSeconds(2);

  /** A later answer is no longer the present word. The leader may need two polls of 30 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(65);

  private record Open(
      ImageQuestion question, long askedNs, CompletableFuture<List<ImageUse>> uses) {}

  private final Machinery host;
  private final SharedImages images;
  private final Map<Long, Open> open = new ConcurrentHashMap<>();

  ImageQuestions(Machinery host, SharedImages images) {
    this.host = host;
    this.images = images;
  }

  /** Repeats the open questions, and retries the waiting images, until it is interrupted. */
  Thread watch() {
    images.consult(this);
    return Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Thread.sleep(AGAIN_AFTER);
          open.values().forEach(this::send);
          images.setAsideWaiting(() -> host.loop().post(HostAgent::disksChanged));
        }
      } catch (InterruptedException over) {
        Thread.currentThread().interrupt();
      }
    });
  }

  @Override
  public CompletableFuture<List<ImageUse>> ask(String store, List<AskedImage> asked) {
    long number = ThreadLocalRandom.current().nextLong();
    ImageQuestion question =
        ImageQuestion.newBuilder().setNumber(number).setStore(store).addAllImages(asked).build();
    var own = new Open(question, System.nanoTime(), new CompletableFuture<>());
    open.put(number, own);
    send(own);
    return own.uses
        .completeOnTimeout(
            Collections.nCopies(asked.size(), ImageUses.unknown("the leader has not answered")),
            PATIENCE.toMillis(),
            MILLISECONDS)
        .whenComplete((_, _) -> open.remove(number));
  }

  private void send(Open own) {
    host.loop().post((core, _) -> core.ask(own.question));
  }

  /** An agent that was frozen meanwhile finds an old answer waiting. */
  void answered(ImageAnswer answer) {
    if (open.get(answer.getNumber()) instanceof Open own
        && own.question.getImagesCount() == answer.getUsesCount()
        && System.nanoTime() - own.askedNs <= PATIENCE.toNanos()) {
      own.uses.complete(answer.getUsesList());
    }
  }

  void asked(String scheduler, ImageQuestion question) {
    host.commands()
        .aside(
            () -> {
              ImageAnswer.Builder answer =
                  ImageAnswer.newBuilder()
                      .setNumber(question.getNumber())
                      .addAllUses(images.usesHere(question.getStore(), question.getImagesList()));
              ToScheduler message = ToScheduler.newBuilder().setImageAnswer(answer).build();
              host.loop().post((_, _) -> host.schedulers().send(scheduler, message));
            },
            cause -> LOG.warn("cannot say who uses images cause=\"{}\"", cause.getMessage()));
  }
}
