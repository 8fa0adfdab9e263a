package waves.agent.qemu;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import waves.agent.hypervisor.Guest;

/**
 * Finds the QEMUs on this machine that the agent cannot drive. Their host is not empty.
 *
 * @param only where several hosts share a machine, text in the command line of this host's QEMUs
 * @param why what such a guest lacks, in words
 */
public record UndrivenGuests(String only, String why) {
  /** A QEMU closes its monitors a moment before it exits. */
  private static final Duration EXIT_TIME = Duration.ofMillis(300);

  /** Says whether a process is that of a guest which some agent drives. */
  public interface Test {
    boolean isDriven(QemuProcess process) throws IOException;
  }

  public List<Guest> list(Test test) throws IOException {
    List<QemuProcess> suspects = new ArrayList<>();
    for (QemuProcess process : processes()) {
      if (!test.isDriven(process)) {
        suspects.add(process);
      }
    }
    return list(suspects, Set.of());
  }

  /** This host's QEMUs that have a guest. */
  public List<QemuProcess> processes() throws IOException {
    return QemuProcess.all(only).stream().filter(QemuProcess::hasGuest).toList();
  }

  /** One whose name is taken goes by its process id. */
  public List<Guest> list(List<QemuProcess> suspects, Set<String> taken) throws IOException {
    if (!suspects.isEmpty()) {
      Polling.sleep(EXIT_TIME);
    }
    Set<String> names = new HashSet<>(taken);
    List<Guest> found = new ArrayList<>();
    for (QemuProcess process : suspects.stream().filter(QemuProcess::isAlive).toList()) {
      String byPid = "QEMU process " + process.pid();
      String name = process.vm().orElse(byPid);
      String obstacle = "its %s %s".formatted(byPid, why);
      if (!names.add(name)) {
        obstacle = "it is a second QEMU of %s, and %s".formatted(name, why);
        name = byPid;
      }
      found.add(new Guest(name, Guest.State.UNDRIVEN, 0, 0, 0, obstacle));
    }
    return found;
  }
}
