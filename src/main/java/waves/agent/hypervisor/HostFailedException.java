package waves.agent.hypervisor;

import java.io.IOException;

/** A destination could not start a guest, and has shown that the guest was not the cause. */
public final class HostFailedException extends IOException {
  private static final long serialVersionUID = 1;

  public HostFailedException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
