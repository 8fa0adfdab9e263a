package waves.agent;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.Leftovers;

/** At a join, clears up after this host's moves that a new or restored log does not know. */
record ForgottenArrivals(Leftovers driver, Machinery machinery, WithheldAutostarts leader) {
  private static final Logger LOG = LoggerFactory.getLogger(ForgottenArrivals.class);

  void clear() {
    machinery
        .commands()
        .aside(
            () -> {
              driver.blockedGuests().forEach(this::unblock);
              driver.unusedDefinitions().forEach(vm -> clear(vm, true));
            },
            _ -> machinery.later(this::clear));
  }

  private void unblock(String vm) {
    machinery
        .loop()
        .post((core, _) -> {
          if (!core.hasAttemptOf(vm)) {
            machinery
                .commands()
                .inOrder(vm, () -> driver.unblock(vm), _ -> machinery.later(() -> unblock(vm)));
          }
        });
  }

  private void clear(String vm, boolean first) {
    machinery
        .loop()
        .post((core, _) -> {
          if (!core.knowsOf(vm)) {
            machinery
                .commands()
                .inOrder(vm, () -> drop(vm, first), _ -> machinery.later(() -> clear(vm, false)));
          }
        });
  }

  /** After a reboot no note proves anything, so the leader's word is needed. */
  private void drop(String vm, boolean first) throws IOException {
    if (driver.dropUnused(vm, "")) {
      return;
    } else if (first) {
      LOG.warn("the definition of a forgotten move stays until its guest runs elsewhere vm={}", vm);
    }
    if (!driver.dropUnused(vm, leader.ask(vm).getRunsElsewhereAs())) {
      machinery.later(() -> clear(vm, false));
    }
  }
}
