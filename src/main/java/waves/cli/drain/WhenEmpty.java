package waves.cli.drain;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import waves.cli.common.ClusterOptions;
import waves.cli.common.Watch;
import waves.cli.status.DrainsCommand;
import waves.control.proto.Command;
import waves.control.proto.ProgramFailed;
import waves.control.proto.ProgramRun;
import waves.control.proto.SteerDrain;
import waves.net.Credentials;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.DrainStatus.DrainedHost;
import waves.scheduler.api.DrainStatus.Stage;
import waves.scheduler.api.DrainStatus.State;
import waves.site.BadInput;
import waves.site.Shell;

/**
 * Runs the operator's program on each empty host of a drain, and gives the host back. The ledger
 * has all the progress, so a later command takes up where one that was killed left off.
 *
 * <p>Each run is logged before it starts, and keeps its host until this machine has seen it end.
 */
final class WhenEmpty implements AutoCloseable {
  private final ApiClient client;
  private final ClusterOptions cluster;
  private final DrainStatus first;
  private final String program;
  private final Consumer<String> notes;
  private final Path ownFile;
  private final FileChannel ownLock;

  /** By host. One stays here until the ledger has its result. */
  private final Map<String, LocalRun> started = new TreeMap<>();

  private final Set<String> awaited = new HashSet<>();
  private final Set<String> locked = new HashSet<>();
  private final Set<String> failed = new HashSet<>();

  WhenEmpty(
      ClusterOptions cluster,
      ApiClient client,
      DrainStatus drain,
      String program,
      Consumer<String> notes)
      throws IOException {
    this.cluster = cluster;
    this.client = client;
    this.first = drain;
    this.program = program;
    this.notes = notes;
    ownFile =
        LocalRun.lock(
            Files.createDirectories(locks().resolveSibling("drains")),
            drain.askedEpochMs() + " " + drain.name());
    ownLock = FileChannel.open(ownFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (ownLock.tryLock() == null) {
      ownLock.close();
      throw new BadInput(
          "Another command on this machine runs the program of drain %s.".formatted(drain.name()));
    }
  }

  /** This user on this machine. */
  static String runner() throws IOException {
    return System.getProperty("user.name")
        + "@"
        + Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst();
  }

  static void requireRunnable(String program) throws IOException, InterruptedException {
    if (new ProcessBuilder(
                "sh", "-c", "p=$(command -v \"$0\") && test -f \"$p\" -a -x \"$p\"", program)
            .start()
            .waitFor()
        != 0) {
      throw new BadInput(
          "--when-empty takes one program with no arguments, and cannot run " + program);
    }
  }

  boolean hasFailed() {
    return !failed.isEmpty();
  }

  /** Frees the hosts whose programs ran on this machine and have ended. Returns the rest. */
  static Set<String> freeEnded(ClusterOptions cluster, ApiClient client, List<DrainStatus> drains)
      throws IOException {
    Set<String> kept = new HashSet<>();
    for (DrainStatus drain : drains) {
      for (DrainedHost host : drain.hosts()) {
        if (host.programRun() instanceof String id) {
          if (LocalRun.hasEnded(locks(), id)) {
            free(cluster, client, host.host(), id);
          } else {
            kept.add(host.host());
          }
        }
      }
    }
    return kept;
  }

  /** On the operator's word that no program works there. */
  static void unlock(ClusterOptions cluster, String host) throws IOException {
    if (Files.isDirectory(locks())) {
      Files.deleteIfExists(LocalRun.lockOfHost(locks(), authority(cluster), host));
    }
  }

  /** What tells a cluster from others, and outlasts its log. */
  private static String authority(ClusterOptions cluster) throws IOException {
    return Files.readString(cluster.cluster().credentials().resolve(Credentials.AUTHORITY_FILE));
  }

  /** Whether any program has run here that the cluster may still have on a host. */
  static boolean mayHaveRuns() throws IOException {
    return Files.isDirectory(locks()) && !MoreFiles.listFiles(locks()).isEmpty();
  }

  /** Takes the steps that are due. Each may be repeated, if the cluster's answer is lost. */
  Watch.Frame next() throws IOException {
    // A program may cut its host's power as it ends. Only a read that began later can show that.
    Map<String, LocalRun> over =
        Map.copyOf(Maps.filterValues(started, run -> !run.process().isAlive()));
    List<DrainStatus> all = client.drains();
    DrainStatus drain =
        all.stream()
            .filter(
                one -> one.name().equals(first.name()) && one.is(first.id(), first.askedEpochMs()))
            .findAny()
            .orElseThrow(this::lost);
    boolean busy = !started.isEmpty();
    boolean paused = drain.state() == State.PAUSED || drain.state() == State.SCHEDULED;
    Set<String> own = Set.copyOf(started.keySet());
    for (var run : over.entrySet()) {
      if (report(drain, run.getKey(), run.getValue().process().exitValue())) {
        started.remove(run.getKey());
      }
    }
    Set<String> kept = freeEnded(cluster, client, all);
    // A result may have paused the drain since it was read.
    boolean stale = !started.keySet().equals(own);
    for (DrainedHost host : drain.hosts()) {
      String name = host.host();
      if (host.stage() == Stage.EMPTY
          && !stale
          && !own.contains(name)
          && (!paused || (host.programFailed() && !failed.contains(name)))) {
        // A host that is kept is asked for once, so that the refusal says by whom.
        boolean asks = !kept.contains(name) || awaited.add(name);
        busy |= (asks && start(name)) || kept.contains(name);
      }
    }
    // A drain stays open for a VM that ended before it was put back, in case that starts again.
    boolean ended =
        drain.state() == State.ENDED
            || (drain.state() == State.DONE && drain.hostsAt(Stage.EMPTY).isEmpty());
    if (ended && !busy) {
      Files.deleteIfExists(ownFile);
    }
    return DrainsCommand.frame(drain, (drain.hasOwnPause() || ended) && !busy);
  }

  private UncheckedIOException lost() {
    String running =
        started.isEmpty()
            ? ""
            : " Its program may still work on %s.".formatted(String.join(", ", started.keySet()));
    return new UncheckedIOException(
        new IOException(
            "The cluster no longer has drain %s: it was ended, or lost in a restore.%s"
                .formatted(first.name(), running)));
  }

  /** Says whether a program is now at work there. */
  private boolean start(String host) throws IOException {
    if (LocalRun.isUnloggedOneAtWork(locks(), first.askedEpochMs(), first.name(), host)) {
      return true;
    }
    LocalRun run = LocalRun.prepare(locks(), program, authority(cluster), host);
    if (run == null) {
      if (locked.add(host)) {
        notes.accept(
            "Not yet run on %s: a program of this machine may still work there. If none does, run `%s` here."
                .formatted(host, Shell.option("waves drain --program-ended", host)));
      }
      return true;
    }
    try {
      var asked = ProgramRun.newBuilder().setHost(host).setId(run.id()).setRunner(runner());
      Ack leave = steer(SteerDrain.newBuilder().setProgramStarts(asked));
      if (leave.accepted()) {
        run.go();
        started.put(host, run);
      } else {
        notes.accept("Not yet run on %s: %s.".formatted(host, leave.message()));
        LocalRun.forget(locks(), run.id());
      }
      return leave.accepted();
    } finally {
      run.callOff();
    }
  }

  /** Tells the ledger how a program ended. Says whether that is done. */
  private boolean report(DrainStatus drain, String host, int status) throws IOException {
    if (status != 0) {
      failed.add(host);
      var failure = ProgramFailed.newBuilder().setHost(host).setStatus(status);
      steer(SteerDrain.newBuilder().setProgramFailed(failure));
      return true;
    }
    failed.remove(host);
    // A host that the program has rebooted is still out until its agent answers.
    return drain.state() == State.ENDED
        || (!drain.hostsAt(Stage.EMPTYING).contains(host)
            && steer(SteerDrain.newBuilder().setDone(host)).accepted());
  }

  private Ack steer(SteerDrain.Builder change) throws IOException {
    return send(cluster, client, change.setName(first.name()));
  }

  private static void free(ClusterOptions cluster, ApiClient client, String host, String id)
      throws IOException {
    var run = ProgramRun.newBuilder().setHost(host).setId(id);
    if (send(cluster, client, SteerDrain.newBuilder().setProgramEnded(run)).accepted()) {
      LocalRun.forget(locks(), id);
    }
  }

  private static Ack send(ClusterOptions cluster, ApiClient client, SteerDrain.Builder change)
      throws IOException {
    return cluster.send(
        client, Command.newBuilder().setId(UUID.randomUUID().toString()).setSteerDrain(change));
  }

  private static Path locks() {
    return Path.of(System.getProperty("user.home"), ".local/state/waves/programs");
  }

  @Override
  public void close() throws IOException {
    ownLock.close();
  }
}
