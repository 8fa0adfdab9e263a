package waves.agent;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.control.proto.Belongs;

/**
 * Gets the leader's word on each guest whose {@linkplain Hypervisor#withholdsAutostart autostart is
 * withheld}, for as long as it is.
 */
final class WithheldAutostarts {
  private static final Logger LOG = LoggerFactory.getLogger(WithheldAutostarts.class);
  private static final Duration REVIEW_EVERY = Duration.ofSeconds(2);

  /** A later answer is no longer the present word. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Hypervisor hypervisor;
  private final Consumer<Belongs> leader;
  private final Set<String> vms = ConcurrentHashMap.newKeySet();
  private final Set<String> reviewed = ConcurrentHashMap.newKeySet();
  private final Map<Long, BlockingQueue<Belongs>> questions = new ConcurrentHashMap<>();

  WithheldAutostarts(Hypervisor hypervisor, Consumer<Belongs> leader) {
    this.hypervisor = hypervisor;
    this.leader = leader;
  }

  /** It goes on until the thread is interrupted. */
  Thread watch() {
    return Thread.startVirtualThread(() -> {
      try {
        while (!findEarlier()) {
          Thread.sleep(REVIEW_EVERY);
        }
        while (true) {
          vms.forEach(this::tryReview);
          Thread.sleep(REVIEW_EVERY);
        }
      } catch (InterruptedException over) {
        Thread.currentThread().interrupt();
      }
    });
  }

  /** Does nothing for most VMs. For one that is withheld, it throws if the leader does not say. */
  void review(String vm) throws IOException {
    if (hypervisor.withholdsAutostart(vm)) {
      vms.add(vm);
      hypervisor.reviewAutostart(vm, belongsHere(vm));
      reviewed.add(vm);
    } else {
      vms.remove(vm);
    }
  }

  /**
   * Lists the guests. An empty list can have a rack called safe to power off, so it is given only
   * once this agent has no guest to start. Until then this throws.
   */
  List<Guest> guests() throws IOException {
    List<Guest> guests = hypervisor.guests();
    if (!guests.isEmpty()) {
      return guests;
    }
    Set<String> before = Set.copyOf(reviewed);
    for (String vm : Sets.difference(hypervisor.withheldAutostarts(), before)) {
      review(vm);
    }
    // One that has just been started may have lost its label already.
    return vms.isEmpty() && reviewed.isEmpty() ? guests : hypervisor.guests();
  }

  void answered(Belongs answer) {
    if (questions.remove(answer.getNumber()) instanceof BlockingQueue<Belongs> waiting) {
      waiting.add(answer);
    }
  }

  private boolean findEarlier() {
    try {
      vms.addAll(hypervisor.withheldAutostarts());
      return true;
    } catch (IOException e) {
      LOG.debug("cannot list the withheld autostarts", e);
      return false;
    }
  }

  private void tryReview(String vm) {
    try {
      review(vm);
    } catch (IOException e) {
      LOG.debug("autostart not reviewed vm={}", vm, e);
    }
  }

  private boolean belongsHere(String vm) throws IOException {
    long number = ThreadLocalRandom.current().nextLong();
    BlockingQueue<Belongs> waiting = new ArrayBlockingQueue<>(1);
    questions.put(number, waiting);
    long askedAt = System.nanoTime();
    try {
      leader.accept(Belongs.newBuilder().setVm(vm).setNumber(number).build());
      Belongs answer = waiting.poll(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
      // An agent that was frozen meanwhile finds an old answer waiting.
      if (answer != null && System.nanoTime() - askedAt <= PATIENCE.toNanos()) {
        return answer.getHere();
      }
    } catch (InterruptedException over) {
      Thread.currentThread().interrupt();
    } finally {
      questions.remove(number);
    }
    throw new IOException("the leader has yet to say whether %s belongs here".formatted(vm));
  }
}
