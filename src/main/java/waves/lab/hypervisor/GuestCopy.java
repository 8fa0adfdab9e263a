package waves.lab.hypervisor;

import static waves.world.Defects.Kind.MISMATCHED;
import static waves.world.Defects.Kind.NO_RESUME;
import static waves.world.Defects.Kind.PAUSED;
import static waves.world.Defects.Kind.UNMIGRATABLE;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.ForeignCopyException;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.OwnerActedException;
import waves.agent.hypervisor.PreCopyProgress;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceWriter;
import waves.control.Timing;
import waves.site.Power;
import waves.world.GuestMemory;

/** One host's copy of a guest, and the evidence of what it does. Its host's lock guards it. */
final class GuestCopy {
  /** A stream that is being given out. */
  record Sending(StandInPreCopy pages, Writer writer, DriverConnection wire) {}

  /** Stands for a definition with its NVRAM. */
  private static final long DEFINITION_BYTES = 1 << 20;

  final String vm;
  final Paging paging;
  private final String host;
  private final long memoryBytes;
  private final Workloads workloads;
  private final Consumer<Event> evidence;
  private final List<Writer> writers = new ArrayList<>();
  private Guest.State state = Guest.State.RECEIVING;
  private long attempt;
  private long run;
  private long checksum;

  /** Its owner has paused it. A move's stop and resume leave that as it is. */
  private boolean paused;

  /** Whether its owner has shut it off. It then moves as a paused guest does, with less to send. */
  private Power power = Power.ON;

  private int starts;
  private double throttle;
  private double askedThrottle;
  private double heardAgentAtS;
  private double turnedAtS;
  private @Nullable Sending sending;
  private boolean gaveOut;
  private @Nullable PreCopyProgress completed;
  private @Nullable DriverConnection receiving;
  private String failure = "it is not being received";

  GuestCopy(
      String vm,
      String host,
      long memoryBytes,
      double scale,
      Workloads workloads,
      Consumer<Event> evidence) {
    this.vm = vm;
    this.host = host;
    this.memoryBytes = memoryBytes;
    this.workloads = workloads;
    this.evidence = evidence;
    paging = Paging.of(memoryBytes, scale);
  }

  Guest describe() {
    String obstacle = workloads.has(UNMIGRATABLE, vm) ? UNMIGRATABLE.words : "";
    return new Guest(
        vm,
        !is(Guest.State.RUNNING)
            ? state
            : switch (power) {
              case ON -> paused ? Guest.State.PAUSED : state;
              case SHUT_OFF -> Guest.State.SHUT_OFF;
              case SAVED -> Guest.State.SAVED;
            },
        memoryBytes,
        0,
        workloads.vcpus(vm),
        obstacle);
  }

  GuestMemory memory() {
    return workloads.memory(vm);
  }

  boolean is(Guest.State wanted) {
    return state == wanted;
  }

  /** When it last stopped or began to run, in seconds since 1970. */
  double turnedAtS() {
    return turnedAtS;
  }

  boolean isSending() {
    return sending != null;
  }

  /** The attempt has begun to send it or to receive it. */
  void belongTo(long attempt) {
    this.attempt = attempt;
  }

  boolean belongsTo(long attempt) {
    return this.attempt == attempt;
  }

  void requireOwner(long attempt) throws ForeignCopyException {
    if (!belongsTo(attempt)) {
      throw new ForeignCopyException("this copy of %s is not attempt %d's".formatted(vm, attempt));
    }
  }

  void boot(Power first) {
    checksum = HashCommon.murmurHash3((long) vm.hashCode());
    power = first;
    paused = isShutOff() || workloads.has(PAUSED, vm);
    run();
    if (isShutOff()) {
      evidence.accept(new Event.ShutOff(EvidenceWriter.nowS(), vm, host));
    }
  }

  /** How often its owner has started it here after it was shut off. */
  int starts() {
    return starts;
  }

  /** Whether it is only a definition, barred or not. */
  boolean isShutOff() {
    return power != Power.ON;
  }

  /** Its owner starts it or shuts it off, unless a move has stopped it. Its copy then fails. */
  void turn(Power next) {
    if (is(Guest.State.RUNNING) && isShutOff() == (next == Power.ON)) {
      endSending();
      catchUp();
      power = next;
      starts += next == Power.ON ? 1 : 0;
      paused = isShutOff();
      double nowS = EvidenceWriter.nowS();
      evidence.accept(
          paused ? new Event.ShutOff(nowS, vm, host) : new Event.Resumed(nowS, vm, host));
    }
  }

  /** The pages that a move of it in this state sends. */
  Paging pagingAs(Power sent) {
    return sent == Power.SHUT_OFF ? Paging.of(DEFINITION_BYTES, paging.scale()) : paging;
  }

  private boolean isPausedInService() {
    return paused && !isShutOff() && is(Guest.State.RUNNING);
  }

  /** Its owner resumes it once that is due, unless a move has fenced it. Its copy then fails. */
  void resumeIfDue() {
    if (isPausedInService() && !workloads.has(PAUSED, vm)) {
      endSending();
      paused = false;
      evidence.accept(new Event.Resumed(EvidenceWriter.nowS(), vm, host));
    }
  }

  void resume() throws IOException {
    if (is(Guest.State.RECEIVING)) {
      throw new IOException(vm + " has not fully arrived");
    }
    if (!is(Guest.State.RUNNING)) {
      endSending();
      if (workloads.has(NO_RESUME, host)) {
        throw new ResumeRefusedException(NO_RESUME.words);
      }
      catchUp();
      completed = null;
      run++;
      run();
    }
  }

  void stop() {
    if (is(Guest.State.RUNNING)) {
      catchUp();
      state = Guest.State.STOPPED;
      turnedAtS = EvidenceWriter.nowS();
      evidence.accept(new Event.Stopped(turnedAtS, vm, host, run, checksum));
    }
  }

  /** Reports the running guest's writes from now until {@link #unwatch}. */
  Writer watch(IntConsumer onWrite) throws IOException {
    if (!is(Guest.State.RUNNING)) {
      throw new IOException(vm + " is not running");
    }
    var writer = new Writer(vm, paging, workloads, onWrite);
    writers.add(writer);
    return writer;
  }

  void unwatch(Writer writer) {
    catchUp();
    writers.remove(writer);
  }

  void startSending(DriverConnection wire, boolean shutOff) throws IOException {
    if (shutOff != isShutOff()) {
      throw new OwnerActedException(shutOff ? "its owner started it" : "the guest was shut off");
    } else if (sending != null) {
      throw new IOException(vm + " is already being sent");
    }
    workloads.requireFreeOf(UNMIGRATABLE, vm);
    var pages = new StandInPreCopy(pagingAs(power), run, checksum, workloads.nowS());
    pages.paused = paused;
    if (isShutOff()) {
      pages.beginWith(power);
    } else if (memory().onDisk().share() > 0) {
      pages.beginWith(new PageCache(vm, paging, memory().packed(), memory().onDisk()));
    }
    sending = new Sending(pages, watch(pages::write), wire);
    gaveOut = false;
  }

  Sending sending() throws IOException {
    if (sending == null) {
      throw new IOException(vm + " is not being sent");
    }
    return sending;
  }

  /** Gives out more of the stream on this wire. Returns whether that completed it. */
  boolean fill(DriverConnection wire, ByteBuffer out) throws IOException {
    if (!uses(wire)) {
      throw new IOException("the sending of " + vm + " has ended");
    }
    if (!gaveOut) {
      gaveOut = true;
      evidence.accept(new Event.Sending(EvidenceWriter.nowS(), vm, host));
    }
    catchUp();
    StandInPreCopy pages = sending().pages();
    pages.fill(out, memory().packed(), workloads.nowS());
    if (pages.complete()) {
      completed = pages.progress();
      forget(sending());
    }
    return pages.complete();
  }

  PreCopyProgress progress() throws IOException {
    heardAgent();
    catchUp();
    return (completed != null ? completed : sending().pages().progress()).withIdle(paused);
  }

  void throttle(double percent) throws IOException {
    if (!(percent >= 0 && percent <= 100)) {
      throw new IOException("a throttle of " + percent + "% is not between 0 and 100");
    }
    if (percent > 0) {
      sending();
    }
    askedThrottle = percent / 100;
    heardAgent();
  }

  private void heardAgent() {
    heardAgentAtS = EvidenceWriter.nowS();
    setThrottle(askedThrottle);
  }

  /**
   * Does for a frozen agent what a real driver's watchdog does. Returns whether a throttle is still
   * asked for.
   */
  boolean watchThrottle() {
    if (EvidenceWriter.nowS() - heardAgentAtS > Timing.THROTTLED_STALL_S) {
      setThrottle(0);
    }
    return isAskedToThrottle();
  }

  boolean isAskedToThrottle() {
    return askedThrottle > 0;
  }

  void endSending() {
    if (sending != null) {
      sending.wire().close();
      forget(sending);
    }
  }

  void startReceiving(DriverConnection wire, boolean shutOff) {
    receiving = wire;
    power = shutOff ? Power.SHUT_OFF : Power.ON;
    evidence.accept(new Event.Receiving(EvidenceWriter.nowS(), vm, host, shutOff));
  }

  void received(ArrivedState arrived, Power sent) throws IOException {
    workloads.requireFreeOf(MISMATCHED, vm);
    power = sent;
    receiving = null;
    run = arrived.run();
    checksum = arrived.checksum();
    paused = arrived.paused();
    state = Guest.State.RECEIVED;
  }

  /** Whether the full state is here. Throws if it never will be. */
  boolean hasFullState() throws IOException {
    if (receiving == null && is(Guest.State.RECEIVING)) {
      throw new IOException(vm + " did not arrive: " + failure);
    }
    return receiving == null;
  }

  boolean uses(DriverConnection wire) {
    return wire.equals(sending != null ? sending.wire() : receiving);
  }

  /** Breaks the stream in or out, if there is one. */
  void breakStream(String why) {
    endSending();
    if (receiving != null) {
      receiving.close();
      receiving = null;
      failure = why;
    }
  }

  private void run() {
    turnedAtS = EvidenceWriter.nowS();
    evidence.accept(new Event.Running(turnedAtS, vm, host, run, checksum, paused));
    state = Guest.State.RUNNING;
  }

  private void forget(Sending ended) {
    unwatch(ended.writer());
    askedThrottle = 0;
    setThrottle(0);
    sending = null;
    if (gaveOut) {
      evidence.accept(
          new Event.Sent(EvidenceWriter.nowS(), vm, host, ended.pages().progress().sentBytes()));
    }
  }

  private void setThrottle(double wanted) {
    if (wanted != throttle) {
      catchUp();
      throttle = wanted;
      evidence.accept(new Event.Throttled(EvidenceWriter.nowS(), vm, host, throttle));
    }
  }

  /** Comes before every change of the guest's speed, and every look at its memory. */
  private void catchUp() {
    for (Writer writer : writers) {
      writer.catchUp(is(Guest.State.RUNNING) && !paused ? 1 - throttle : 0);
    }
    if (sending != null) {
      checksum = sending.pages().checksum();
    }
  }
}
