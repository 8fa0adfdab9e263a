package waves.agent.qemu;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
    for (QemuProcess process : QemuProcess.all(only)) {
      if (process.hasGuest() && !test.isDriven(process)) {
        suspects.add(process);
      }
    }
    if (!suspects.isEmpty()) {
      Polling.sleep(EXIT_TIME);
    }
    return suspects.stream().filter(QemuProcess::isAlive).map(this::guest).toList();
  }

  private Guest guest(QemuProcess process) {
    String name = "QEMU process " + process.pid();
    return new Guest(
        process.vm().orElse(name), Guest.State.UNDRIVEN, 0, 0, 0, "its %s %s".formatted(name, why));
  }
}
