package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.control.ledger.rows.CancelledDrains;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.OwnMove;
import waves.control.ledger.rows.RankedRequest;
import waves.control.ledger.rows.VmState;
import waves.control.proto.EventRecord;
import waves.control.proto.MoveVms;
import waves.control.proto.Rebalance;
import waves.control.proto.Relocation;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Target;

/**
 * Applies {@code move --to} and {@code rebalance}. Each opens a request with a name, whose members
 * have targets. A target only narrows the hosts that a VM's own rules allow.
 */
record TargetedMoves(Ledger ledger, Fleet fleet, long epochMs) {
  TargetedMoves(Ledger ledger, long epochMs) {
    this(ledger, ledger.fleet(), epochMs);
  }

  Reply.Builder move(MoveVms asked) throws Refusal {
    List<VmState> named = new MoveCommands(ledger, fleet, epochMs).lookUp(asked.getVmsList());
    Target target = MoveTargets.named(asked.getTo(), fleet.site().hosts());
    Map<String, Target> targets = new LinkedHashMap<>();
    List<VmState> replaced = new ArrayList<>(named);
    for (VmState vm : named) {
      requireFree(vm, target);
      if (!target.contains(vm.host())) {
        targets.put(vm.name(), target);
      } else if (fleet.hostDrains().out().contains(vm.host().name())) {
        // The drain will not let it stay, and would choose its next host without the target.
        targets.put(vm.name(), target.host().isEmpty() ? target.without(vm.host()) : target);
      }
    }
    for (VmState mate :
        fleet.withMates(
            named.stream().filter(vm -> !vm.host().hall().equals(target.hall())).toList())) {
      // A member that was sent to another host of that hall keeps its own target.
      Target own = mate.move().target();
      if (!mate.host().hall().equals(target.hall())) {
        targets.putIfAbsent(
            mate.name(), own.hall().equals(target.hall()) ? own : Target.hall(target.hall()));
      } else if (!mate.move().hall().equals(target.hall())) {
        replaced.add(mate);
      }
    }
    new MoveTargets(ledger).requireRoom(targets);
    var drains = new DrainCommands(ledger, epochMs);
    drains.requireRoomForOneMore();
    replaced.forEach(vm -> new MovesBack(ledger).end(fleet.get(vm.name())));
    if (targets.isEmpty()) {
      return Reply.newBuilder()
          .setMessage(
              "%s at the target already (%s), so nothing moves"
                  .formatted(
                      named.size() == 1
                          ? "VM \"%s\" is".formatted(named.getFirst().name())
                          : "those VMs are",
                      target.words()));
    }
    fleet.get(targets.keySet()).forEach(vm -> new MovesBack(ledger).end(fleet.get(vm.name())));
    String name =
        "move-" + named.getFirst().name() + (named.size() > 1 ? "+" + (named.size() - 1) : "");
    while (fleet.hostDrains().find(name) instanceof Request other
        && (other.hasSubject() || drains.isAtWork(other))) {
      name += "-" + (fleet.requests().lastId() + 1);
    }
    int highest = fleet.hostDrains().open().stream().mapToInt(Request::getPriority).max().orElse(0);
    long id =
        open(
            Request.newBuilder()
                .setKind(Request.Kind.MOVE_TO)
                .setName(name)
                .addToHalls(target.hall())
                .setPriority(asked.getFirst() ? IntMath.saturatedAdd(highest, 1) : 0),
            targets);
    return Reply.newBuilder()
        .setRequest(id)
        .setVms(targets.size())
        .setMessage(
            "the move to %s is listed as \"%s\"; follow it with `waves drains`"
                .formatted(target.words(), name));
  }

  /** Refuses a VM that cannot move now, or that an open request would take away again. */
  private void requireFree(VmState vm, Target target) throws Refusal {
    String name = vm.name();
    List<VmState> group = fleet.withMates(List.of(vm));
    String subject =
        "VM \"%s\"".formatted(name)
            + (group.size() > 1 ? ", with its group \"%s\",".formatted(vm.group()) : "");
    String why = Shell.command("waves why", name);
    String cancel = Shell.command("waves cancel", name);
    if (!vm.present()) {
      throw new Refusal("VM \"%s\" is not seen on any host; see `%s`".formatted(name, why));
    } else if (vm.excluded()) {
      throw new Refusal(
          "%s is excluded from all moves; run `%s` first"
              .formatted(subject, Shell.command("waves exclude --undo", name)));
    } else if (vm.vm().coldMoveReason() instanceof String reason && !target.contains(vm.host())) {
      throw new Refusal(
          "VM \"%s\" cannot move while it runs: %s; shut it down, and repeat the command"
              .formatted(name, reason));
    } else if (fleet.isCrossing(vm.group())
        || group.stream().anyMatch(one -> ledger.attempts().mayRevert(one.name()))) {
      throw new Refusal(
          "%s is switching over to another host; repeat the command once `%s` shows that it has moved"
              .formatted(subject, why));
    } else if (group.stream()
        .anyMatch(one ->
            one.present()
                && one.pending()
                && one.first(RankedRequest.Kind.EVACUATION) instanceof RankedRequest night
                && !night.halls().contains(target.hall()))) {
      throw new Refusal(
          "%s has been asked to move to another hall than \"%s\"; call that off with `%s` first"
              .formatted(subject, target.hall(), cancel));
    } else if (vm.host().hall().equals(target.hall())
        && group.size() > 1
        && MovesBack.sharedBy(group) instanceof OwnMove shared) {
      throw new Refusal(
          "%s has been asked to move to hall \"%s\"; call that off with `%s` first"
              .formatted(subject, shared.hall(), cancel));
    }
    for (NamedRequests.Claim claim : fleet.groups().of(vm.group()).claims()) {
      if (group.size() > 1
          && claim.active()
          && claim.crosses()
          && !claim.halls().contains(target.hall())) {
        throw new Refusal(
            "%s is being taken to another hall by drain \"%s\"; call that off with `%s` first"
                .formatted(subject, fleet.hostDrains().get(claim.drain()).getName(), cancel));
      }
    }
  }

  /** New files can put a VM's own host in its target, which meets its request. */
  void followFiles() {
    for (VmState vm : fleet.get(fleet.index().undoing)) {
      if (vm.move().isTargeted() && !vm.move().isToLeave(vm.host())) {
        new MovesBack(ledger).follow(vm.name());
      }
    }
  }

  /** Refuses a {@code move --back} of VMs that are still on their way to a target. */
  void requireNone(List<VmState> named) throws Refusal {
    for (VmState vm : fleet.withMates(named)) {
      if (vm.move().isTargeted()) {
        throw new Refusal(
            "VM \"%s\" has yet to move to %s; call that off with `%s` first"
                .formatted(
                    vm.name(),
                    vm.move().target().words(),
                    Shell.command("waves cancel", vm.name())));
      }
    }
  }

  /**
   * Takes those of the moves that still make sense, since they were chosen from an earlier state.
   */
  Reply.Builder rebalance(Rebalance asked) throws Refusal {
    requirePossible(asked);
    List<Relocation> first = firstStage(asked.getMovesList());
    Map<String, Target> targets = stillSound(first);
    int stale = first.size() - targets.size();
    List<Relocation> later = targets.isEmpty() ? List.of() : laterStages(asked.getMovesList());
    Reply.Builder reply =
        Reply.newBuilder()
            .setVms(
                Sets.union(targets.keySet(), later.stream().map(Relocation::getVm).collect(toSet()))
                    .size());
    if (!targets.isEmpty()) {
      reply.setRequest(
          open(
              Request.newBuilder()
                  .setKind(Request.Kind.REBALANCE)
                  .setName(Goal.REBALANCE)
                  .addAllLaterMoves(later),
              targets));
      reply.setMessage("the moves are listed as \"rebalance\"; follow them with `waves drains`");
    } else if (stale == 0) {
      reply.setMessage("no move would even out the load any further, so nothing moves");
    }
    Commands.addNote(
        reply,
        stale == 0
            ? ""
            : "%,d of the chosen moves were dropped, since their VMs or hosts had just changed; run `waves rebalance` again afterwards"
                .formatted(stale));
    return reply;
  }

  /**
   * Begins the next stage of a rebalance whose running VMs have all landed, and says whether it
   * did. It must do so in the entry that ends the last stage, or the request would end there.
   */
  boolean beginNextStage() {
    if (!(fleet.hostDrains().find(Goal.REBALANCE) instanceof Request request)
        || request.getLaterMovesCount() == 0
        || fleet.index().undoing.stream()
            .map(fleet::get)
            .anyMatch(
                vm -> vm.move().request() == request.getId() && vm.present() && !vm.excluded())) {
      return false;
    }
    List<Relocation> stage =
        firstStage(request.getLaterMovesList()).stream()
            .filter(move ->
                fleet.find(move.getVm()) instanceof VmState vm
                    && !CancelledDrains.has(vm.request(), request.getId()))
            .toList();
    Map<String, Target> targets = stillSound(stage);
    Request.Builder next =
        request.toBuilder()
            .clearLaterMoves()
            .addAllLaterMoves(
                targets.isEmpty() ? List.of() : laterStages(request.getLaterMovesList()));
    enrol(request, targets);
    new DrainCommands(ledger, epochMs).put(next, "");
    return true;
  }

  private static List<Relocation> firstStage(List<Relocation> moves) {
    int first = moves.stream().mapToInt(Relocation::getStage).min().orElse(0);
    return moves.stream().filter(move -> move.getStage() == first).toList();
  }

  private static List<Relocation> laterStages(List<Relocation> moves) {
    int first = moves.stream().mapToInt(Relocation::getStage).min().orElse(0);
    return moves.stream().filter(move -> move.getStage() != first).toList();
  }

  /** By VM, the targets of those of these moves that nothing has overtaken. */
  private Map<String, Target> stillSound(List<Relocation> moves) {
    Map<String, Target> targets = new LinkedHashMap<>();
    for (Relocation move : moves) {
      if (fleet.find(move.getVm()) instanceof VmState vm
          && isAtRest(vm)
          && vm.host().name().equals(move.getFromHost())
          && fleet.findHost(move.getToHost()) instanceof Host to
          && to.hall().equals(vm.host().hall())
          && !to.equals(vm.host())
          && ledger.controls().takesVms(to.name())
          && !fleet.scopes().closes(to)) {
        targets.put(vm.name(), Target.of(to));
      }
    }
    return targets;
  }

  void requirePossible(Rebalance asked) throws Refusal {
    var drains = new DrainCommands(ledger, epochMs);
    if (!asked.getHall().isEmpty() && fleet.files().hostsOf(asked.getHall()).isEmpty()) {
      throw new Refusal(
          "the inventory has no hall named \"%s\"; `waves hosts` lists them"
              .formatted(asked.getHall()));
    } else if (fleet.hostDrains().find(Goal.REBALANCE) instanceof Request open
        && drains.isAtWork(open)) {
      throw new Refusal(
          "a rebalance is under way; follow it with `waves drains`, or call it off with `waves"
              + " drain --end rebalance`");
    }
    drains.requireRoomForOneMore();
  }

  /** Whether the VM runs, and no command has it move or stay. */
  static boolean isAtRest(VmState vm) {
    return vm.present()
        && !vm.shutOff()
        && !vm.excluded()
        && !vm.hasMove()
        && !vm.hasOpenRequest()
        && vm.goal() == null;
  }

  /** Returns the request's id. */
  private long open(Request.Builder asked, Map<String, Target> targets) {
    new DrainCommands(ledger, epochMs).freeName(asked.getName());
    asked.getClockBuilder().setAskedEpochMs(epochMs).setWindowsFromEpochMs(epochMs);
    Request request = asked.setId(fleet.requests().lastId() + 1).build();
    fleet.hostDrains().put(request);
    fleet.hostDrains().forgetOldest();
    enrol(request, targets);
    new EventEntries(ledger, epochMs)
        .ofDrain(EventRecord.Kind.DRAIN, request.getName(), "", "asked for");
    return request.getId();
  }

  /** Makes these VMs, which have no move of their own, members of the request. */
  void enrol(Request request, Map<String, Target> targets) {
    targets.forEach((name, target) -> {
      var move =
          new OwnMove(
              request.getId(),
              target.hall(),
              target.host(),
              fleet.get(name).host().name(),
              request.getClock().getWindowsFromEpochMs(),
              target);
      fleet.request(name, row -> row.setMove(move.asMemberOf(request.getId())));
    });
    targets.keySet().forEach(name -> new MovesBack(ledger).turnGroup(fleet.get(name)));
  }
}
