package waves.lab.cluster;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.lab.qemu.Emulation;
import waves.lab.relay.Wiring.Distance;
import waves.world.Fault.Action;
import waves.world.World;

/**
 * All that is settled before a lab's first process starts.
 *
 * @param world already shrunk, with every fault that will be applied
 * @param scale how many modelled bytes one real byte stands for
 * @param roundTripS what the relays add between the halls
 * @param qemu null for stand-in guests
 */
public record LabPlan(
    World world,
    RunFolder folder,
    LabLayout layout,
    Path credentials,
    int scale,
    double roundTripS,
    @Nullable Emulation qemu) {

  private static final Set<Action> CUTS =
      Set.of(Action.CUT, Action.CUT_IN, Action.CUT_OUT, Action.CUT_HALLS);
  private static final Set<Action> SKEWS = Set.of(Action.CLOCK_JUMP, Action.CLOCK_DRIFT);

  /** Whether the paths to the schedulers go through a relay, which can cut and delay them. */
  public boolean relaysControl() {
    return roundTripS > 0
        || world.faults().stream().anyMatch(fault -> CUTS.contains(fault.action()));
  }

  /** The hall of each agent and scheduler. */
  public Map<String, String> hallByNode() {
    Map<String, String> halls = new HashMap<>();
    layout.agents().forEach(agent -> halls.put(agent.node(), agent.host().hall()));
    for (int i = 0; i < layout.schedulers().size(); i++) {
      halls.put(layout.schedulers().get(i).id(), world.hallOfScheduler(i));
    }
    return halls;
  }

  Distance distance() {
    return new Distance(roundTripS, hallByNode(), world.hallOfScheduler(0));
  }

  boolean skewsClocks() {
    return world.faults().stream().anyMatch(fault -> SKEWS.contains(fault.action()));
  }

  /** The most that a scheduler's heap may grow to. */
  public long schedulerHeapMib() {
    return 512L + world.site().vms().size() / 50;
  }
}
