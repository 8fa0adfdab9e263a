package waves.lab.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.agent.libvirt.Autostart;
import waves.agent.libvirt.Domain;
import waves.agent.libvirt.Libvirt;
import waves.agent.libvirt.LibvirtDriver;
import waves.agent.qemu.Qmp;
import waves.audit.evidence.Event;
import waves.lab.hypervisor.Traps;
import waves.world.GuestLoad;

/** Hosts that each have a libvirt daemon. Their guests are defined, and set to autostart. */
final class LibvirtHosts implements RealHosts {
  private static final long MEET_LIMIT_S = 60;
  private static final int DISK_BYTES = 1 << 20;

  private final Path root;
  private final Set<String> linuxVms;
  private final Map<String, LibvirtDaemon> daemons = new LinkedHashMap<>();
  private final Map<String, CompletableFuture<Boolean>> met = new ConcurrentHashMap<>();
  private final AtomicInteger serials = new AtomicInteger();
  private final List<Closeable> taps = new ArrayList<>();
  private final QemuRecorders witnesses;
  private @Nullable LinuxImage linux;

  /**
   * Starts the daemons, with no guests yet.
   *
   * @param root a new folder with a short path
   * @param linuxVms the guests that run Linux, with a disk
   * @param probes see {@link LibvirtDaemon}
   * @param log takes what every daemon prints
   */
  LibvirtHosts(
      Path root,
      List<String> hosts,
      Set<String> linuxVms,
      Path probes,
      Path log,
      Consumer<Event> evidence)
      throws IOException {
    this.root = Files.createDirectories(root);
    this.linuxVms = linuxVms;
    Path script = Programs.unpack("libvirt-host", root.resolve("libvirt-host"));
    for (String host : hosts) {
      Path home = Files.createDirectories(home(root, host));
      daemons.put(host, new LibvirtDaemon(script, home, root, probes, log));
      Files.createSymbolicLink(agentSocket(home), LibvirtDaemon.socket(home));
    }
    witnesses =
        new QemuRecorders(
            witnessSocket(), evidence, this::find, copy -> met(copy.vm).complete(true));
    for (LibvirtDaemon daemon : daemons.values()) {
      daemon.connect().close();
    }
  }

  static URI uri(Path root, String host) {
    Path home = home(root, host);
    return LibvirtDriver.uri(agentSocket(home), home, home + "/");
  }

  LibvirtDaemon daemon(String host) {
    return requireNonNull(daemons.get(host), host);
  }

  @Override
  public void tap(Traps traps) throws IOException {
    for (String host : daemons.keySet()) {
      Path home = daemon(host).home;
      Files.delete(agentSocket(home));
      taps.add(
          QemuRecorders.serve(
              agentSocket(home),
              agent ->
                  new LibvirtTap(host, traps, witnesses).serve(agent, LibvirtDaemon.socket(home))));
    }
  }

  @Override
  public void compareMoves() {
    witnesses.compareMoves();
  }

  @Override
  public CompletableFuture<Boolean> boot(
      String vm, String host, long memoryBytes, double emptyShare, GuestLoad load)
      throws IOException {
    var definition = new DomainXml(vm, memoryBytes, witnessSocket());
    Path file = root.resolve("guest-" + witnesses.count());
    if (linuxVms.contains(vm)) {
      linux = linux == null ? LinuxImage.build(root) : linux;
      Files.write(file, new byte[DISK_BYTES]);
      return boot(host, definition.linux(linux, LinuxImage.commandLine(emptyShare, load), file));
    }
    GuestAssembler.build(file, memoryBytes, emptyShare, load);
    return boot(host, definition.bare(file));
  }

  CompletableFuture<Boolean> boot(String host, String xml) throws IOException {
    try (Libvirt libvirt = daemon(host).connect()) {
      Domain domain = libvirt.define(xml);
      QemuRecorder witness = witnesses.add(domain.name());
      new Autostart(true, false).turn(libvirt, domain, true);
      libvirt.startPaused(domain);
      met(domain.name()).orTimeout(MEET_LIMIT_S, TimeUnit.SECONDS).join();
      libvirt.resume(domain);
      return witness.booted();
    }
  }

  @Override
  public void crash(String vm, String host) {
    witnesses.crash(vm, host);
  }

  @Override
  public void close() throws IOException {
    witnesses.close();
    for (Closeable each : taps) {
      each.close();
    }
    for (LibvirtDaemon daemon : daemons.values()) {
      daemon.close();
    }
  }

  /** Every copy of a guest has the same definition, so each is given its own serial port here. */
  private Watched.Place find(Qmp qmp) throws IOException {
    String vm = qmp.call("query-name").path("name").asText();
    Map<String, String> key = Map.of("path", "/objects/masterKey0", "property", "file");
    Path file = Path.of(qmp.call("qom-get", key).asText());
    String host =
        daemons.keySet().stream()
            .filter(each -> file.startsWith(daemon(each).home))
            .findAny()
            .orElseThrow();
    Path serial = root.resolve(serials.incrementAndGet() + ".serial");
    var address = Map.of("type", "unix", "data", Map.of("path", serial.toString()));
    var socket = Map.of("addr", address, "server", true, "wait", false);
    qmp.call(
        "chardev-change",
        Map.of("id", "charserial0", "backend", Map.of("type", "socket", "data", socket)));
    String name = "guest=" + vm.replace(",", ",,") + ",";
    return new Watched.Place(
        vm,
        host,
        serial,
        () ->
            daemon(host)
                .processes(info ->
                    info.arguments().stream()
                        .flatMap(Arrays::stream)
                        .anyMatch(word -> word.startsWith(name))));
  }

  private CompletableFuture<Boolean> met(String vm) {
    return met.computeIfAbsent(vm, _ -> new CompletableFuture<>());
  }

  private Path witnessSocket() {
    return root.resolve("witness");
  }

  /** libvirt makes sockets deep inside it, so its name must be short. */
  private static Path home(Path root, String host) {
    return root.resolve(Hashing.murmur3_32_fixed().hashString(host, UTF_8).toString());
  }

  private static Path agentSocket(Path home) {
    return home.resolve("socket");
  }
}
