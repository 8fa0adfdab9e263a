package waves.lab.hypervisor;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.Guest;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceWriter;
import waves.site.Power;
import waves.world.Defects;

/**
 * One host: its copies, and the attachment that may command them. Its monitor guards all of that,
 * and is notified when something that a command may wait for has changed.
 */
final class StandInHost {
  final String name;
  final StandInBrake brake;

  private final double scale;
  private final Workloads workloads;
  private final Consumer<Event> evidence;
  private final Map<String, GuestCopy> copies = new LinkedHashMap<>();
  private long attachment;
  private @Nullable DriverConnection commands;
  private double downUntilS;

  StandInHost(String name, double scale, Workloads workloads, Consumer<Event> evidence) {
    this.name = name;
    this.scale = scale;
    brake = new StandInBrake(scale);
    this.workloads = workloads;
    this.evidence = evidence;
  }

  /** Cuts off the earlier attachment, and returns the number of the new one. */
  synchronized long attach(DriverConnection wire) throws IOException {
    requireUp();
    cutOff();
    commands = wire;
    return attachment;
  }

  synchronized void detach(long number) {
    if (number == attachment) {
      cutOff();
    }
  }

  /** Ends the attachment and its streams. Guests stay as they are. */
  synchronized void cutOff() {
    attachment++;
    copies.values().forEach(copy -> copy.breakStream("its agent left"));
    if (commands != null) {
      commands.close();
      commands = null;
    }
    notifyAll();
  }

  /** The caller holds the lock until it has acted, or a predecessor's command could slip in. */
  synchronized void requireAttached(long number) throws IOException {
    if (number != attachment) {
      throw new IOException("this agent is no longer attached to " + name);
    }
  }

  /** The copies that have a process. */
  synchronized List<Guest> guests() {
    return processes().values().stream().map(GuestCopy::describe).toList();
  }

  /** The others, barred or not. */
  synchronized List<Guest> shutOff() {
    return copies.values().stream().filter(GuestCopy::isShutOff).map(GuestCopy::describe).toList();
  }

  private Map<String, GuestCopy> processes() {
    return Maps.filterValues(copies, copy -> !copy.isShutOff());
  }

  synchronized void awaitGuestsOtherThan(long namesHash, long number)
      throws IOException, InterruptedException {
    while (number == attachment && processes().keySet().hashCode() == namesHash) {
      wait();
    }
    requireAttached(number);
  }

  synchronized boolean hasAny(Predicate<GuestCopy> test) {
    return copies.values().stream().anyMatch(test);
  }

  synchronized @Nullable GuestCopy find(String vm) {
    return copies.get(vm);
  }

  synchronized GuestCopy copy(String vm) throws IOException {
    GuestCopy copy = copies.get(vm);
    if (copy == null) {
      throw new IOException(name + " has no copy of " + vm);
    }
    return copy;
  }

  synchronized GuestCopy addIncoming(String vm, long memoryBytes) throws IOException {
    workloads.requireFreeOf(Defects.Kind.NO_START, name);
    return add(vm, memoryBytes);
  }

  /** Makes an empty copy. */
  private GuestCopy add(String vm, long memoryBytes) throws IOException {
    requireUp();
    if (copies.containsKey(vm)) {
      throw new IOException(name + " already has a copy of " + vm);
    }
    var copy = new GuestCopy(vm, name, memoryBytes, scale, workloads, evidence);
    copies.put(vm, copy);
    notifyAll();
    return copy;
  }

  synchronized void boot(String vm, long memoryBytes, Power power) throws IOException {
    add(vm, memoryBytes).boot(power);
  }

  /** The owner starts the guest or shuts it off, if it is here and no move has stopped it. */
  synchronized void turn(String vm, Power power) {
    if (copies.get(vm) instanceof GuestCopy copy && workloads.nowS() >= downUntilS) {
      copy.turn(power);
      notifyAll();
    }
  }

  synchronized void resumeThoseDue() {
    copies.values().forEach(GuestCopy::resumeIfDue);
    notifyAll();
  }

  synchronized void destroy(String vm) {
    if (drop(vm)) {
      evidence.accept(new Event.Destroyed(EvidenceWriter.nowS(), vm, name));
    }
  }

  /** The guest powers itself off if it runs here, and its process ends. */
  synchronized void shutDown(String vm) {
    GuestCopy copy = copies.get(vm);
    if (copy != null && copy.is(Guest.State.RUNNING)) {
      delete(vm);
    }
  }

  /** At its tenant's wish. */
  synchronized void delete(String vm) {
    if (drop(vm)) {
      evidence.accept(new Event.Deleted(EvidenceWriter.nowS(), vm, name));
    }
  }

  /** A definition has no process that could die. */
  synchronized void crash(String vm) {
    if (processes().containsKey(vm) && drop(vm)) {
      evidence.accept(new Event.Crashed(EvidenceWriter.nowS(), vm, name));
    }
  }

  /** Loses every process, and refuses agents for a time. Returns the VMs that it had. */
  synchronized List<String> die(double forS) {
    downUntilS = workloads.nowS() + forS;
    List<String> lost = List.copyOf(copies.keySet());
    lost.forEach(this::crash);
    cutOff();
    return lost;
  }

  private boolean drop(String vm) {
    GuestCopy copy = copies.remove(vm);
    if (copy != null) {
      copy.breakStream("its copy is gone");
      notifyAll();
    }
    return copy != null;
  }

  private void requireUp() throws IOException {
    if (workloads.nowS() < downUntilS) {
      throw new IOException("the hypervisor of " + name + " is down");
    }
  }
}
