package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static waves.control.proto.Step.READY;
import static waves.control.proto.Step.STOPPED;
import static waves.world.Fault.Action.CUT_IN;
import static waves.world.Fault.Action.KILL;
import static waves.world.Fault.Action.PAUSE;
import static waves.world.Fault.Kind.LEADER;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import waves.audit.PromiseVerdict;
import waves.audit.evidence.Event;
import waves.control.ledger.LedgerSnapshots;
import waves.control.proto.AttemptReport;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.Exclude;
import waves.control.proto.Grant;
import waves.control.proto.Inventory;
import waves.control.proto.Snapshot;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.replica.Replicas;
import waves.control.replica.SchedulerCore;
import waves.planner.api.Directives;
import waves.site.Units;
import waves.world.Fault.Step;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;

/**
 * For each promise, a system that is broken on purpose. The same script must break that promise
 * with it, and keep every promise with the real one.
 */
class BrokenVariantsTest {
  private static void caught(String promise, Parts broken, Function<Parts, Drill> script) {
    script.apply(Policies.waves(Order.GRAPH)).finish();
    assertThat(script.apply(broken).judge().promises())
        .containsEntry(promise, PromiseVerdict.BROKEN);
  }

  @Test
  void aCommitBeforeTheConfirmationRunsTwoCopies() {
    Tap boasting =
        (_, args, passOn) -> {
          args.replaceAll(arg -> arg instanceof ToScheduler sent ? claimingReady(sent) : arg);
          return passOn.get();
        };
    caught(
        "one-host",
        Spoilt.agents(_ -> boasting),
        parts -> {
          var drill = new Drill(Drill.hall(1), parts);
          // Neither host hears a decision until the destination has the full state, and from then
          // on the source hears nothing.
          Set<SimulatedProcess> hosts =
              drill.simulation.halls.hosts.values().stream()
                  .map(host -> host.node)
                  .collect(Collectors.toSet());
          var cut = new Network.Partition(hosts, drill.schedulers());
          drill.at(Step.STOPPED, _ -> drill.simulation.halls.network.partitions.add(cut));
          drill.at(
              Step.RECEIVED,
              _ -> {
                drill.simulation.halls.network.partitions.clear();
                drill.fault(CUT_IN, "a0", 3);
              });
          return drill.evacuate();
        });
  }

  private static ToScheduler claimingReady(ToScheduler message) {
    ToScheduler.Builder changed = message.toBuilder();
    for (int i = 0; i < message.getReport().getAttemptsCount(); i++) {
      AttemptReport.Builder part = changed.getReportBuilder().getAttemptsBuilder(i);
      if (part.getStep() == STOPPED) {
        part.setStep(READY);
      }
    }
    return changed.build();
  }

  /** Leases that outlast the new leader's wait are the same as a leader that does not wait. */
  @Test
  void noWaitForOldLeasesAfterAFailoverOverloadsTheLink() {
    Tap generous =
        (_, args, passOn) -> {
          args.replaceAll(
              arg -> arg instanceof ToAgent sent && sent.hasGrant() ? longer(sent) : arg);
          return passOn.get();
        };
    caught(
        "budget",
        Spoilt.schedulers(_ -> generous),
        parts -> {
          var drill = new Drill(Drill.hall(12), parts).evacuate().untilSeen(Event.Sending.class);
          drill.pass(0.2);
          Set<SimulatedProcess> senders =
              drill.events(Event.Sending.class).stream()
                  .map(sending -> drill.simulation.halls.host(sending.host()).node)
                  .limit(1)
                  .collect(Collectors.toSet());
          drill.simulation.injector.partition(
              new Network.Partition(senders, drill.schedulers()), 10);
          return drill.fault(KILL, LEADER, 10);
        });
  }

  private static ToAgent longer(ToAgent message) {
    Grant grant = message.getGrant();
    return message.toBuilder().setGrant(grant.toBuilder().setLeaseS(4 * grant.getLeaseS())).build();
  }

  @Test
  void anAcknowledgementBeforeTheCommitIsLostWithItsLeader() {
    caught(
        "durable",
        Spoilt.schedulers(replica -> skippingTheLog(replica, e -> e.getCommand().hasCancel())),
        parts -> {
          var drill = new Drill(Drill.hall(30), parts).evacuate();
          drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
          return drill.fault(KILL, LEADER, 1);
        });
  }

  @Test
  void aDeposedLeaderThatAnswersReadsGivesOldHosts() {
    caught(
        "durable",
        Spoilt.schedulers(replica ->
            skippingTheLog(replica, e -> e.hasProof() && e.getProof().getAllowancesCount() == 0)),
        parts -> {
          var drill = new Drill(Drill.hall(1), parts).evacuate().untilSeen(Event.Sending.class);
          drill.fault(PAUSE, LEADER, 20).pass(19);
          drill.status();
          return drill;
        });
  }

  @Test
  void aStartThatIsTakenAndNotObeyedIsCaught() {
    caught(
        "durable",
        rewritingCommands(entry -> {
          if (entry.getCommand().hasEvacuate()) {
            entry.getCommandBuilder().getEvacuateBuilder().clearStartEpochMs();
          }
        }),
        parts -> {
          var drill = new Drill(Drill.hall(40), parts);
          Command.Builder trial = drill.simulation.evacuation();
          trial.getEvacuateBuilder().addHosts("a0");
          drill.simulation.begin(trial);
          Command.Builder night = drill.pass(20).simulation.evacuation();
          night.getEvacuateBuilder().setStartEpochMs(Scene.EPOCH_MS + 200_000);
          drill.ask(night);
          return drill;
        });
  }

  @Test
  void anExclusionThatIsForgottenIsCaught() {
    caught(
        "durable",
        rewritingCommands(entry -> {
          if (entry.getCommand().hasExclude()) {
            entry.getCommandBuilder().getExcludeBuilder().setExcluded(false);
          }
        }),
        parts -> {
          var drill = new Drill(Drill.hall(2), parts);
          Command.Builder survey = Command.newBuilder();
          drill.ask(survey.setSurvey(drill.simulation.evacuation().getEvacuate().getInventory()));
          drill.ask(Command.newBuilder().setSetPaused(true));
          drill.evacuate();
          Exclude.Builder exclude = Exclude.newBuilder().addVms("vm0").setExcluded(true);
          drill.ask(Command.newBuilder().setExclude(exclude));
          drill.pass(15).ask(Command.newBuilder().setSetPaused(false));
          return drill;
        });
  }

  @Test
  void aWayBackThatIsTakenOnlyAsASurveyIsCaught() {
    caught(
        "durable",
        rewritingCommands(entry -> {
          Inventory inventory = entry.getCommand().getEvacuate().getInventory();
          if (inventory.getFromHall().equals("b")) {
            entry.getCommandBuilder().setSurvey(inventory);
          }
        }),
        parts -> WayBackTest.goBack(new Drill(Drill.hall(3), parts).evacuate().pass(30)));
  }

  private static Parts rewritingCommands(Consumer<Entry.Builder> change) {
    return Spoilt.schedulers(replica ->
        (method, args, passOn) -> {
          if (method.equals("submit") && args.get(1) instanceof Entry entry && entry.hasCommand()) {
            args.set(1, Replicas.rewritten(requireNonNull(replica.core()), entry, change));
          }
          return passOn.get();
        });
  }

  @Test
  void aSnapshotThatLosesTrackOfAMovingVmBreaksAnInvariant() {
    var drill = new Drill(Drill.hall(1)).evacuate().untilSeen(Event.Sending.class);
    SchedulerCore core = requireNonNull(drill.simulation.log.replicas.getFirst().core());
    Snapshot sound = LedgerSnapshots.take(drill.ledger());
    core.restore(sound);
    Snapshot.Builder lacking = sound.toBuilder();
    lacking.getDeclaredBuilder().clearVms();
    assertThatThrownBy(() -> core.restore(lacking.build()))
        .hasMessageContaining("names a VM that the ledger lacks");
    Snapshot.Builder moved = sound.toBuilder();
    moved.getObservedBuilder().getVmsBuilder(0).setHost("b1");
    assertThatThrownBy(() -> core.restore(moved.build()))
        .hasMessageContaining("has it on a0, and the ledger on b1");
  }

  /** Has the leader take such entries for committed at once, though the log never gets them. */
  private static Tap skippingTheLog(SimulatedScheduler replica, Predicate<Entry> which) {
    return (method, args, passOn) -> {
      if (method.equals("submit") && args.get(1) instanceof Entry entry && which.test(entry)) {
        long term = (Long) args.getFirst();
        DoubleConsumer committed = Replicas.dropped(requireNonNull(replica.core()), term, entry);
        replica.node.after(0, () -> committed.accept(replica.node.nowS()));
        return null;
      }
      return passOn.get();
    };
  }

  @Test
  void aRequestThatIsNeverAdmittedHasBeenDropped() {
    caught(
        "progress",
        Spoilt.dispatchers(() -> neverAdmitting("vm1")),
        parts -> new Drill(Drill.hall(3), parts).evacuate());
  }

  @Test
  void aGroupLeftHalfMovedIsSplitTooLong() {
    Tap neverTurningBack =
        (method, args, passOn) -> {
          Object result = neverAdmitting("vm4").call(method, args, passOn);
          if (result instanceof Directives directives) {
            directives.retreats.clear();
          }
          return result;
        };
    caught(
        "affinity",
        Spoilt.dispatchers(() -> neverTurningBack),
        parts -> new Drill(Drill.groupToStage(), parts).evacuate());
  }

  private static Tap neverAdmitting(String vm) {
    return (_, _, passOn) -> {
      Object result = passOn.get();
      if (result instanceof Directives directives) {
        directives.admissions.removeIf(move -> move.vm().equals(vm));
      }
      return result;
    };
  }

  @Test
  void aSurgeThatIsIgnoredCrowdsTheTenants() {
    World calm = Drill.hall(12);
    var surge = new Steps.Change<>(5, new LinkLoad(40 * Units.GBPS, 25 * Units.GBPS));
    var link = new Steps<>(new LinkLoad(40 * Units.GBPS, 0), List.of(surge));
    var world = new World(calm.site(), calm.guests(), Map.of("link", link), List.of(), List.of());
    Tap blind =
        (method, _, passOn) ->
            method.equals("roomBytesPerS") ? (Object) (28 * Units.GBPS) : passOn.get();
    caught("tenants", Spoilt.dispatchers(() -> blind), parts -> new Drill(world, parts).evacuate());
  }

  @Test
  void anAgentThatOverdoesAThrottleSlowsAGuestPastItsLimit() {
    World world = Drill.writing(Drill.hall(1, vm -> vm.withLimits(0.3, 0.8)), 2000, "vm0");
    Tap harsh =
        (method, args, passOn) -> {
          if (method.equals("throttle") && (Double) args.get(1) > 0) {
            args.set(1, 0.9);
          }
          return passOn.get();
        };
    caught("tenants", Spoilt.agents(_ -> harsh), parts -> new Drill(world, parts).evacuate());
  }
}
