package waves.agent.hypervisor;

import java.io.IOException;

/** A destination will not take this one guest, which says nothing of whether it takes others. */
public final class GuestRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  public GuestRefusedException(String why) {
    super(why);
  }

  /** The objection has the destination for its subject, as in "it has no bridge br7". */
  public static GuestRefusedException because(String vm, String objection) {
    return new GuestRefusedException(
        "the destination cannot take %s, as %s".formatted(vm, objection));
  }
}
