package waves.scheduler.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.Veto;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.proto.Command;
import waves.control.proto.HostKey;
import waves.control.proto.PastEvacuation;
import waves.control.proto.Reply;
import waves.control.replica.SiteSize;
import waves.net.AgentAuthority;
import waves.net.Revocations;
import waves.planner.preview.Preview;
import waves.scheduler.api.Cpus;
import waves.scheduler.api.Cursor;
import waves.scheduler.api.FleetFilter;
import waves.scheduler.api.FoundHosts;
import waves.scheduler.api.LedgerCopy;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Paths;
import waves.scheduler.api.Replica;
import waves.scheduler.api.SampledFlows;
import waves.scheduler.api.VmDefinition;
import waves.scheduler.api.VmStatus;
import waves.scheduler.raft.ReplicatedLog;
import waves.scheduler.view.FleetLists;
import waves.scheduler.view.StatusSnapshot;

/**
 * The scheduler behind the API. A read sees everything that was committed before it was asked for,
 * or is empty because this scheduler does not lead.
 */
public interface Backend {
  /** A command is committed, but bytes may still land above a budget that it sets. */
  final class NotInForce extends RuntimeException {
    public NotInForce(String why) {
      super(why, null, false, false);
    }
  }

  /**
   * Completes once the command is committed and its budgets are in force, or this scheduler is
   * known not to lead. Fails with {@link NotInForce} after waiting a moment for those budgets.
   */
  CompletableFuture<Reply> command(Command command, @Nullable InventoryIntake intake, Veto veto);

  /**
   * By each host's last listing, so not for an answer that calls a rack safe or gives the verdict.
   */
  CompletableFuture<Optional<StatusSnapshot>> snapshot();

  /** It waits for the hosts of empty racks to list their guests. */
  CompletableFuture<Optional<StatusSnapshot>> snapshotOfRacks();

  /** It also waits for the other hosts to list what their guests have open. */
  CompletableFuture<Optional<StatusSnapshot>> snapshotOfRacksAndDisks();

  /** The hosts and the VMs, to be narrowed and listed on the caller's thread. */
  CompletableFuture<Optional<Function<FleetFilter, FleetLists>>> fleet();

  /** The evacuations that are over, oldest first. */
  CompletableFuture<Optional<List<PastEvacuation>>> past();

  /** Fails with {@link java.util.NoSuchElementException} for a VM that the cluster lacks. */
  CompletableFuture<Optional<VmStatus>> vm(String name);

  /** The index of the last event. */
  CompletableFuture<Optional<Cursor>> lastEvent();

  EventSource events();

  CompletableFuture<Optional<Measurements>> measurements();

  CompletableFuture<Optional<LedgerCopy>> ledger();

  CompletableFuture<Optional<SampledFlows>> traffic();

  CompletableFuture<Optional<FoundHosts>> found();

  /**
   * What a drain or a rebalance would do, to be worked out on the caller's thread. Fails with
   * {@link waves.site.BadInput} if the command would be refused.
   */
  CompletableFuture<Optional<Supplier<Preview>>> preview(Command command);

  /** Has the agents try the paths between the halls. */
  CompletableFuture<Optional<Paths>> paths();

  /** Asks the destinations about the processors that the guests need. */
  CompletableFuture<Optional<Cpus>> cpus();

  /** A VM's definitions that agents have reported to this scheduler, which need not lead. */
  List<VmDefinition> definitions(String vm) throws IOException;

  /** By this scheduler's own ledger. It does not wait for the loop. */
  SiteSize siteSize();

  /** Whether a plan is being made. */
  boolean isPlanning();

  Replica replica();

  /** As far as this scheduler has applied the log. */
  Revocations revocations();

  /** Logs the key if its host has none, and gives the digest of the one that it then has. */
  CompletableFuture<Optional<ByteString>> offerKey(HostKey key);

  /** Empty if this scheduler was given no key to sign with. */
  Optional<AgentAuthority> agentAuthority();

  ReplicatedLog log();

  /** Completes when the loop has handled what was queued before. */
  CompletableFuture<?> ping();
}
