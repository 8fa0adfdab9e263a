package waves.scheduler;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import waves.control.LoopClock;
import waves.control.ledger.LedgerReplica;
import waves.control.proto.Snapshot;
import waves.control.replica.SchedulerCore;
import waves.control.replica.SiteSize;
import waves.net.ClusterFile;
import waves.net.ProcessClock;
import waves.net.Revocations;
import waves.scheduler.logging.EventLog;
import waves.scheduler.raft.LogListener;

/** Brings the log's entries, snapshots and changes of leadership to the core, on the loop. */
final class LogFeed implements LogListener, LoopClock {
  /** A replay waits for the loop after this much, so that parsed entries do not pile up. */
  private static final int MOST_POSTED_BYTES = 2 << 20;

  private final DecisionLoop loop;
  private final SchedulerCore core;
  private final ProcessClock clock;
  private final ClockWitness witness;
  private final Intakes intakes;
  private final EntryLog entries;
  private final AgentLines agents;
  private final Opening opening;
  private final DefinitionStore definitions;
  private final LocalEvents events;
  private final Consumer<Throwable> failed;
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();
  private long postedBytes;
  private long leadingTerm;
  private double electedAtS;

  /** That of the entry which the loop is applying. */
  private double committedAtS;

  private volatile boolean leading;
  private volatile SiteSize siteSize = SiteSize.NONE;
  private final AtomicReference<Revocations> revocations = new AtomicReference<>(Revocations.NONE);

  LogFeed(
      DecisionLoop loop,
      SchedulerCore core,
      ProcessClock clock,
      ClockWitness witness,
      Intakes intakes,
      EntryLog entries,
      AgentLines agents,
      Opening opening,
      DefinitionStore definitions,
      Consumer<Throwable> failed) {
    this.loop = loop;
    this.core = core;
    this.clock = clock;
    this.witness = witness;
    this.intakes = intakes;
    this.entries = entries;
    this.agents = agents;
    this.definitions = definitions;
    this.opening = opening;
    events = new LocalEvents(loop, core, clock);
    this.failed = failed;
  }

  /** The log may call back before its caller has it in hand, which a leader has to wait for. */
  void logIsInHand() {
    started.complete(true);
  }

  LocalEvents events() {
    return events;
  }

  boolean leads() {
    return leading;
  }

  @Override
  public double presentS(double eventS) {
    return clock.nowS();
  }

  @Override
  public List<Double> readingsBetween(double fromS, double untilS) {
    return witness.readingsBetween(fromS, untilS);
  }

  @Override
  public double committedAtS(double eventS) {
    return committedAtS;
  }

  @Override
  public Revocations revocations() {
    return requireNonNull(revocations.get());
  }

  @Override
  public void revoked(Revocations committed) {
    if (learn(committed)) {
      loop.post(() -> agents.shutOut(revocations()));
    }
  }

  private boolean learn(Revocations committed) {
    return !revocations.getAndAccumulate(committed, Revocations::and).equals(revocations());
  }

  private void noteRevocations() {
    learn(new Revocations(core.ledger().settings().getRevokedEpochMsMap()));
    agents.shutOut(revocations());
  }

  @Override
  public void apply(long index, long term, byte[] bytes) {
    try {
      Intakes.Ready ready = intakes.decode(bytes);
      double arrivedAtS = clock.nowS();
      loop.post(() -> {
        committedAtS = arrivedAtS;
        agents.speakUp();
        if (leading && !LedgerReplica.isToHold(ready.entry())) {
          entries.record(ready.entry(), core.ledger());
        }
        core.applied(term, ready.entry(), ready.intake(), clock.nowS());
        publish();
        if (ready.entry().getCommand().hasRevoke()) {
          noteRevocations();
        }
      });
      postedBytes += bytes.length;
      if (postedBytes > MOST_POSTED_BYTES) {
        postedBytes = 0;
        loop.call(() -> true);
      }
    } catch (IOException e) {
      loop.close();
      failed.accept(new IOException("log entry " + index + " cannot be read", e));
    }
  }

  @Override
  public void becameLeader(long term) {
    started.join();
    EventLog.info("leading", "term", term);
    loop.post(() -> {
      agents.speakUp();
      leading = true;
      leadingTerm = term;
      electedAtS = clock.nowS();
      core.becameLeader(term, clock.nowS());
    });
  }

  @Override
  public void windDown(long term, Runnable ready) {
    loop.post(() -> {
      // A guest that an earlier leader stopped is decided first.
      if (leadingTerm == term && clock.nowS() - electedAtS >= Opening.QUIET_S) {
        core.windDown(ready, clock.nowS());
      }
    });
  }

  @Override
  public void ledOn(long term) {
    EventLog.info("leading_on", "term", term);
    loop.post(core::carryOn);
  }

  @Override
  public void lostLeadership(long term) {
    EventLog.info("deposed", "term", term);
    loop.post(() -> {
      leading = false;
      core.lostLeadership();
    });
  }

  @Override
  public Snapshot snapshot() {
    var begun = loop.call(core::beginSnapshot);
    return out -> begun.get().writeTo(out);
  }

  @Override
  public void restore(InputStream in) throws IOException {
    var snapshot = waves.control.proto.Snapshot.parseFrom(in);
    loop.post(() -> {
      core.restore(snapshot);
      publish();
      noteRevocations();
    });
  }

  @Override
  public void caughtUp() {
    loop.post(opening::serves);
  }

  @Override
  public void membersAre(List<ClusterFile.Scheduler> members) {
    loop.post(() -> agents.announce(members));
  }

  @Override
  public void peerHasDefinitions(ByteString file) throws IOException, InterruptedException {
    definitions.heardFromPeer(file);
  }

  @Override
  public boolean hasFreshDefinitions(String fileName) {
    return definitions.isFresh(fileName);
  }

  @Override
  public int agentsHeard() {
    return agents.heard();
  }

  @Override
  public void foundersAre(List<Long> founders) {
    loop.post(() -> agents.announceFounders(founders));
  }

  @Override
  public void failed(Throwable cause) {
    failed.accept(cause);
  }

  /** For any thread. */
  SiteSize siteSize() {
    return siteSize;
  }

  /** Tells other threads that the ledger has changed. */
  private void publish() {
    events.publish();
    siteSize = core.siteSize();
  }
}
