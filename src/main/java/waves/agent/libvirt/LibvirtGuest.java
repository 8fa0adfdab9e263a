package waves.agent.libvirt;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.hypervisor.Guest;
import waves.agent.libvirt.Libvirt.State;
import waves.agent.qemu.Pacing;
import waves.agent.qemu.PageSample;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuVersion;

/**
 * One VM on this host. It has a connection of its own, since libvirt ties a migration to one, and
 * serves only five calls of a connection at a time.
 */
final class LibvirtGuest {
  /** QEMU's own values for what a throttle sets and libvirt does not put back. */
  private static final Map<String, Object> USUAL_THROTTLE =
      Map.of("max-cpu-throttle", 99, "throttle-trigger-threshold", 50);

  final Pacing pacing = new Pacing();

  private final String vm;
  private final Attachment attachment;
  private final ArrivalNotes notes;

  /** Keeps a listing's dry run from waiting behind this agent's own job. */
  private final ReentrantLock jobs = new ReentrantLock();

  private @Nullable Libvirt client;
  private Description.@Nullable Answer answer;
  private volatile @Nullable Departure departure;
  private volatile @Nullable Arrival arrival;
  private volatile boolean preparing;
  private volatile @Nullable Instant turnedAt;

  LibvirtGuest(String vm, Attachment attachment) {
    this.vm = vm;
    this.attachment = attachment;
    notes = new ArrivalNotes(attachment.notes, vm);
  }

  /** libvirt kills what an earlier agent had not finished, but not at once. */
  void awaitEndOfEarlierArrival() throws IOException {
    Polling.await(
        Libvirt.PATIENCE,
        "libvirt",
        "end the unfinished copy of " + vm,
        () -> state(active()) != State.IN_MIGRATION);
  }

  /** Its source drops the definition once it is seen to run here, so this stores that first. */
  Optional<Guest> inspect() throws IOException {
    Optional<Guest> guest = look();
    if (guest.filter(found -> found.state() == Guest.State.RUNNING).isPresent()) {
      settleNotes();
    }
    return guest;
  }

  private Optional<Guest> look() throws IOException {
    Domain domain = active();
    State state = state(domain);
    if (domain == null || state == State.OFF) {
      return Optional.empty();
    }
    Libvirt.Size size;
    try {
      size = client().size(domain);
    } catch (Refused e) {
      if (state(domain) != State.OFF) {
        throw e;
      }
      return Optional.empty();
    }
    int vcpus = state == State.RUNNING ? size.vcpus() : 0;
    return Optional.of(new Guest(vm, classify(state), size.memoryBytes(), vcpus));
  }

  private Guest.State classify(State state) {
    Arrival under = arrival;
    if (state == State.RUNNING) {
      return Guest.State.RUNNING;
    } else if (!notes.isUnrun()) {
      return Guest.State.STOPPED;
    }
    boolean whole = state == State.PAUSED || (under != null && under.isWhole());
    return whole && !preparing ? Guest.State.RECEIVED : Guest.State.RECEIVING;
  }

  /** Its state, with all that can be told beforehand against a live move. */
  Optional<Guest> examine(Optional<String> hostObjection) throws IOException {
    Guest guest = look().orElse(null);
    if (guest == null || guest.state() != Guest.State.RUNNING) {
      return Optional.ofNullable(guest);
    }
    String obstacle = hostObjection.isPresent() ? "it is under " + hostObjection.get() : dryRun();
    return Optional.of(
        new Guest(vm, guest.state(), guest.memoryBytes(), 0, guest.vcpus(), obstacle));
  }

  private String dryRun() throws IOException {
    if (!jobs.tryLock()) {
      return "";
    }
    try {
      Domain domain = active();
      if (domain == null || departure != null) {
        return "";
      } else if (client().hasJob(domain)) {
        return "libvirt is busy with another job on it";
      }
      if (state(domain) == State.RUNNING) {
        settleNotes();
      }
      var _ = new Phases(client()).dryRun(domain);
      return "";
    } catch (Refused e) {
      return String.valueOf(e.getMessage());
    } finally {
      jobs.unlock();
    }
  }

  List<String> addresses() throws IOException {
    Domain domain = active();
    if (domain == null) {
      return List.of();
    }
    Element devices = Xml.child(Xml.parse(client().xml(domain, 0)), "devices");
    return Xml.children(devices, "interface").stream()
        .flatMap(card -> Xml.children(card, "mac").stream())
        .map(mac -> mac.getAttribute("address"))
        .toList();
  }

  long sample(double windowS) throws IOException {
    Domain domain = requireRunning();
    return pacing.sample(client().monitor(domain), client().size(domain).memoryBytes(), windowS);
  }

  byte[] samplePages(int mostBytes) throws IOException {
    Domain domain = requireRunning();
    return PageSample.take(
        client().monitor(domain),
        (address, bytes) -> client().peek(domain, address, bytes),
        mostBytes);
  }

  Description describe() throws IOException {
    Domain domain = requireRunning();
    requireFit(QemuVersion.of(client().monitor(domain).call("query-version")).objection());
    return new Description(new Phases(client()).dryRun(domain), Cpu.of(client(), domain));
  }

  void accept(Description.Answer given) {
    answer = given;
  }

  ReadableByteChannel send() throws IOException {
    Description.Answer given = answer;
    answer = null;
    if (given == null || departure != null) {
      throw new IOException("no destination waits for " + vm);
    }
    jobs.lock();
    try {
      Domain domain = requireRunning();
      settleNotes();
      Libvirt libvirt = client();
      String definition = new Definitions(libvirt).pack(domain);
      try {
        if (!Description.digest(new Phases(libvirt).begin(domain)).equals(given.digest())) {
          throw new IOException(vm + " was changed while its destination started");
        }
        var begun =
            new Departure(
                libvirt,
                domain,
                given.cookie(),
                definition,
                attachment.streamSocket(),
                pacing,
                attachment.watchdog(vm));
        departure = begun;
        return begun;
      } catch (IOException e) {
        libvirt.close(); // That ends the job.
        throw e;
      }
    } finally {
      jobs.unlock();
    }
  }

  Departure departure() throws IOException {
    Departure under = departure;
    if (under == null) {
      throw new IOException(vm + " is not being sent");
    }
    return under;
  }

  void stopAndFinish() throws IOException {
    departure().stopAndFinish();
    turnedAt = Instant.now();
  }

  /** The job of a guest that was stopped stays open, since only that can resume or drop it well. */
  void cancel() throws IOException {
    Departure under = departure;
    if (under != null && under.hasStopped()) {
      under.close();
      return;
    }
    if (endDeparture() != null) {
      client().close(); // Somebody else has stopped it, and it stays so.
    }
    if (state(active()) != State.IN_MIGRATION) {
      tidyAfterAbort();
    }
  }

  Description.Answer prepare(long attempt, Description description) throws IOException {
    Libvirt libvirt = client();
    if (active() != null) {
      throw new IOException("this host already has a copy of " + vm);
    }
    requireFit(libvirt.objection());
    Optional<String> objection = description.cpu().objection(libvirt);
    if (objection.isPresent()) {
      throw new IOException("this host cannot give %s its CPU: %s".formatted(vm, objection.get()));
    }
    arrival = null;
    notes.markUnrun(attempt);
    Path socket = attachment.streamSocket();
    preparing = true;
    try {
      byte[] cookie = new Phases(libvirt).prepare(vm, description.begun(), socket);
      arrival = new Arrival(vm, libvirt, socket, notes);
      return new Description.Answer(cookie, Description.digest(description.begun()));
    } finally {
      preparing = false;
    }
  }

  Arrival arrival() throws IOException {
    Arrival under = arrival;
    if (under == null) {
      throw new IOException(vm + " is not being received");
    }
    return under;
  }

  void resume() throws IOException {
    boolean arriving = notes.isUnrun();
    Departure performed = endDeparture();
    Domain domain = active();
    if (domain == null) {
      tidyAfterAbort();
      throw new IOException("this host has no copy of " + vm);
    }
    if (performed != null) {
      new Phases(performed.libvirt).cancelDeparture(domain);
    } else if (arriving) {
      finishArrival(domain);
      notes.markMayHaveRun();
    }
    try {
      client().resume(domain);
      turnedAt = Instant.now();
    } catch (Refused e) {
      State state = state(domain);
      if (state != State.RUNNING && state != State.HALTED) {
        throw e;
      }
    }
    settleNotes();
    if (!arriving) {
      tidyAfterAbort();
    }
  }

  /** After this, the copy outlives its agent and its daemon. */
  private void finishArrival(Domain domain) throws IOException {
    Arrival under = arrival;
    if (under != null && under.isWhole()) {
      arrival = null;
      new Phases(client()).finish(vm, under.awaitFullState());
    } else if (state(domain) == State.IN_MIGRATION) {
      throw new IOException(vm + " has not fully arrived");
    } else {
      // A daemon that restarted in mid-Finish kills the copy, and holds this back until it has.
      var _ = client().monitor(domain).call("query-status");
    }
  }

  Optional<Instant> turnedAt() {
    return Optional.ofNullable(turnedAt);
  }

  void destroy() throws IOException {
    jobs.lock();
    try {
      boolean arriving = notes.isUnrun();
      Arrival under = arrival;
      arrival = null;
      if (arriving) {
        var _ = new Phases(client()).cancelArrival(vm);
      }
      if (under != null) {
        under.close();
      }
      Departure performed = endDeparture();
      if (performed != null) {
        new Phases(performed.libvirt).confirm(performed.domain);
      }
      Domain domain = client().find(vm).orElse(null);
      if (domain != null && domain.isActive()) {
        new Phases(client()).discard(domain);
      } else if (domain != null && !arriving) {
        new Definitions(client()).remove(domain);
      }
      notes.clear();
      pacing.expectThrottle(false);
    } finally {
      jobs.unlock();
    }
  }

  /** Returns the departure if its job is still open. */
  private @Nullable Departure endDeparture() throws IOException {
    Departure under = departure;
    departure = null;
    return under != null && under.libvirt.connection.isOpen() && under.interrupt() ? under : null;
  }

  private void tidyAfterAbort() throws IOException {
    Domain domain = client().find(vm).orElse(null);
    if (domain != null) {
      new Definitions(client()).restoreAutostart(domain);
      if (domain.isActive()) {
        var _ = client().monitor(domain).call("migrate-set-parameters", USUAL_THROTTLE);
      }
    }
  }

  /** For a guest that runs. With its mark still there, it is not the copy that was arriving. */
  private void settleNotes() throws IOException {
    synchronized (notes) {
      Optional<String> definition = notes.definition();
      if (definition.isPresent() && !notes.isUnrun()) {
        new Definitions(client()).install(definition.get());
      }
      notes.clear();
    }
  }

  private void requireFit(Optional<String> objection) throws IOException {
    if (objection.isPresent()) {
      throw new IOException(vm + " would be under " + objection.get());
    }
  }

  private Domain requireRunning() throws IOException {
    Domain domain = active();
    if (domain == null || state(domain) != State.RUNNING) {
      throw new IOException(vm + " is not running here");
    }
    return domain;
  }

  private @Nullable Domain active() throws IOException {
    return client().find(vm).filter(Domain::isActive).orElse(null);
  }

  private State state(@Nullable Domain domain) throws IOException {
    return domain == null ? State.OFF : client().state(domain);
  }

  private synchronized Libvirt client() throws IOException {
    if (client == null || !client.connection.isOpen()) {
      client = attachment.connect();
    }
    return client;
  }
}
