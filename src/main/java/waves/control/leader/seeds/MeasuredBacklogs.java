package waves.control.leader.seeds;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.Leases;
import waves.control.leader.storage.DiskFolders;
import waves.control.ledger.Ledger;
import waves.planner.cost.Backlog;
import waves.planner.cost.Impediments;
import waves.site.HallPair;

/** Adds what only the leader knows to the ledger's work, for the night's plan and the seeds'. */
public record MeasuredBacklogs(
    Ledger ledger, AgentRegistry registry, Leases leases, LeaderSeeds seeds) {
  /** Copies what it needs now, and leaves the rest to any thread. */
  public Supplier<Backlog> of(Supplier<Backlog> work, long epochMs) {
    Impediments known = registry.impediments.current();
    Map<String, Double> slow = leases.slowHosts().rates();
    Map<HallPair, Double> roundTripsS = leases.accounts().roundTripsS();
    UnaryOperator<Backlog> seeded = seeds.measured();
    UnaryOperator<Backlog> limited =
        DiskFolders.limiting(
            ledger,
            ledger.fleet().withDisks().isEmpty() ? List.of() : registry.diskFolders(),
            epochMs);
    return () ->
        limited.apply(seeded.apply(work.get()).with(known).slowedTo(slow).apart(roundTripsS));
  }
}
