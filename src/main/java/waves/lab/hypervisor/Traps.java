package waves.lab.hypervisor;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/** Holds one switchover at a chosen step, so that the lab can aim a fault at it. */
public final class Traps {
  public enum Step {
    /** The source has stopped the guest, and has neither said so nor begun the final copy. */
    STOPPED,
    /** The destination has the full state, and has not said so. */
    RECEIVED,
    /** The destination has said that it has the full state. What is held is its resume. */
    CONFIRMED,
    /** The destination was told to resume, and has not. */
    RESUME
  }

  private final Consumer<List<String>> tellLab;
  private final List<Step> armed = new ArrayList<>();
  private final Set<String> held = new HashSet<>();

  public Traps(Consumer<List<String>> tellLab) {
    this.tellLab = tellLab;
  }

  public synchronized void arm(Step step) {
    armed.add(step);
  }

  /** Springs a trap that is armed for this step, unless the VM is in one already. */
  synchronized void reach(Step step, String vm, String host) {
    if (!held.contains(vm) && armed.remove(step)) {
      held.add(vm);
      tellLab.accept(List.of("trapped", step.name().toLowerCase(Locale.ROOT), vm, host));
    }
  }

  /** Reaches a step, and waits there for as long as the VM is held. */
  public synchronized void pass(Step step, String vm, String host) throws InterruptedException {
    reach(step, vm, host);
    while (held.contains(vm)) {
      wait();
    }
  }

  public synchronized void release(String vm) {
    held.remove(vm);
    notifyAll();
  }
}
