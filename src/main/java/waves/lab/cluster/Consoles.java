package waves.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import waves.lab.hypervisor.ConsoleLine;
import waves.world.Fault;

/** The consoles of this machine's stand-in hypervisors. */
public final class Consoles {
  /** A switchover that is held at a step until {@link #release}. */
  public record Trapped(String vm, String host, Runnable release) {}

  private record Console(List<String> hosts, PrintWriter input, Set<String> armed) {
    void arm(String step) {
      if (armed.add(step)) {
        say("trap", step);
      }
    }

    void say(Object... words) {
      input.println(ConsoleLine.of(List.of(words)));
    }
  }

  private record Waiter(String step, CompletableFuture<Trapped> trapped) {}

  private final List<Console> consoles = new CopyOnWriteArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();

  /** Completes once the hypervisor listens. */
  CompletableFuture<Boolean> attach(Process process, List<String> hosts) {
    var console =
        new Console(hosts, new PrintWriter(process.outputWriter(UTF_8), true), new HashSet<>());
    var ready = new CompletableFuture<Boolean>();
    consoles.add(console);
    Thread.ofPlatform().daemon().start(() -> listen(console, process.inputReader(UTF_8), ready));
    return ready;
  }

  void startNight(double zeroS) {
    consoles.forEach(console -> console.say("zero", Math.round(zeroS * 1000)));
  }

  /** Holds the next switchover that reaches the step. Complete the result to give that up. */
  public synchronized CompletableFuture<Trapped> trap(Fault.Step step) {
    var waiter = new Waiter(Fault.word(step), new CompletableFuture<>());
    waiters.add(waiter);
    consoles.forEach(console -> console.arm(waiter.step()));
    return waiter.trapped();
  }

  /** Kills one copy of a guest, as the death of its own hypervisor process would. */
  public void crash(String vm, String host) {
    consoles.stream()
        .filter(console -> console.hosts().contains(host))
        .forEach(console -> console.say("crash", vm, host));
  }

  /** Gives every hypervisor a line. Those that it does not concern refuse it, or do nothing. */
  public void tellAll(Object... words) {
    consoles.forEach(console -> console.say(words));
  }

  private void listen(Console console, BufferedReader output, CompletableFuture<Boolean> ready) {
    try (output) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        List<String> words = ConsoleLine.words(line);
        switch (words.getFirst()) {
          case "ready" -> ready.complete(true);
          case "trapped" -> {
            String vm = words.get(2);
            caught(
                console, words.get(1), new Trapped(vm, words.get(3), () -> console.say("go", vm)));
          }
          default -> {}
        }
      }
    } catch (IOException ended) {
      ready.completeExceptionally(ended);
    }
  }

  private synchronized void caught(Console console, String step, Trapped trapped) {
    console.armed().remove(step);
    waiters.removeIf(waiter -> waiter.trapped().isDone());
    List<Waiter> forStep = waiters.stream().filter(each -> each.step().equals(step)).toList();
    if (forStep.isEmpty() || !forStep.getFirst().trapped().complete(trapped)) {
      trapped.release().run();
    }
    if (forStep.size() > 1) {
      console.arm(step);
    }
  }
}
