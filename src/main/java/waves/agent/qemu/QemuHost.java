package waves.agent.qemu;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.Progress;

/** The QEMUs that listen in one folder. All that a new agent needs to know, it asks them. */
final class QemuHost implements Hypervisor {
  private final QemuFolder folder;
  private final Path start;
  private final UndrivenGuests undriven;
  private final Claim claim;
  private final Map<String, QemuGuest> guests = new ConcurrentHashMap<>();

  private QemuHost(QemuFolder folder, Path start, UndrivenGuests undriven, Claim claim) {
    this.undriven = undriven;
    this.folder = folder;
    this.start = start;
    this.claim = claim;
  }

  static QemuHost attach(QemuFolder folder, Path start, UndrivenGuests undriven, Runnable onLost)
      throws IOException {
    var host = new QemuHost(folder, start, undriven, new Claim(folder.path(), onLost));
    try {
      for (String vm : folder.vms(QemuFolder.MONITOR)) {
        host.of(vm).takeOver();
      }
      return host;
    } catch (IOException e) {
      host.close();
      throw e;
    }
  }

  @Override
  public List<Guest> guests() throws IOException {
    claim.require();
    List<Guest> found = new ArrayList<>();
    for (String vm : folder.vms(QemuFolder.MONITOR)) {
      of(vm).describe().ifPresent(found::add);
    }
    found.addAll(undriven.list(process -> isDriven(process, found)));
    return found;
  }

  private boolean isDriven(QemuProcess process, List<Guest> listed) throws IOException {
    Optional<String> named = process.vm();
    if (named.isPresent()
        && (listed.stream().anyMatch(guest -> guest.vm().equals(named.get()))
            || of(named.get()).isStarting())) {
      return true;
    }
    Path home = process.monitor().map(Path::getParent).orElse(folder.path());
    if (Claim.isMadeOn(home) && !Files.isSameFile(home, folder.path())) {
      return true; // Another host's agent shares this machine.
    }
    // Its monitors may be in a configuration file, where the command line does not show them.
    for (Guest guest : listed) {
      if (of(guest.vm()).isIn(process)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Optional<Guest> guest(String vm) throws IOException {
    claim.require();
    return of(vm).describe();
  }

  @Override
  public List<String> addresses(String vm) throws IOException {
    return of(vm).addresses();
  }

  @Override
  public long sampleDirtyBytes(String vm, double windowS) throws IOException {
    return of(vm).sample(windowS);
  }

  @Override
  public Optional<byte[]> samplePages(String vm, int mostBytes) throws IOException {
    return Optional.of(of(vm).samplePages(mostBytes));
  }

  @Override
  public void expectThrottle(String vm) {
    of(vm).expectThrottle();
  }

  @Override
  public ReadableByteChannel startSending(String vm, long attempt) throws IOException {
    return of(vm).send();
  }

  @Override
  public Progress progress(String vm) throws IOException {
    return of(vm).outgoing().progress();
  }

  @Override
  public double sweepS(String vm) throws IOException {
    return of(vm).outgoing().sweepS();
  }

  @Override
  public void throttle(String vm, double percent) throws IOException {
    of(vm).throttle(percent);
  }

  @Override
  public void stopAndFinish(String vm) throws IOException {
    of(vm).outgoing().stopAndFinish();
  }

  @Override
  public void cancel(String vm) throws IOException {
    of(vm).cancel();
  }

  @Override
  public WritableByteChannel startReceiving(String vm, long attempt, long memoryBytes)
      throws IOException {
    return of(vm).receive(start, memoryBytes);
  }

  @Override
  public void awaitFullState(String vm) throws IOException {
    of(vm).awaitFullState();
  }

  @Override
  public void resume(String vm) throws IOException {
    of(vm).resume();
  }

  @Override
  public Optional<Instant> turnedAt(String vm) {
    return of(vm).turnedAt();
  }

  @Override
  public void destroy(String vm) throws IOException {
    of(vm).destroy();
  }

  @Override
  public void close() {
    claim.release();
    guests.values().forEach(QemuGuest::detach);
  }

  private QemuGuest of(String vm) {
    return guests.computeIfAbsent(vm, _ -> new QemuGuest(vm, folder, claim));
  }
}
