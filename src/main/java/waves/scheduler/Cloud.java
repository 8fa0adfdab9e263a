package waves.scheduler;

import waves.control.ControlPlane;

/** A control plane that also lists its hosts and guests. */
public interface Cloud extends ControlPlane {
  CloudFollower.Source inventory();
}
