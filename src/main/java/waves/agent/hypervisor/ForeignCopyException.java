package waves.agent.hypervisor;

import java.io.IOException;

/** The guest of that name is not the attempt's to touch, and has been left as it is. */
public final class ForeignCopyException extends IOException {
  private static final long serialVersionUID = 1;

  public ForeignCopyException(String why) {
    super(why);
  }
}
