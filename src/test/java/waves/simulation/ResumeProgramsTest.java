package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import waves.KnownBug;
import waves.control.host.HostEffects;
import waves.control.proto.EventRecord;
import waves.control.proto.GuestState;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;
import waves.scheduler.api.Status;
import waves.world.Fault;

/** Every agent has a resume program, which ends only when the test says so. */
class ResumeProgramsTest implements Parts {
  private record Started(String vm, String host, GuestState guest) {}

  private final List<Started> started = new ArrayList<>();
  private final Drill drill = new Drill(Drill.hall(1), this);

  @Override
  public Dispatcher dispatcher(ClusterView cluster) {
    return Policies.waves(Order.GRAPH).dispatcher(cluster);
  }

  @Override
  public HostEffects agent(String host, HostEffects effects) {
    return Tap.on(
        HostEffects.class,
        effects,
        (method, args, passOn) -> {
          if (method.equals("runResumeProgram")) {
            String vm = (String) args.getFirst();
            started.add(
                new Started(vm, host, drill.simulation.halls.host(host).hypervisor.condition(vm)));
          }
          return method.equals("hasResumeProgram") ? true : passOn.get();
        });
  }

  private void end(String failure) {
    Started last = started.getLast();
    SimulatedHost host = drill.simulation.halls.host(last.host());
    host.tell(agent -> agent.programEnded(last.vm(), failure, host.node.nowS()));
    drill.pass(2);
  }

  private List<Status.FailedProgram> failed() {
    return drill.look(reader -> reader.snapshot().status().failedPrograms());
  }

  @Test
  void itRunsOnceAfterTheResumeAndTheMoveDoesNotWaitForIt() {
    drill.evacuate().finish();
    assertThat(started)
        .containsExactly(new Started("vm0", drill.runs("vm0").getLast(), GuestState.RUNNING));
    end("");
    drill.fault(Fault.Action.KILL, started.getFirst().host(), 1).pass(10);
    assertThat(started).hasSize(1);
    assertThat(failed()).isEmpty();
  }

  @Test
  @KnownBug(value = "program-runs-again-after-a-kill", failsWith = "its runs")
  void aRunThatEndedJustBeforeItsAgentIsNotRepeated() {
    drill.evacuate().finish();
    String host = started.getFirst().host();
    drill.fault(Fault.Action.CUT, host, 4);
    end("");

    drill.fault(Fault.Action.KILL, host, 3).pass(20);

    assertThat(started).as("its runs").hasSize(1);
  }

  @Test
  void aRunThatItsAgentDidNotOutliveIsRepeatedAndAFailureStaysUntilOneSucceeds() {
    drill.evacuate().finish();
    String host = started.getFirst().host();
    drill.fault(Fault.Action.KILL, host, 1).pass(10);
    assertThat(started).hasSize(2);

    end("no such port");
    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 1).pass(10);
    assertThat(failed()).containsExactly(new Status.FailedProgram("vm0", host, "no such port"));
    assertThat(drill.ledger().events().after(0, 100))
        .filteredOn(event -> event.getKind() == EventRecord.Kind.PROGRAM_FAILED)
        .hasSize(1);

    drill.fault(Fault.Action.KILL, host, 1).pass(10);
    assertThat(started).hasSize(3);
    end("");
    assertThat(failed()).isEmpty();
  }
}
