package waves.agent.hypervisor;

import com.google.common.base.Throwables;
import java.io.IOException;

/**
 * A guest's owner has started, shut off or changed it during its move. That ends the attempt, and
 * says nothing against the guest or either host.
 */
public final class OwnerActedException extends IOException {
  private static final long serialVersionUID = 1;

  public OwnerActedException(String what) {
    super(what);
  }

  /** Whether a failure is one of these, or comes from one. */
  public static boolean explains(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(OwnerActedException.class::isInstance);
  }
}
