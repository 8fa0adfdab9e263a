package waves.agent.storage;

import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import waves.agent.storage.Mounts.Mount;
import waves.site.Endpoints;
import waves.site.Store;

/**
 * Tells which volume a disk is on this host, and judges whether it is the one that a guest's source
 * has. It writes nothing. Every call may wait for storage that hangs.
 */
public final class Volumes {
  private static final String ABSENT = "absent";
  private static final String RBD = "rbd";

  /** The protocols whose server only says which other machines have the data. */
  private static final String SPREAD = "gluster|sheepdog";

  /** The protocols of disks that are the host's own. */
  private static final String SERVERLESS = Disk.NULL + "|nvme|dir|vvfat\\??";

  /** Those of SMB, NFS, iSCSI, NVMe and NBD, which their clients need not name. */
  private static final Set<Integer> USUAL_PORTS = Set.of(445, 2049, 3260, 4420, 10809);

  /** Free text, or a maker's number of zeros. Software targets count their volumes from 1 so. */
  private static final Pattern OF_NO_MAKER = Pattern.compile("\\b(t10\\.|naa\\.[56]0{6})");

  private final Path root;
  private final Mounts mounts;
  private final BlockDevices devices;
  private final MachineSource machines;
  private final List<String> vouched;
  private final Digests digests = new Digests();

  /** A machine's addresses can change. */
  interface MachineSource {
    Machine get() throws IOException;
  }

  /**
   * {@code vouched} are the beginnings of names that the operator says lead to the same volumes.
   */
  public Volumes(List<String> vouched) {
    this(Path.of("/"), Mounts.OWN, Machine::own, vouched);
  }

  Volumes(Path root, Mounts mounts, MachineSource machines, List<String> vouched) {
    this.root = root;
    this.mounts = mounts;
    this.machines = machines;
    this.vouched = vouched;
    devices = new BlockDevices(root);
  }

  /** What cannot be found out is said in the volume's description. */
  public Volume identify(Disk disk) {
    try {
      if (disk.protocol().equals(Disk.NULL)) {
        return new Volume(disk, "empty", Set.of(Disk.NULL), Set.of(), Map.of());
      } else if (!disk.hasPath()) {
        return remote(disk, machines.get());
      } else if (!disk.name().startsWith("/")) {
        return Volume.unknown(disk, "a relative path");
      }
      RealPath real = RealPath.of(disk.name());
      if (Files.notExists(real.path())) {
        return Volume.unknown(disk, ABSENT);
      }
      return BlockDevices.isBlockDevice(real.path())
          ? device(disk, real.path(), machines.get())
          : file(disk, real, machines.get());
    } catch (IOException e) {
      return Volume.unknown(
          disk,
          disk.hasPath() && e instanceof NoSuchFileException
              ? ABSENT
              : "out of the agent's sight (%s)".formatted(e));
    }
  }

  /** Why a guest that has one volume at its source may not be given the other here, if so. */
  public Optional<String> objection(Volume source, Volume here) {
    String name = here.disk().words();
    String mark = source.differingMark(here).orElse("");
    if (here.description().equals(ABSENT)) {
      return Optional.of("it has no " + name);
    } else if ((mark.isEmpty() && source.sharesAnIdWith(here))
        || (!mark.equals(Volume.WWID) && isVouched(name))) {
      return Optional.empty();
    } else if (mark.equals(Volume.CONTENT)) {
      return Optional.of(
          name + " has other content there than the source's " + source.disk().words());
    } else if (!mark.isEmpty()) {
      return Optional.of(
          "%s is another volume there: its %s is %s, and that of the source's %s is %s"
              .formatted(
                  name,
                  mark,
                  here.marks().get(mark),
                  source.disk().words(),
                  source.marks().get(mark)));
    }
    return Optional.of(
        ("it cannot prove that %s is the same volume as the source's: there it is %s, and at the"
                + " source it is %s. If you know that it is, add \"&same=%1$s\" to the destination"
                + " agent's --hypervisor")
            .formatted(name, here.description(), source.description()));
  }

  /** Whether the operator has said, with {@code &same=}, that this name leads to one volume. */
  public boolean isVouched(String name) {
    return vouched.stream().anyMatch(name::startsWith);
  }

  /** Whether a file is on a kind of file system that one host has alone. */
  boolean isOnOwnStorage(String path) {
    return mounts.isLocal(path);
  }

  /**
   * The folder in which a {@link Tokens token} speaks for a file, or for that folder itself. A
   * device has none, and nor has a file that is mounted by itself.
   */
  Optional<Path> folderOf(String path) {
    try {
      RealPath file = RealPath.of(path);
      if (Files.isDirectory(file.path())) {
        return Optional.of(file.path());
      }
      return Files.isRegularFile(file.path()) && !mounts.of(file).point().equals(file.path())
          ? Optional.ofNullable(file.path().getParent())
          : Optional.empty();
    } catch (IOException | IllegalArgumentException notAPath) {
      return Optional.empty();
    }
  }

  /** Whether a file is in a folder of a shared file system, and no link or mount comes between. */
  public boolean isPlainlyIn(Disk disk, String folder) {
    try {
      RealPath file = RealPath.of(disk.name());
      RealPath above = RealPath.of(folder);
      Mount mount = mounts.of(file);
      return above.path().equals(file.path().getParent())
          && mount.isShared()
          && mount.equals(mounts.of(above));
    } catch (IOException | IllegalArgumentException notAPath) {
      return false;
    }
  }

  /**
   * The {@link Endpoints} that a disk is served from, with {@link Store#ANYWHERE} if there may be
   * others. It throws if it cannot tell now.
   */
  public Set<String> servers(Disk disk) throws IOException {
    Set<String> endpoints = new TreeSet<>();
    for (String named : namedServers(disk)) {
      Set<String> own = machines.get().addresses();
      for (String server :
          !disk.protocol().equals(RBD) && Proxies.isLocal(named, own)
              ? Proxies.ofThisHost(own).behind(named, new HostFiles())
              : List.of(named)) {
        endpoints.addAll(endpointsOf(server, !disk.protocol().equals(RBD)));
      }
    }
    if (endpoints.contains(Store.ANYWHERE)) {
      endpoints.remove(Store.BEHIND_LOCAL);
    }
    return endpoints;
  }

  /** Follows each server of this host that has a client. */
  public HostServers ownServers() throws IOException {
    Set<String> traced = new TreeSet<>();
    Proxies proxies = Proxies.ofThisHost(machines.get().addresses());
    SetMultimap<String, String> forwards = TreeMultimap.create();
    List<String> served = proxies.served(ProcessHandle.current().pid(), Proxies.clientPorts());
    for (String server : served) {
      List<String> fronts = endpointsOf(server, true);
      Set<String> onward = new HashSet<>();
      try {
        for (String next : proxies.behind(server, new HostFiles())) {
          onward.addAll(endpointsOf(next, true));
        }
      } catch (IOException brokenChain) {
        onward.add(Store.BEHIND_LOCAL);
      }
      fronts.forEach(onward::remove);
      traced.addAll(fronts);
      for (String front : fronts) {
        forwards.putAll(front, onward);
        if (USUAL_PORTS.contains(HostAndPort.fromString(server).getPort())) {
          forwards.putAll(Endpoints.address(front), onward);
        }
      }
    }
    forwards.putAll(new Ceph(root).ownDaemons());
    return new HostServers(
        forwards,
        traced,
        proxies.listensAtAny(USUAL_PORTS)
            || new KernelProcesses(root.resolve("proc")).runsDiskServer(),
        proxies.clientsOf(served));
  }

  /** A server may export an image that it has from another machine. */
  private final class HostFiles implements OpenFiles {
    private final KernelProcesses processes = new KernelProcesses(root.resolve("proc"));

    @Override
    public Stream<String> serversOf(String pid) {
      return processes
          .files(pid)
          .distinct()
          .flatMap(file -> {
            try {
              return namedServers(Disk.file(file, false)).stream();
            } catch (IOException | IllegalArgumentException notAPathHere) {
              return Stream.of();
            }
          });
    }

    @Override
    public boolean hasData(String pid) {
      return processes.hasData(pid);
    }

    @Override
    public Set<String> pipes(String pid, boolean written) {
      return processes.pipes(pid, written);
    }

    @Override
    public boolean anyMayBeRemote() throws IOException {
      return mounts.anyIsShared() || devices.anyIsRemote();
    }
  }

  private List<String> namedServers(Disk disk) throws IOException {
    List<String> servers = new ArrayList<>();
    if (!disk.hasPath()) {
      servers.addAll(dialled(disk));
      if (disk.protocol().matches(SPREAD)
          || (servers.isEmpty() && !disk.protocol().matches(SERVERLESS))) {
        servers.add(Store.ANYWHERE);
      }
    } else if (!disk.name().startsWith("/")) {
      servers.add(Store.ANYWHERE);
    } else {
      RealPath real = RealPath.of(disk.name());
      if (BlockDevices.isBlockDevice(real.path())) {
        servers.addAll(devices.servers(real.path()));
      } else {
        Mount mount = mounts.of(real);
        servers.addAll(mount.endpoints());
        if (mount.hidesItsServers()) {
          servers.add(Store.ANYWHERE);
        } else if (mount.source().startsWith("/dev/")) {
          servers.addAll(devices.servers(RealPath.of(mount.source()).path()));
        }
      }
    }
    return servers;
  }

  /** Whether this stands among servers as it is, and is no host's name. */
  static boolean isFinal(String server) {
    return server.equals(Store.ANYWHERE)
        || server.equals(Store.BEHIND_LOCAL)
        || server.matches(Store.FIBRE_CHANNEL + "\\p{XDigit}{16}");
  }

  private static List<String> endpointsOf(String server, boolean withPort)
      throws UnknownHostException {
    if (isFinal(server)) {
      return List.of(server);
    }
    List<InetAddress> addresses = Machine.resolve(server);
    if (addresses.isEmpty()) {
      throw new UnknownHostException(server);
    }
    int port = withPort ? HostAndPort.fromString(server).getPortOrDefault(0) : 0;
    return Lists.transform(addresses, address -> Endpoints.of(Machine.text(address), port));
  }

  /** The addresses by which the {@link #servers} of a disk that this host serves would name it. */
  public Set<String> ownAddresses() throws IOException {
    Set<String> addresses = new TreeSet<>(machines.get().addresses());
    addresses.addAll(machines.get().linkLocal());
    return addresses;
  }

  private Volume device(Disk disk, Path node, Machine machine) throws IOException {
    String wwid = devices.wwid(node);
    if (!wwid.isEmpty()) {
      return withWwid(disk, wwid, devices.servers(node), machine);
    }
    String id = "device %s of kernel %s".formatted(BlockDevices.numbers(node), machine.kernel());
    return new Volume(disk, "a device with no WWID", Set.of(id), Set.of(), Map.of());
  }

  /** An id that names no maker may be on any number of servers, so it counts only with its own. */
  static Volume withWwid(Disk disk, String wwid, List<String> servers, Machine machine) {
    Map<String, String> marks = Map.of(Volume.WWID, wwid);
    if (!OF_NO_MAKER.matcher(wwid).find()) {
      return new Volume(disk, wwid, Set.of(wwid), Set.of(), marks);
    }
    var names = new Names(machine);
    servers.forEach(server -> names.add("wwid", server, false, "/" + wwid));
    return new Volume(
        disk,
        "%s, which is not unique, at %s".formatted(wwid, servers),
        names.ids,
        names.exports,
        marks);
  }

  private Volume file(Disk disk, RealPath real, Machine machine) throws IOException {
    Mount mount = mounts.of(real);
    var names = new Names(machine);
    Map<String, String> marks = new HashMap<>();
    String kind = mount.type().replaceFirst("nfs4", "nfs").replaceFirst("smb3", "cifs");
    mount.servers().forEach(server -> names.add(kind, server, false, mount.exported(real.path())));
    if (mount.servers().isEmpty()) {
      names.ids.addAll(idsWithoutServer(mount, real.path(), machine));
    }
    if (!mount.isShared()) {
      String path = RealPath.text(real.path());
      machine.addresses().forEach(own -> names.exports.add(Names.url("nfs", own, path)));
    }
    if (disk.readOnly()
        && !mount.isShared()
        && Files.isRegularFile(real.path())
        && Files.isReadable(real.path())) {
      // A copy does as well as the file itself, since nobody writes to it.
      String digest = digests.of(real.path());
      names.ids.add(digest);
      marks.put(Volume.CONTENT, digest);
    } else if (real.isVisible() && !kind.equals("cifs")) { // That may make up its numbers.
      marks.put(Volume.INODE, Files.getAttribute(real.path(), "unix:ino").toString());
    }
    String where =
        mount.isShared() ? "on %s %s".formatted(mount.type(), mount.source()) : Volume.LOCAL;
    if (mount.isShared() && !mount.servers().isEmpty()) {
      where += " at " + String.join(", ", mount.servers());
    } else if (disk.readOnly() && !Files.isReadable(real.path())) {
      where += ", where the agent may not read it";
    }
    return new Volume(disk, where, names.ids, names.exports, marks);
  }

  private List<String> idsWithoutServer(Mount mount, Path file, Machine machine)
      throws IOException {
    List<String> ids = new ArrayList<>();
    ids.add("%s of kernel %s: %s".formatted(mount.device(), machine.kernel(), mount.within(file)));
    if (mount.isShared() && mount.source().startsWith("/dev/")) {
      String wwid = devices.wwid(RealPath.of(mount.source()).path());
      if (!wwid.isEmpty()) {
        ids.add(wwid + ": " + mount.within(file));
      }
    } else if (mount.isShared() && mount.source().startsWith("/")) {
      ids.add(
          "%s of kernel %s: %s".formatted(mount.type(), machine.kernel(), mount.exported(file)));
    }
    return ids;
  }

  private Volume remote(Disk disk, Machine machine) throws IOException {
    var names = new Names(machine);
    List<String> reached = new ArrayList<>();
    for (String server : dialled(disk)) {
      if (server.startsWith("/")) {
        Map<String, Object> socket = Files.readAttributes(RealPath.parse(server), "unix:dev,ino");
        names.ids.add(
            "socket %s/%s of kernel %s: %s"
                .formatted(socket.get("dev"), socket.get("ino"), machine.kernel(), disk.name()));
        reached.add("the local socket " + server);
      } else {
        // A Ceph monitor answers at two ports.
        names.add(disk.protocol(), server, !disk.protocol().equals(RBD), "/" + disk.name());
        Machine.resolve(server).forEach(address -> reached.add(Machine.text(address)));
      }
    }
    String where =
        reached.isEmpty() ? "at no known address" : "served at " + String.join(", ", reached);
    return new Volume(disk, where, names.ids, names.exports, Map.of());
  }

  private List<String> dialled(Disk disk) throws IOException {
    return disk.servers().isEmpty() && disk.protocol().equals(RBD)
        ? new Ceph(root).monitors(disk.config())
        : disk.servers().stream()
            .map(server -> server.startsWith("/") ? Relays.follow(server) : server)
            .toList();
  }

  /** The ids and exports of one volume. */
  private static final class Names {
    final Set<String> ids = new HashSet<>();
    final Set<String> exports = new HashSet<>();
    private final Machine machine;

    Names(Machine machine) {
      this.machine = machine;
    }

    /** An address of this machine's own may be another host's own too, and is then no proof. */
    void add(String protocol, String server, boolean withPort, String path) {
      for (InetAddress address : Machine.resolve(server)) {
        String host = Machine.text(address);
        int port = withPort ? HostAndPort.fromString(server).getPortOrDefault(0) : 0;
        String url = url(protocol, port == 0 ? host : host + " port " + port, path);
        boolean own = machine.addresses().contains(host);
        if (own) {
          exports.add(url);
        }
        ids.add(
            own || Machine.isLocal(address)
                ? "%s in %s of kernel %s".formatted(url, machine.network(), machine.kernel())
                : url);
      }
    }

    static String url(String protocol, String server, String path) {
      return protocol + "://" + server + path;
    }
  }
}
