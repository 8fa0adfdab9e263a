package waves.control.leader.seeds;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import waves.control.SchedulerEffects;
import waves.control.guests.ImageUses;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.Session;
import waves.control.ledger.Ledger;
import waves.control.proto.AskedImage;
import waves.control.proto.ImageAnswer;
import waves.control.proto.ImageQuestion;
import waves.control.proto.ImageUse;
import waves.control.proto.ToAgent;

/**
 * Answers the agents that ask whether any guest needs an image of a shared store. The leader puts
 * the question to every host, so each verdict rests on what those hosts have read since it was
 * asked. {@link UnaskedHosts} speaks for the rest.
 *
 * <p>A store has one poll at a time, which takes all the questions that have gathered. Nothing is
 * logged: an agent repeats its question to the next leader.
 */
public final class ImagePolls {
  /** A host reads all its definitions for an answer, and may have thousands. */
  private static final double PATIENCE_S = 30;

  /** A poll costs the leader a look at every host, so a large site has fewer polls. */
  private static final double GAP_PER_HOST_S = 0.001;

  private static final int MOST_IMAGES_A_POLL = 2_000;
  private static final int MOST_WAITING = 20_000;

  private record Asker(String host, long number) {}

  /** The questions that were put together, and the verdicts so far on their images in turn. */
  private record Poll(
      long number,
      double endsAtS,
      Map<Asker, ImageQuestion> questions,
      List<ImageUse> uses,
      Set<String> awaited) {
    void take(String host, IntFunction<ImageUse> verdicts) {
      if (awaited.remove(host)) {
        for (int i = 0; i < uses.size(); i++) {
          uses.set(i, ImageUses.both(uses.get(i), verdicts.apply(i)));
        }
      }
    }
  }

  /** One store's. */
  private static final class Queue {
    final Map<Asker, ImageQuestion> waiting = new LinkedHashMap<>();
    @Nullable Poll poll;
  }

  private final Ledger ledger;
  private final AgentRegistry registry;
  private final SchedulerEffects effects;
  private final Map<String, Queue> byStore = new TreeMap<>();
  private double nextPollAtS = Session.LONG_AGO;
  private String lastPolled = "";

  public ImagePolls(Ledger ledger, AgentRegistry registry, SchedulerEffects effects) {
    this.ledger = ledger;
    this.registry = registry;
    this.effects = effects;
  }

  public void asked(String host, ImageQuestion question, double nowS) {
    var asker = new Asker(host, question.getNumber());
    Queue queue = byStore.computeIfAbsent(question.getStore(), _ -> new Queue());
    if (queue.waiting.size() < MOST_WAITING
        && !(queue.poll instanceof Poll open && open.questions.containsKey(asker))) {
      queue.waiting.put(asker, question);
    }
    tick(nowS);
  }

  public void answered(String host, ImageAnswer answer, double nowS) {
    for (Queue queue : byStore.values()) {
      if (queue.poll instanceof Poll poll
          && poll.number == answer.getNumber()
          && poll.uses.size() == answer.getUsesCount()) {
        poll.take(host, i -> onHost(host, answer.getUses(i)));
        finishIfAnswered(queue, poll);
      }
    }
    beginNext(nowS);
  }

  private static ImageUse onHost(String host, ImageUse use) {
    return ImageUses.isFree(use)
        ? use
        : use.toBuilder().setReason("on %s, %s".formatted(host, use.getReason())).build();
  }

  public void tick(double nowS) {
    for (Queue queue : byStore.values()) {
      if (queue.poll instanceof Poll poll) {
        for (String host : List.copyOf(poll.awaited)) {
          if (nowS >= poll.endsAtS || !registry.isConnected(host)) {
            poll.take(host, _ -> ImageUses.unknown(host + " has not said what its guests use"));
          }
        }
        finishIfAnswered(queue, poll);
      }
    }
    beginNext(nowS);
  }

  private void finishIfAnswered(Queue queue, Poll poll) {
    if (!poll.awaited.isEmpty()) {
      return;
    }
    queue.poll = null;
    int from = 0;
    for (var asked : poll.questions.entrySet()) {
      int to = from + asked.getValue().getImagesCount();
      ImageAnswer.Builder answer =
          ImageAnswer.newBuilder()
              .setNumber(asked.getKey().number)
              .addAllUses(poll.uses.subList(from, to));
      effects.send(asked.getKey().host, ToAgent.newBuilder().setImageAnswer(answer).build());
      from = to;
    }
  }

  /** The stores take turns. Until every agent has had its chance to connect, none has one. */
  private void beginNext(double nowS) {
    byStore.values().removeIf(queue -> queue.poll == null && queue.waiting.isEmpty());
    if (nowS < nextPollAtS || registry.isCallingRoll() || !ledger.hasInventory()) {
      return;
    }
    Map.Entry<String, Queue> next = null;
    for (var store : byStore.entrySet()) {
      if (store.getValue().poll == null
          && (next == null || (hasTurn(store.getKey()) && !hasTurn(next.getKey())))) {
        next = store;
      }
    }
    if (next != null) {
      begin(next.getKey(), next.getValue(), nowS);
    }
  }

  private boolean hasTurn(String store) {
    return store.compareTo(lastPolled) > 0;
  }

  private void begin(String store, Queue queue, double nowS) {
    lastPolled = store;
    nextPollAtS = nowS + GAP_PER_HOST_S * ledger.fleet().site().hosts().size();
    Map<Asker, ImageQuestion> questions = new LinkedHashMap<>();
    List<AskedImage> images = new ArrayList<>();
    for (var each = queue.waiting.entrySet().iterator();
        each.hasNext() && images.size() < MOST_IMAGES_A_POLL; ) {
      Map.Entry<Asker, ImageQuestion> asked = each.next();
      questions.put(asked.getKey(), asked.getValue());
      images.addAll(asked.getValue().getImagesList());
      each.remove();
    }
    var unasked = new UnaskedHosts(ledger, registry, store, images);
    var poll =
        new Poll(
            registry.nextRequest(),
            nowS + PATIENCE_S,
            questions,
            new ArrayList<>(images.stream().map(unasked::useOf).toList()),
            new TreeSet<>(unasked.ableToAnswer()));
    queue.poll = poll;
    Set<String> excepted = images.stream().map(AskedImage::getExceptVm).collect(toSet());
    ImageQuestion common =
        ImageQuestion.newBuilder()
            .setNumber(poll.number)
            .setStore(store)
            .addAllImages(images)
            .build();
    for (String host : poll.awaited) {
      Set<String> namesakes = UnaskedHosts.namesakes(registry.session(host).sent, excepted, ledger);
      effects.send(
          host, ToAgent.newBuilder().setImageQuestion(counting(namesakes, common)).build());
    }
    finishIfAnswered(queue, poll);
  }

  /** The question, changed so that the guests of these names count as users. */
  private static ImageQuestion counting(Set<String> vms, ImageQuestion question) {
    if (vms.isEmpty()) {
      return question;
    }
    ImageQuestion.Builder changed = question.toBuilder();
    changed.getImagesBuilderList().stream()
        .filter(image -> vms.contains(image.getExceptVm()))
        .forEach(AskedImage.Builder::clearExceptVm);
    return changed.build();
  }
}
