package waves.agent;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Autostarts;
import waves.agent.hypervisor.Hypervisor;
import waves.control.proto.Belongs;

/**
 * Reports the guests whose {@linkplain Autostarts#withholdsAutostart autostart is withheld}, and
 * gets the leader's word on each that somebody has started here.
 */
final class WithheldAutostarts {
  private static final Logger LOG = LoggerFactory.getLogger(WithheldAutostarts.class);
  private static final Duration REVIEW_EVERY = Duration.ofSeconds(2);

  /** A later answer is no longer the present word. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Hypervisor hypervisor;

  /** Null if the host starts no guest by itself. */
  private final @Nullable Autostarts driver;

  private final Consumer<Belongs> leader;
  private final Consumer<Set<String>> report;
  private final Set<String> vms = ConcurrentHashMap.newKeySet();
  private final Map<Long, BlockingQueue<Belongs>> questions = new ConcurrentHashMap<>();

  WithheldAutostarts(
      Hypervisor hypervisor, Consumer<Belongs> leader, Consumer<Set<String>> report) {
    this.report = report;
    this.hypervisor = hypervisor;
    this.driver = hypervisor.capability(Autostarts.class).orElse(null);
    this.leader = leader;
  }

  /** It goes on until the thread is interrupted. */
  Thread watch() {
    return Thread.startVirtualThread(() -> {
      try {
        while (!findEarlier()) {
          Thread.sleep(REVIEW_EVERY);
        }
        report();
        while (true) {
          vms.forEach(this::tryReview);
          Thread.sleep(REVIEW_EVERY);
        }
      } catch (InterruptedException over) {
        Thread.currentThread().interrupt();
      }
    });
  }

  /** See {@link Autostarts#owedAutostarts}. */
  Map<String, Long> owed() throws IOException {
    return driver == null ? Map.of() : driver.owedAutostarts();
  }

  /** See {@link Autostarts#withholdAutostart}. */
  void withhold(String vm, long attempt) throws IOException {
    Objects.requireNonNull(driver).withholdAutostart(vm, attempt);
    var _ = follow(vm);
  }

  /** Notes whether the VM is withheld, and returns that. It never waits for the leader. */
  boolean follow(String vm) throws IOException {
    boolean withheld = driver != null && driver.withholdsAutostart(vm);
    if (withheld ? vms.add(vm) : vms.remove(vm)) {
      report();
    }
    return withheld;
  }

  /** For a withheld VM that has a copy here, it throws if the leader does not say. */
  void review(String vm) throws IOException {
    if (driver != null && follow(vm) && hypervisor.guest(vm).isPresent()) {
      driver.reviewAutostart(vm, ask(vm).getHere());
      var _ = follow(vm);
    }
  }

  private synchronized void report() {
    report.accept(Set.copyOf(vms));
  }

  void answered(Belongs answer) {
    if (questions.remove(answer.getNumber()) instanceof BlockingQueue<Belongs> waiting) {
      waiting.add(answer);
    }
  }

  private boolean findEarlier() {
    try {
      vms.addAll(driver == null ? Set.of() : driver.withheldAutostarts());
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

  /** Throws unless the leader says at once where the VM belongs. */
  Belongs ask(String vm) throws IOException {
    long number = ThreadLocalRandom.current().nextLong();
    BlockingQueue<Belongs> waiting = new ArrayBlockingQueue<>(1);
    questions.put(number, waiting);
    long askedAt = System.nanoTime();
    try {
      leader.accept(Belongs.newBuilder().setVm(vm).setNumber(number).build());
      Belongs answer = waiting.poll(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
      // An agent that was frozen meanwhile finds an old answer waiting.
      if (answer != null && System.nanoTime() - askedAt <= PATIENCE.toNanos()) {
        return answer;
      }
    } catch (InterruptedException over) {
      Thread.currentThread().interrupt();
    } finally {
      questions.remove(number);
    }
    throw new IOException("the leader has yet to say whether %s belongs here".formatted(vm));
  }
}
