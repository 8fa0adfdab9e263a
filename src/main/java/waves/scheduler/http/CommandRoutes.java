package waves.scheduler.http;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import waves.control.Veto;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Reply;
import waves.net.Identity;
import waves.planner.assessment.Fit;
import waves.planner.assessment.Unknown;
import waves.planner.preview.Preview;
import waves.planner.work.Goal;
import waves.report.Notice;
import waves.scheduler.api.Ack;
import waves.scheduler.api.Cpus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.LedgerCopy;
import waves.scheduler.api.Paths;
import waves.scheduler.api.RollCall;
import waves.scheduler.api.WhatIf;
import waves.scheduler.view.Previews;
import waves.scheduler.view.StatusSnapshot;
import waves.site.BadInput;

/** Takes an operator's commands. Only the log answers one, so a repeat gets the same answer. */
final class CommandRoutes {
  /** An inventory is taken in at least this fast. */
  private static final int VMS_A_MILLISECOND = 10;

  /** A command that has its room, and has yet to be parsed. */
  private record Taken(
      String client, ByteString protobuf, CommandSize.Measured size, Share memory) {}

  private record Submitted(String id, CompletableFuture<Reply> answer, Duration patience) {}

  private final Quota plans = new Quota(1, "check that a hall fits");
  private final Quota previews = new Quota(2, "dry runs and rebalances");
  private final Backend backend;
  private final Leading leader;
  private final Bodies bodies;

  CommandRoutes(Backend backend, Leading leader, Bodies bodies) {
    this.backend = backend;
    this.leader = leader;
    this.bodies = bodies;
  }

  Ack command(Context context) {
    return withCommand(
        context,
        UnaryOperator.identity(),
        taken -> {
          Ack ack = awaitAnswer(submit(taken, ApiGate.caller(context)));
          context.status(ack.accepted() ? HttpStatus.OK : HttpStatus.CONFLICT);
          return ack;
        });
  }

  Preview preview(Context context) {
    return withCommand(
        context,
        size -> size.withWork(Footprint.LEDGER_OR_PLAN),
        taken -> preview(taken.client, CommandReader.readToPreview(taken.protobuf)));
  }

  private Preview preview(String client, Command command) {
    try (Share _ = previews.take(client, 1)) {
      return leader.preview(command).get();
    }
  }

  private <T> T withCommand(
      Context context, UnaryOperator<CommandSize.Measured> needs, Function<Taken, T> serve) {
    boolean json = !Bodies.isProtobuf(context);
    if (json) {
      Bodies.requireJson(context);
    }
    if (!leader.leads()) {
      Bodies.skip(context);
      throw new HttpRefusal.NotLeader();
    }
    String client = ApiGate.client(context);
    try (Share _ = bodies.admit(context)) {
      byte[] protobuf = json ? toProtobuf(client, Bodies.read(context)) : Bodies.read(context);
      CommandSize.Measured size = needs.apply(CommandSize.ofProtobuf(protobuf));
      long workBytes = size.workBytes(backend.siteSize());
      try (Share memory = bodies.admitCommand(client, size.heapBytes(), workBytes)) {
        return serve.apply(
            new Taken(client, UnsafeByteOperations.unsafeWrap(protobuf), size, memory));
      }
    }
  }

  private byte[] toProtobuf(String client, byte[] json) {
    try (Share _ = bodies.admitJson(client, CommandSize.ofJson(json))) {
      return JsonCommand.toProtobuf(json);
    }
  }

  /** A method of its own, so that the decoded inventory is garbage while the log is awaited. */
  private Submitted submit(Taken taken, ApiGate.Caller caller) {
    CommandReader.Checked checked = CommandReader.read(taken.protobuf, caller);
    Command command = checked.command();
    InventoryIntake intake = checked.intake();
    Veto veto = Veto.NONE;
    Command.Builder logged = command.toBuilder();
    if (command.hasResolveHostOff() && !command.getAnyway()) {
      String host = command.getResolveHostOff();
      veto = new SignsOfLife().againstOff(host, leader.snapshot().addresses(host));
    } else if (command.hasEvacuate()) {
      veto = command.getEvacuate().getAnyway() ? Veto.NONE : misfit(taken, command);
      logged.getEvacuateBuilder().clearAnyway();
      if (!veto.equals(Veto.NONE)) {
        logged.getEvacuateBuilder().clearInventory();
        intake = null;
      }
    } else if (command.hasRebalance()) {
      try {
        logged.setRebalance(
            Previews.withMoves(command.getRebalance(), preview(taken.client, command)));
      } catch (BadInput refused) {
        veto = new Veto(String.valueOf(refused.getMessage()), false);
      }
    } else if (command.hasRevoke()) {
      veto = revokesMember(command.getRevoke());
    }
    var answer = backend.command(logged.build(), intake, veto);
    taken.memory.holdFor(answer);
    int vms = intake == null ? 0 : intake.site().vms().size();
    return new Submitted(
        command.getId(), answer, HttpWaits.COMMIT.plusMillis(vms / VMS_A_MILLISECOND));
  }

  private static Ack awaitAnswer(Submitted command) {
    Reply reply = HttpWaits.await(command.answer, command.patience);
    if (reply.getResult() == Reply.Result.NOT_LEADER) {
      throw new HttpRefusal.NotLeader();
    } else if (reply.getResult() == Reply.Result.BUSY) {
      throw new HttpRefusal(HttpStatus.TOO_MANY_REQUESTS, reply.getMessage());
    }
    return Ack.of(command.id, reply);
  }

  /** To shut out a member could cost the majority, and with it every way to mend that. */
  private Veto revokesMember(String identity) {
    return backend.log().health().members().stream()
            .anyMatch(id -> Identity.scheduler(id).toString().equals(identity))
        ? new Veto(
            identity + " is a member; stop it, and swap it with `waves replicas --replace` first",
            false)
        : Veto.NONE;
  }

  Paths paths(Context context) {
    Bodies.requireJson(context);
    return leader.paths();
  }

  Cpus cpus(Context context) {
    Bodies.requireJson(context);
    return leader.cpus();
  }

  /** Why the evacuation would not fit. None if it would, or the log has the answer. */
  private Veto misfit(Taken taken, Command command) {
    try (Share _ = plans.take(taken.client, 1)) {
      Evacuate asked = command.getEvacuate();
      StatusSnapshot snapshot = asked.getBack() ? leader.snapshotOfRacks() : leader.snapshot();
      if (snapshot.actions().stream().anyMatch(one -> one.id().equals(command.getId()))) {
        return Veto.NONE;
      }
      bodies.requireHeapToCheck(backend.siteSize(), taken.size);
      LedgerCopy copy = RollCall.await(leader::ledger);
      WhatIf.Result night =
          new WhatIf(copy, leader.measurements(), copy.sampled() ? leader.traffic() : null, 0)
              .evacuate(asked);
      if (!night.addsVms()) {
        return Veto.NONE;
      }
      List<String> silent = asked.getBack() ? silentHomes(snapshot, night) : List.of();
      if (!silent.isEmpty()) {
        return new Veto(
            "original hosts do not answer: %s. Power them on, cordon them, or add --anyway (in the API, \"anyway\" and a new id), which sends their VMs elsewhere while they are silent"
                .formatted(Notice.names(silent)),
            true);
      }
      Fit plan = night.fit();
      return switch (plan.answer()) {
        case FITS -> Veto.NONE;
        case NOT_KNOWN -> new Veto(unknownWords(plan), true);
        case DOES_NOT_FIT -> new Veto(words(plan), true);
      };
    } catch (BadInput refused) {
      return new Veto(String.valueOf(refused.getMessage()), false);
    }
  }

  /**
   * Racks that were called safe may be without power, and their VMs would then go to other hosts.
   */
  private static List<String> silentHomes(StatusSnapshot snapshot, WhatIf.Result wayBack) {
    Set<String> homes = wayBack.goals().values().stream().map(Goal::home).collect(toSet());
    return snapshot.hosts().stream()
        .filter(host -> (!host.connected() || host.overdue()) && !host.cordoned() && !host.off())
        .map(HostStatus::host)
        .filter(homes::contains)
        .toList();
  }

  private static String unknownWords(Fit plan) {
    return "%s: %s. To start all the same, add --anyway (in the API, \"anyway\" and a new id)"
        .formatted(
            Ack.NOT_KNOWN,
            plan.unknowns().stream().map(Unknown::reason).collect(joining("; and ")));
  }

  private static String words(Fit plan) {
    return "the hall does not fit. It is bound by %s. To make it fit: %s. To move all that can move, add --anyway (in the API, \"anyway\" and a new id)"
        .formatted(String.join("; ", plan.binds()), String.join("; ", plan.remedies()));
  }
}
