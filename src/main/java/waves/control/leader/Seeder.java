package waves.control.leader;

import waves.control.SchedulerEffects;
import waves.control.ledger.Ledger;

/** The leader's part in moving disks: it follows transfers, places them, and leases to them. */
record Seeder(Seeds seeds, SeedPlacer placer, SeedScheduler scheduler) {
  static Seeder of(
      long term,
      Ledger ledger,
      Outbox outbox,
      AgentRegistry registry,
      Leases leases,
      SchedulerEffects effects) {
    var seeds = new Seeds(term, ledger, outbox, registry, leases, effects);
    return new Seeder(
        seeds,
        new SeedPlacer(ledger, outbox, registry, seeds),
        new SeedScheduler(ledger, seeds, leases, registry));
  }
}
