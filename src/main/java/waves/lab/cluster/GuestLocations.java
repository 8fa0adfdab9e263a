package waves.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceFiles;
import waves.site.Site;

/** Where guests really are, followed in the records that this machine's hypervisors are writing. */
public final class GuestLocations implements AutoCloseable {
  /** A copy under way. */
  public record Copy(String vm, String source, String destination) {}

  private record Tail(InputStream file, ByteArrayOutputStream line) {}

  private final Set<String> shutOff = new HashSet<>();
  private final List<Tail> tails = new ArrayList<>();
  private final Map<String, String> hostByVm = new HashMap<>();
  private final Map<String, Copy> copies = new LinkedHashMap<>();
  private final Map<String, String> leftBehind = new HashMap<>();
  private final Map<String, Copy> sending = new LinkedHashMap<>();
  private final Set<String> crashedUnrun = new HashSet<>();
  private final Set<String> ended = new HashSet<>();

  GuestLocations(Site site, Path runDir) throws IOException {
    site.vms().forEach(vm -> hostByVm.put(vm.name(), vm.host()));
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(runDir.resolve(EvidenceFiles.FOLDER), "hypervisor-*")) {
      for (Path file : files) {
        tails.add(new Tail(new FileInputStream(file.toFile()), new ByteArrayOutputStream()));
      }
    }
  }

  /**
   * Returns what is new, and reports each VM that has switched over, with the host that runs it, if
   * any.
   */
  public synchronized List<Event> follow(BiConsumer<String, String> onSwitchover)
      throws IOException {
    List<Event> events = new ArrayList<>();
    for (Tail tail : tails) {
      for (byte next : tail.file().readNBytes(tail.file().available())) {
        if (next == '\n') {
          events.add(EvidenceFiles.parse(tail.line().toString(UTF_8)));
          tail.line().reset();
        } else {
          tail.line().write(next);
        }
      }
    }
    events.sort(Comparator.comparingDouble(Event::atS));
    events.forEach(event -> take(event, onSwitchover));
    return events;
  }

  /** The copies that are sending, or failing that the ones that are prepared. */
  public synchronized List<Copy> busy() {
    return List.copyOf((sending.isEmpty() ? copies : sending).values());
  }

  public synchronized Optional<Copy> copyOf(String vm) {
    return Optional.ofNullable(copies.get(vm));
  }

  /** Whether the guest's destination lost it, and it has run nowhere since. */
  public synchronized boolean crashedBeforeRunning(String vm) {
    return crashedUnrun.contains(vm);
  }

  /** The host on which it ran last, if it ever has. */
  public synchronized Optional<String> lastHost(String vm) {
    return Optional.ofNullable(hostByVm.get(vm));
  }

  /** Whether it has run, and has neither died nor been deleted since. */
  public synchronized boolean exists(String vm) {
    return hostByVm.containsKey(vm) && !ended.contains(vm);
  }

  /** Whether no guest has a second copy. */
  public synchronized boolean settled() {
    return copies.isEmpty() && leftBehind.isEmpty();
  }

  @Override
  public void close() throws IOException {
    for (Tail tail : tails) {
      tail.file().close();
    }
  }

  private void take(Event event, BiConsumer<String, String> onSwitchover) {
    switch (event) {
      case Event.Receiving(_, String vm, String host, _) ->
          copies.put(vm, new Copy(vm, hostByVm.getOrDefault(vm, host), host));
      case Event.Sending(_, String vm, _) -> copyOf(vm).ifPresent(copy -> sending.put(vm, copy));
      case Event.Running(_, String vm, String host, _, _, _) -> {
        crashedUnrun.remove(vm);
        ended.remove(vm);
        String before = hostByVm.put(vm, host);
        if (before != null && !before.equals(host)) {
          dropped(vm, host);
          leftBehind.put(vm, before);
          onSwitchover.accept(vm, shutOff.contains(vm) ? "" : host);
        }
      }
      case Event.ShutOff off -> shutOff.add(off.vm());
      case Event.Resumed start -> shutOff.remove(start.vm());
      case Event.Destroyed(_, String vm, String host) -> dropped(vm, host);
      case Event.Created(_, String vm, String host, _, _, _) -> hostByVm.put(vm, host);
      case Event.Deleted(_, String vm, String host) -> {
        if (host.equals(hostByVm.get(vm))) {
          ended.add(vm);
        }
        dropped(vm, host);
      }
      case Event.Crashed(_, String vm, String host) -> {
        if (!host.equals(hostByVm.get(vm))) {
          crashedUnrun.add(vm);
        } else {
          ended.add(vm);
        }
        dropped(vm, host);
      }
      default -> {}
    }
  }

  private void dropped(String vm, String host) {
    leftBehind.remove(vm, host);
    if (copyOf(vm).filter(copy -> copy.destination().equals(host)).isPresent()) {
      copies.remove(vm);
      sending.remove(vm);
    }
  }
}
