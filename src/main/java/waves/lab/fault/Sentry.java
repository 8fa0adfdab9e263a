package waves.lab.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static waves.audit.evidence.EvidenceWriter.nowS;

import java.io.FileInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Scope;
import waves.lab.cluster.ChildProcesses;
import waves.lab.cluster.LabProcess;

/** Records as faults the schedulers and agents that someone outside the lab kills or freezes. */
public final class Sentry {
  private static final int LEAST_PERIOD_MS = 100;

  /** A search for a process that was started by hand reads every process of the machine. */
  private static final double SEARCH_GAP_S = 0.5;

  private static final class Watched {
    final LabProcess node;
    long pid;
    double wellAtS = nowS();
    double searchedAtS;
    @Nullable Integer fault;

    Watched(LabProcess node) {
      this.node = node;
    }
  }

  private final ChildProcesses processes;
  private final Consumer<Event> evidence;

  public Sentry(ChildProcesses processes, Consumer<Event> evidence) {
    this.processes = processes;
    this.evidence = evidence;
  }

  /** Goes on until it is interrupted. */
  public void watch() throws IOException, InterruptedException {
    List<Watched> all = processes.servers().stream().map(Watched::new).toList();
    while (true) {
      for (Watched one : all) {
        look(one);
      }
      Thread.sleep(Math.max(LEAST_PERIOD_MS, all.size()));
    }
  }

  private void look(Watched one) throws IOException {
    double atS = nowS();
    String trouble = one.pid == 0 ? null : trouble(one.pid);
    Integer fault = one.fault;
    if (processes.isAccountedFor(one.node.id())) {
      one.pid = 0;
      trouble = null;
    } else if (one.pid == 0 || (fault != null && "kill".equals(trouble))) {
      if (atS - one.searchedAtS < SEARCH_GAP_S) {
        return;
      }
      one.searchedAtS = atS;
      one.pid = processes.find(one.node).map(ProcessHandle::pid).orElse(0L);
      trouble = trouble(one.pid);
    }
    if (trouble == null) {
      one.wellAtS = atS;
      if (fault != null) {
        evidence.accept(new Event.FaultEnded(atS, fault));
        one.fault = null;
      }
    } else if (fault == null) {
      int id = OutsideFault.newId();
      Scope scope = one.node.role() == LabProcess.Role.AGENT ? Scope.AGENTS : Scope.SCHEDULERS;
      evidence.accept(
          new Event.FaultBegan(
              one.wellAtS, id, trouble, scope, List.of(one.node.name()), List.of()));
      one.fault = id;
    }
  }

  /** The fault that the kernel's word on a process shows, if any. */
  private static @Nullable String trouble(long pid) {
    try (var file = new FileInputStream("/proc/" + pid + "/stat")) {
      String stat = new String(file.readAllBytes(), UTF_8);
      return switch (stat.charAt(stat.lastIndexOf(')') + 2)) {
        case 'T' -> "pause";
        case 'Z', 'X' -> "kill";
        default -> null;
      };
    } catch (IOException ended) {
      return "kill";
    }
  }
}
