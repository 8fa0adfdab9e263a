package waves.control.leader.seeds;

import java.util.HashMap;
import java.util.Map;
import waves.control.SchedulerEffects;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.grants.Prover;
import waves.control.leader.grants.ReadLeases;
import waves.control.leader.leases.Leases;
import waves.control.leader.log.SubmittedEntries;
import waves.control.ledger.Ledger;

/**
 * The leader's part in moving disks: it follows transfers, places them, and leases to them. It also
 * has disks indexed.
 */
public record Seeder(
    LeaderSeeds seeds,
    MeasuredBacklogs backlogs,
    SeedPlacer placer,
    SeedScheduler scheduler,
    ReadLeases reads,
    IndexScheduler indexer) {
  public SeedFacts facts(Ledger ledger, double nowS) {
    Map<Long, SeedFacts.Figures> figures = new HashMap<>();
    seeds.all().forEach(seed -> figures.put(seed.transfer.getId(), seed.figures(nowS)));
    return SeedFacts.of(
        ledger,
        figures,
        placer.homeless(),
        indexer.facts(),
        scheduler.forecastsS(nowS).values().stream().reduce(0.0, Math::max));
  }

  public static Seeder of(
      long term,
      Ledger ledger,
      SubmittedEntries outbox,
      AgentRegistry registry,
      Leases leases,
      Prover prover,
      SchedulerEffects effects) {
    var seeds = new LeaderSeeds(term, ledger, outbox, registry, leases, effects);
    var reads = new ReadLeases(ledger);
    var backlogs = new MeasuredBacklogs(ledger, registry, leases, seeds);
    return new Seeder(
        seeds,
        backlogs,
        new SeedPlacer(ledger, outbox, registry, seeds, backlogs),
        new SeedScheduler(ledger, seeds, leases, reads, registry),
        reads,
        new IndexScheduler(ledger, registry, reads, effects, leases, prover));
  }
}
