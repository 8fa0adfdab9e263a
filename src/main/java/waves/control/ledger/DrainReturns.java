package waves.control.ledger;

import java.util.List;
import java.util.Set;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.VmState;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.Journey;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.control.proto.SteerDrain;
import waves.site.Shell;

/**
 * Applies {@code return} to a drain: ends the drain, and opens a request that takes each VM in the
 * drain's record back to the host on which it began.
 */
record DrainReturns(Ledger ledger, Fleet fleet, long epochMs) {
  DrainReturns(Ledger ledger, long epochMs) {
    this(ledger, ledger.fleet(), epochMs);
  }

  /** {@code notEmpty} are the drain's hosts that the leader has not found empty. */
  Reply.Builder ask(SteerDrain change, Set<String> notEmpty) throws Refusal {
    var commands = new DrainCommands(ledger, epochMs);
    Request drain = commands.lookUp(change.getName(), "");
    String name = NamedRequests.returnOf(drain.getName());
    String hall = drain.getSubject().getHall();
    Request earlier = fleet.hostDrains().find(name);
    boolean repeats = earlier != null && earlier.getEndedEpochMs() == 0;
    if (earlier != null && repeats && (earlier.hasSubject() || earlier.getId() < drain.getId())) {
      throw new Refusal(
          "%s is still open; wait for it, or end it with `waves drain --end`".formatted(name));
    }
    long brought = earlier != null && earlier.getId() > drain.getId() ? earlier.getId() : -1;
    List<VmState> away =
        fleet
            .withMates(
                fleet.all().stream()
                    .filter(vm -> tookOut(drain, vm))
                    .filter(vm -> firstHost(vm, brought).isEmpty())
                    .toList())
            .stream()
            .filter(vm -> !vm.host().hall().equals(hall))
            .toList();
    if (repeats) {
      // A repeat queues the VMs again that a cancel has taken out of it.
      List<VmState> cancelled =
          away.stream().filter(vm -> vm.request().getMove().getRequest() != brought).toList();
      requireReturnable(change, drain, cancelled);
      enrol(brought, drain, cancelled);
      cancelled.forEach(vm -> Journeys.begin(fleet, fleet.get(vm.name())));
      return reply(name, away.size(), "was asked for already");
    }
    requireReturnable(change, drain, away);
    if (away.isEmpty() && brought < 0) {
      throw new Refusal(
          "no VM that drain %s took out of %s is still away; `waves move --back VM` undoes a move within a hall"
              .formatted(drain.getName(), hall));
    }
    commands.steer(change, notEmpty);
    if (away.isEmpty()) {
      return reply(name, 0, "has brought them all back already");
    }
    open(name, drain, away);
    return reply(
        name, away.size(), "sends them back to their own hosts; follow it with `waves drains`");
  }

  /** Whether the drain itself took the VM out of its hall. Old records do not say where to. */
  private boolean tookOut(Request drain, VmState vm) {
    String hall = drain.getSubject().getHall();
    return fleet.files().hasHostIn(hall, firstHost(vm, drain.getId()))
        && Journeys.of(vm, drain.getId()) instanceof Journey journey
        && !fleet.files().hasHostIn(hall, journey.getSwitchedTo());
  }

  private void requireReturnable(SteerDrain change, Request drain, List<VmState> away)
      throws Refusal {
    String hall = drain.getSubject().getHall();
    if (!change.getEnd() || hall.isEmpty()) {
      throw new Refusal(
          "%s is no drain of a hall or of racks; send its VMs back with `waves move --back VM`"
              .formatted(drain.getName()));
    } else if (drain.getPutBack() && drain.getEndedEpochMs() == 0) {
      throw new Refusal(
          "drain \"%s\" puts its VMs back by itself once its hosts are given back; run `%s`"
              .formatted(drain.getName(), Shell.option("waves drain --end", drain.getName())));
    } else if (new MovesBack(ledger).isEvacuated(hall)) {
      throw new Refusal(
          "all of %s is being evacuated; run `waves drain --end evacuation` first".formatted(hall));
    }
    for (VmState vm : away) {
      if (fleet.isCrossing(vm.group()) || ledger.attempts().mayRevert(vm.name())) {
        throw new Refusal(
            "%s is still on its way out; repeat this once it and its group have moved"
                .formatted(vm.name()));
      }
    }
  }

  private void open(String name, Request drain, List<VmState> away) {
    String hall = drain.getSubject().getHall();
    long id = fleet.requests().lastId() + 1;
    fleet
        .hostDrains()
        .put(
            Request.newBuilder()
                .setId(id)
                .setKind(Request.Kind.RETURN)
                .setName(name)
                .addToHalls(hall)
                .setClock(
                    Request.Clock.newBuilder()
                        .setAskedEpochMs(epochMs)
                        .setWindowsFromEpochMs(epochMs))
                .build());
    fleet.hostDrains().forgetOldest();
    enrol(id, drain, away);
    ledger.reopenHalls(hall::equals);
    new EventEntries(ledger, epochMs).ofDrain(Kind.DRAIN, name, "", "asked for");
  }

  private void enrol(long request, Request drain, List<VmState> vms) {
    for (VmState vm : vms) {
      new MovesBack(ledger).end(vm);
      var move =
          MovesBack.undo(
              vm,
              drain.getSubject().getHall(),
              firstHost(vm, drain.getId()),
              fleet.requests().get(request).getClock().getWindowsFromEpochMs());
      fleet.request(vm.name(), row -> row.setMove(move.asMemberOf(request)));
    }
  }

  /** Refuses to retry a VM that a cancel has taken out of an open return, as only a repeat can. */
  void requireNotCancelled(VmState vm) throws Refusal {
    for (Request request : fleet.hostDrains().open()) {
      if (request.getKind() == Request.Kind.RETURN
          && vm.drains().isEmpty()
          && Journeys.of(vm, request.getId()) instanceof Journey journey
          && journey.getEnding() == Journey.Ending.GIVEN_UP) {
        throw new Refusal(
            "a cancel took %s out of %s; repeat that `waves return`, or run `%s`"
                .formatted(
                    vm.name(), request.getName(), Shell.command("waves move --back", vm.name())));
      }
    }
  }

  /** The host from which the request moved the VM, or empty if it has not moved it. */
  static String firstHost(VmState vm, long request) {
    return Journeys.of(vm, request) instanceof Journey journey && journey.getMoves() > 0
        ? journey.getFirstHost()
        : "";
  }

  private static Reply.Builder reply(String name, int vms, String what) {
    return Reply.newBuilder().setVms(vms).setMessage("%s %s".formatted(name, what));
  }

  /** The VMs that the request names, and has yet to move. */
  List<VmState> members(Request request) {
    return fleet.get(fleet.index().undoing).stream()
        .filter(vm -> vm.request().getMove().getRequest() == request.getId())
        .toList();
  }

  /** After each entry: ends the requests that have neither a VM nor a host left. */
  void endFinished() {
    for (Request request : fleet.requests().finished()) {
      new DrainCommands(ledger, epochMs).put(request.toBuilder(), "");
      ledger.followDrains();
    }
  }
}
