package waves.lab.qemu;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import waves.agent.ceph.CephLogin;

/**
 * A real Ceph cluster on the loopback, with one monitor and one OSD that keeps its data in memory.
 * The two have different addresses, as if they ran on two machines.
 */
public final class CephCluster implements Closeable {
  static final String IMAGE = "vms/web";

  final String fsid = UUID.randomUUID().toString();

  /** Another test process may run a cluster too, and Ceph's ports are fixed. */
  private final String network = "127.88.%d.".formatted(ProcessHandle.current().pid() % 256);

  public final String monitorAddress = network + 1;
  final String osdAddress = network + 2;
  public final Path config;
  public final CephLogin guest;

  private final List<Process> daemons = new ArrayList<>();

  public CephCluster(Path folder) throws IOException {
    config = folder.resolve("ceph.conf");
    guest = new CephLogin(List.of(monitorAddress), "", "guest", newKey());
    String monitor = "[v2:%1$s:3300,v1:%1$s:6789]".formatted(monitorAddress);
    Files.writeString(config, settings(folder, monitor));
    Files.writeString(
        folder.resolve("keyring"),
        user("mon.", newKey(), "allow *")
            + user("client.admin", newKey(), "allow *")
            + user("mgr.0", newKey(), "allow *")
            + user("osd.0", newKey(), "allow *")
            + user("client.guest", guest.key(), "profile rbd"));
    String map = folder.resolve("monmap").toString();
    Programs.run(
        words(
            "monmaptool --create --enable-all-features --set-min-mon-release pacific --fsid %s --addv 0 %s %s"
                .formatted(fsid, monitor, map)));
    run("ceph-mon -i 0 --mkfs --monmap " + map);
    start("ceph-mon -i 0");
    UUID osd = UUID.randomUUID();
    Files.createDirectory(folder.resolve("osd.0"));
    run("ceph --connect-timeout 60 osd create %s 0".formatted(osd));
    run("ceph-osd -i 0 --mkfs --no-mon-config --osd-uuid " + osd);
    start("ceph-osd -i 0 --public-addr %1$s --cluster-addr %1$s".formatted(osdAddress));
    run("ceph osd pool create vms 1");
    run("rbd create -s 16M " + IMAGE);
  }

  public static boolean installed() {
    return Stream.of("ceph-mon", "ceph-mgr", "ceph-osd", "rbd")
        .allMatch(program -> Files.isExecutable(Path.of("/usr/bin", program)));
  }

  private String settings(Path folder, String monitor) {
    return """
    [global]
    fsid = %1$s
    mon_host = %3$s
    keyring = %2$s/keyring
    run_dir = %2$s
    crash_dir = %2$s
    mon_data = %2$s/$name
    osd_data = %2$s/$name
    admin_socket =
    log_file =
    log_to_stderr = false
    mon_cluster_log_to_file = false
    mon_data_avail_crit = 0
    paxos_propose_interval = 0.02
    osd_objectstore = memstore
    osd_pool_default_size = 1
    osd_crush_chooseleaf_type = 0
    # A lone OSD that has stood still for longer than its read lease would serve nothing more.
    osd_pool_default_read_lease_ratio = 100
    """
        .formatted(fsid, folder, monitor);
  }

  private static String newKey() throws IOException {
    return Programs.run(words("ceph-authtool --gen-print-key"));
  }

  private static String user(String name, String key, String rights) {
    return "[%s]\nkey = %s\ncaps mon = \"%3$s\"\ncaps osd = \"%3$s\"\ncaps mgr = \"%3$s\"\n"
        .formatted(name, key, rights);
  }

  private static List<String> words(String command) {
    return List.of(command.split(" ", -1));
  }

  /** Only a cluster with a manager knows its free space. The manager loads none of its modules. */
  public void startManager() throws IOException {
    start("ceph-mgr -i 0 --mgr-tick-period 1 --mgr-module-path " + config.resolveSibling("osd.0"));
    daemons.addFirst(daemons.removeLast()); // The OSD stays the last.
  }

  @CanIgnoreReturnValue
  public String run(String command) throws IOException {
    return Programs.run(words("timeout 120 %s -c %s".formatted(command, config)));
  }

  private void start(String daemon) throws IOException {
    daemons.add(
        new ProcessBuilder(words("setpriv --pdeathsig=KILL %s -f -c %s".formatted(daemon, config)))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start());
  }

  /** After {@code STOP}, the cluster serves no data until {@code CONT}. */
  public void signalOsd(String signal) throws IOException {
    Programs.run(List.of("bash", "-c", "kill -%s %d".formatted(signal, daemons.getLast().pid())));
  }

  @Override
  public void close() {
    daemons.forEach(daemon -> daemon.destroyForcibly().onExit().join());
  }
}
