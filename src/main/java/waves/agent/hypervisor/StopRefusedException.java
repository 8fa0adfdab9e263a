package waves.agent.hypervisor;

import java.io.IOException;

/** A stop has failed before the guest was told of it, so it has caused no pause. */
public final class StopRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  public StopRefusedException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
