package waves.simulation;

import waves.control.SchedulerEffects;
import waves.control.host.HostEffects;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;

/** The deciding parts of a simulated cluster, and what they act through. */
@FunctionalInterface
public interface Parts {
  Dispatcher dispatcher(ClusterView cluster);

  /** The effects that a scheduler is given at each start. */
  default SchedulerEffects scheduler(String name, SchedulerEffects effects) {
    return effects;
  }

  /** The effects that a host's agent is given at each start. */
  default HostEffects agent(String host, HostEffects effects) {
    return effects;
  }
}
