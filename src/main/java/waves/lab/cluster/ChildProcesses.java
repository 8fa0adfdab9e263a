package waves.lab.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The processes that a launcher has started. None of them can outlive it, however it ends. */
public final class ChildProcesses {
  private static final Duration WITNESS_GRACE = Duration.ofSeconds(20);

  /** The kernel sends the signal when the parent <i>thread</i> ends, so one thread starts all. */
  private static final List<String> DIE_WITH_PARENT =
      List.of("setsid", "setpriv", "--pdeathsig", "KILL");

  /** A process as {@code cluster.json} lists it. */
  record Listed(
      String role,
      String name,
      long pid,
      List<Integer> ports,
      @Nullable String data,
      String log,
      List<String> command) {}

  private final RunFolder folder;
  private final BiConsumer<LabProcess, Integer> onUnaskedExit;
  private final ExecutorService parent =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("parent").daemon().factory());
  private final Map<String, LabProcess> nodes = new LinkedHashMap<>();
  private final Map<String, Process> latest = new LinkedHashMap<>();
  private final Map<String, Process> wanted = new LinkedHashMap<>();
  private final Set<String> disturbed = new HashSet<>();
  private boolean stopping;

  ChildProcesses(RunFolder folder, BiConsumer<LabProcess, Integer> onUnaskedExit) {
    this.folder = folder;
    this.onUnaskedExit = onUnaskedExit;
  }

  /** Only a hypervisor's standard input and output are left open, for its console. */
  synchronized Process start(LabProcess node) throws IOException {
    if (stopping) {
      throw new IOException("the lab is stopping");
    }
    List<String> command = new ArrayList<>(DIE_WITH_PARENT);
    command.addAll(node.command());
    Redirect log = Redirect.appendTo(folder.log(node.id()).toFile());
    var builder = new ProcessBuilder(command).redirectError(log);
    if (node.role() != LabProcess.Role.HYPERVISOR) {
      builder.redirectOutput(log).redirectInput(Redirect.DISCARD.file());
    }
    Process process =
        requireNonNull(Futures.getChecked(parent.submit(builder::start), IOException.class));
    nodes.put(node.id(), node);
    disturbed.remove(node.id());
    latest.put(node.id(), process);
    wanted.put(node.id(), process);
    process.onExit().thenRunAsync(() -> exited(node, process));
    return process;
  }

  /** Starts a process again as it was started first, unless it is running. Says if it did. */
  public synchronized boolean restart(String id) throws IOException {
    if (isRunning(id)) {
      return false;
    }
    start(requireNonNull(nodes.get(id)));
    return true;
  }

  public synchronized boolean isRunning(String id) {
    return process(id).isAlive();
  }

  /** Kills the processes at once, and waits until they are gone. */
  public void kill(Collection<String> ids) {
    List<Process> killed;
    synchronized (this) {
      wanted.keySet().removeAll(ids);
      disturbed.addAll(ids);
      killed = ids.stream().map(this::process).toList();
    }
    killed.forEach(process -> process.toHandle().destroyForcibly());
    killed.forEach(process -> process.onExit().join());
  }

  /** Sends a signal such as {@code STOP} to those that are running. */
  public void signal(String signal, Collection<String> ids) throws IOException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    List<String> pids = pids(ids);
    if (signal.equals("STOP")) {
      disturb(ids, true);
    }
    if (!pids.isEmpty()) {
      command.addAll(pids);
      run(command);
    }
    if (signal.equals("CONT")) {
      disturb(ids, false);
    }
  }

  /** Makes every write to a file fail, or lets them succeed again. */
  public void failWrites(boolean fail, Collection<String> ids) throws IOException {
    for (String pid : pids(ids)) {
      run(List.of("prlimit", "--pid", pid, fail ? "--fsize=0:" : "--fsize=unlimited:"));
    }
  }

  void setLinksApart(LinkCores cores) throws IOException {
    List<ProcessHandle> others = new ArrayList<>(List.of(ProcessHandle.current()));
    others.addAll(handles(node -> node.role() != LabProcess.Role.LINK));
    cores.setApart(handles(node -> node.role() == LabProcess.Role.LINK), others);
  }

  private synchronized List<String> ids(Predicate<LabProcess> which) {
    return nodes.values().stream().filter(which).map(LabProcess::id).toList();
  }

  /** The schedulers and agents. */
  public synchronized List<LabProcess> servers() {
    return nodes.values().stream().filter(node -> !node.role().witness()).toList();
  }

  /** Whether the launcher has killed or frozen it, or it ended by itself: no outsider did. */
  public synchronized boolean isAccountedFor(String id) {
    Process process = process(id);
    return disturbed.contains(id)
        || (!process.isAlive() && process.exitValue() <= Cluster.SIGNALLED);
  }

  /** The process that stands for the node now, whoever started it and with whatever options. */
  public Optional<ProcessHandle> find(LabProcess node) throws IOException {
    synchronized (this) {
      if (isRunning(node.id())) {
        return Optional.of(process(node.id()).toHandle());
      }
    }
    String own = (node.role() == LabProcess.Role.AGENT ? "--host=" : "--id=") + node.name();
    return RunningProcesses.of(folder).stream()
        .filter(
            process -> RunningProcesses.arguments(process).containsAll(List.of(Nodes.MAIN, own)))
        .findAny();
  }

  private synchronized void disturb(Collection<String> ids, boolean now) {
    ids.forEach(now ? disturbed::add : disturbed::remove);
  }

  synchronized List<Listed> list() {
    return nodes.values().stream()
        .map(node ->
            new Listed(
                node.role().name().toLowerCase(Locale.ROOT),
                node.name(),
                process(node.id()).pid(),
                node.ports(),
                node.data() == null ? null : node.data().toString(),
                folder.log(node.id()).toString(),
                node.command()))
        .toList();
  }

  /** Stops the system first, so that the witnesses see all that it did. */
  void stopAll() throws IOException {
    synchronized (this) {
      stopping = true;
      wanted.clear();
    }
    RunningProcesses.end(handles(node -> !node.role().witness()), Duration.ZERO);
    RunningProcesses.end(handles(node -> node.role().witness()), WITNESS_GRACE);
    if (Files.exists(folder.path())) {
      RunningProcesses.end(RunningProcesses.of(folder), Duration.ZERO);
    }
    parent.shutdown();
  }

  private void exited(LabProcess node, Process process) {
    boolean unasked;
    synchronized (this) {
      unasked = wanted.remove(node.id(), process);
    }
    if (unasked) {
      onUnaskedExit.accept(node, process.exitValue());
    }
  }

  private synchronized List<ProcessHandle> handles(Predicate<LabProcess> which) {
    return ids(which).stream().map(id -> process(id).toHandle()).toList();
  }

  private synchronized List<String> pids(Collection<String> ids) {
    return ids.stream()
        .map(this::process)
        .filter(Process::isAlive)
        .map(process -> Long.toString(process.pid()))
        .toList();
  }

  private Process process(String id) {
    return requireNonNull(latest.get(id), id);
  }

  /** A target that has just been killed by another fault is no failure. */
  private static void run(List<String> command) throws IOException {
    Process helper = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = String.join(" ", helper.inputReader().readAllLines());
    if (helper.onExit().join().exitValue() != 0 && !said.contains("No such process")) {
      throw new IOException(command.getFirst() + " failed: " + said);
    }
  }
}
