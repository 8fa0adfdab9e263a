package waves.agent;

import waves.agent.hypervisor.Leftovers;

/** At a join, clears up after the moves to this host that a new or restored log does not know. */
record ForgottenArrivals(Leftovers driver, Machinery machinery) {
  void clear() {
    machinery
        .commands()
        .aside(
            () -> driver.unusedDefinitions().forEach(this::clear),
            _ -> machinery.later(this::clear));
  }

  private void clear(String vm) {
    machinery
        .loop()
        .post((core, _) -> {
          if (!core.knowsOf(vm)) {
            machinery
                .commands()
                .inOrder(vm, () -> driver.dropUnused(vm), _ -> machinery.later(() -> clear(vm)));
          }
        });
  }
}
