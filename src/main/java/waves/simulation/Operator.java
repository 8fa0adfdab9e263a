package waves.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Standing;
import waves.control.Veto;
import waves.control.leader.LeaderView;
import waves.control.proto.Command;
import waves.control.proto.Rebalance;
import waves.control.proto.Reply;
import waves.control.replica.SchedulerCore;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.Previews;
import waves.scheduler.view.StatusCache;
import waves.scheduler.view.StatusReader;
import waves.scheduler.view.StatusSnapshot;
import waves.site.BadInput;
import waves.site.Site;

/**
 * The client. It asks every scheduler, again and again until one answers, and records every answer.
 * So a deposed leader gets its chance to be wrong.
 */
final class Operator {
  private static final double ROUND_S = 0.4;
  static final double PATIENCE_S = 20;

  /** Racks are read at most this often for each read of every VM, as they cost about as much. */
  private static final int RACK_READS_A_HALL = 100;

  /** The site with the groups that the cluster has been given. */
  Site files;

  private final Scene scene;
  private final Network network;
  private final Log log;
  private final SimulatedProcess node;
  private final Map<String, StatusCache> statusCaches = new HashMap<>();
  private final Set<String> notInForce = new HashSet<>();
  private int commands;
  private boolean drains;
  private int vmsReadSinceRacks;
  private double racksAskedAtS;
  private double racksReadOfS;

  Operator(Halls halls, Log log) {
    this.log = log;
    scene = halls.scene;
    network = halls.network;
    files = scene.world.site();
    node =
        new SimulatedProcess(
            "operator", scene.world.hallOfScheduler(0), scene, new SimulatedProcess.Program() {});
  }

  /** Gives a command, and hands on its reply, or null if none came in time. */
  void ask(Command.Builder body, Consumer<@Nullable Reply> then) {
    ask(body, PATIENCE_S, then);
  }

  /**
   * Has a leader choose a rebalance's moves, as the API does, and then gives the command if there
   * are any.
   */
  void rebalance(Rebalance asked, double patienceS, Consumer<@Nullable Reply> then) {
    var answered = new AtomicBoolean();
    scene.agenda.after(
        patienceS,
        () -> {
          if (!answered.getAndSet(true)) {
            then.accept(null);
          }
        });
    persist(
        answered::get,
        (replica, core) ->
            core.read(
                view -> {
                  if (view.isEmpty() || answered.getAndSet(true)) {
                    return;
                  }
                  Command.Builder command = Command.newBuilder().setRebalance(asked);
                  try {
                    command.setRebalance(
                        Previews.withMoves(
                            asked,
                            Previews.of(view.get(), command.build(), replica.epochMs()).get()));
                  } catch (BadInput refused) {
                    then.accept(
                        Reply.newBuilder()
                            .setResult(Reply.Result.REFUSED)
                            .setMessage(String.valueOf(refused.getMessage()))
                            .build());
                    return;
                  }
                  if (command.getRebalance().getMovesCount() == 0) {
                    then.accept(Reply.newBuilder().setResult(Reply.Result.ACCEPTED).build());
                  } else {
                    scene.agenda.after(0, () -> ask(command, patienceS, then));
                  }
                },
                replica.node.nowS()));
  }

  /** The same, and returns its id. */
  String ask(Command.Builder body, double patienceS, Consumer<@Nullable Reply> then) {
    Command command = body.setId("command-" + ++commands).setUser(node.name).build();
    double sentS = scene.nowS();
    Site asKnown = files;
    drains |= command.hasDrain();
    var once =
        new Consumer<@Nullable Reply>() {
          boolean done;
          boolean givenUp;

          @Override
          public void accept(@Nullable Reply reply) {
            if (!done) {
              done = true;
              givenUp = reply == null;
              record(reply);
              then.accept(reply);
            }
          }

          void record(@Nullable Reply reply) {
            for (Asks.Ask ask : Asks.of(command, () -> asKnown)) {
              scene.record(ask.at(sentS, scene.nowS(), outcome(reply), Scene.EPOCH_MS / 1e3));
            }
          }
        };
    scene.agenda.after(patienceS, () -> once.accept(null));
    persist(
        () -> once.done,
        (replica, core) ->
            core.command(
                command,
                Veto.NONE,
                reply -> {
                  if (once.givenUp && reply.getResult() == Reply.Result.ACCEPTED) {
                    // Its client has given up, but the audit must know that it has taken effect.
                    once.givenUp = false;
                    once.record(reply);
                  } else if (reply.getResult() == Reply.Result.NOT_IN_FORCE) {
                    notInForce.add(command.getId());
                  } else if (reply.getResult() != Reply.Result.NOT_LEADER
                      && reply.getResult() != Reply.Result.BUSY) {
                    carry(replica.node, node, () -> once.accept(reply));
                  }
                },
                replica.node.nowS()));
    return command.getId();
  }

  /** Whether a leader has said that this command is logged, and waits for a silent host. */
  boolean heardNotInForce(String id) {
    return notInForce.contains(id);
  }

  /** Reads the status of these VMs, and hands on the first answer. */
  void read(Collection<String> vms, Consumer<List<Event.StatusRead>> then) {
    double sentS = scene.nowS();
    List<List<Event.StatusRead>> answers = new ArrayList<>();
    persist(
        () -> !answers.isEmpty() || scene.nowS() > sentS + PATIENCE_S,
        (replica, core) ->
            core.read(
                (Optional<LeaderView> view) -> {
                  if (view.isPresent() && view.get().dispatcher() != null) {
                    List<Event.StatusRead> reads = status(reader(replica, view.get()), vms, sentS);
                    carry(
                        replica.node,
                        node,
                        () -> {
                          answers.add(reads);
                          if (answers.size() == 1) {
                            then.accept(reads);
                          }
                        });
                    reads.forEach(scene::record);
                    readRacks(replica, core, vms.size());
                  }
                },
                replica.node.nowS()));
  }

  /** What a scheduler's API would answer from, by the same code. */
  StatusReader reader(SimulatedScheduler replica, LeaderView view) {
    return statusCaches
        .computeIfAbsent(replica.node.name, StatusCache::new)
        .reader(view, replica.epochMs());
  }

  /** Reads the racks and the drains once, from whoever answers. */
  void readDrains() {
    callEach((replica, core) -> readRacks(replica, core));
  }

  /** Whether the latest read of the racks has no answer yet. */
  boolean awaitsRacks() {
    return racksReadOfS < racksAskedAtS;
  }

  private void readRacks(SimulatedScheduler replica, SchedulerCore core, int vmsRead) {
    vmsReadSinceRacks += vmsRead;
    if (vmsReadSinceRacks >= scene.world.site().vms().size() / RACK_READS_A_HALL) {
      readRacks(replica, core);
    }
  }

  private void readRacks(SimulatedScheduler replica, SchedulerCore core) {
    vmsReadSinceRacks = 0;
    double sentS = scene.nowS();
    racksAskedAtS = sentS;
    core.readRacks(
        answer ->
            answer.ifPresent(view -> {
              racksReadOfS = Math.max(racksReadOfS, sentS);
              StatusSnapshot snapshot = reader(replica, view).snapshot();
              if (drains) {
                scene.record(Asks.read(sentS, scene.nowS(), snapshot.drains()));
              }
              Status status = snapshot.status();
              scene.record(
                  new Event.RacksRead(
                      sentS,
                      scene.nowS(),
                      status.fromHall(),
                      status.racks().safe(),
                      status.racks().safeOnWord()));
            }),
        replica.node.nowS());
  }

  /** Reads each VM with the code that answers the API, so that the audit judges what users see. */
  private List<Event.StatusRead> status(StatusReader reader, Collection<String> vms, double sentS) {
    List<Event.StatusRead> reads = new ArrayList<>();
    for (String vm : vms) {
      try {
        VmStatus status = reader.vm(vm);
        String reason =
            status.fix() == null ? status.reason() : status.reason() + " Run: " + status.fix();
        reads.add(
            new Event.StatusRead(sentS, scene.nowS(), vm, status.host(), standing(status), reason));
      } catch (NoSuchElementException unknown) {
        reads.add(
            new Event.StatusRead(sentS, scene.nowS(), vm, "", Standing.UNREQUESTED, "not known"));
      }
    }
    return reads;
  }

  /** The audit counts a VM at rest as moved if it is in a hall that the site evacuates to. */
  private Standing standing(VmStatus vm) {
    return switch (vm.state()) {
      case WAITING -> Standing.WAITING;
      case BLOCKED -> Standing.BLOCKED;
      case MOVING, STOPPED, IN_DOUBT -> Standing.MOVING;
      case STAYING, EXCLUDED, CANCELLED, MOVED, GONE, UNKNOWN ->
          scene.world.site().evacuation().targets().contains(vm.hall())
              ? Standing.MOVED
              : Standing.UNREQUESTED;
    };
  }

  private void persist(BooleanSupplier done, BiConsumer<SimulatedScheduler, SchedulerCore> call) {
    if (!done.getAsBoolean()) {
      callEach(call);
      scene.agenda.after(ROUND_S, () -> persist(done, call));
    }
  }

  private void callEach(BiConsumer<SimulatedScheduler, SchedulerCore> call) {
    for (SimulatedScheduler replica : log.replicas) {
      carry(
          node,
          replica.node,
          () -> {
            SchedulerCore core = replica.core();
            if (core != null) {
              call.accept(replica, core);
            }
          });
    }
  }

  private void carry(SimulatedProcess from, SimulatedProcess to, Runnable delivery) {
    if (network.passes(from, to)) {
      network.toss(delayS -> to.after(delayS, delivery));
    }
  }

  private static Outcome outcome(@Nullable Reply reply) {
    if (reply == null) {
      return Outcome.UNANSWERED;
    }
    return reply.getResult() == Reply.Result.ACCEPTED ? Outcome.ACKNOWLEDGED : Outcome.REFUSED;
  }
}
