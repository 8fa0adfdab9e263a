package waves.scheduler;

import java.util.List;
import waves.control.ControlPlane;

/** A control plane that also lists its hosts and guests. */
public interface Cloud extends ControlPlane {
  CloudFollower.Source inventory();

  /** What is wrong with guests whose bookings have ended. It may ask the cloud. */
  List<String> warnings();
}
