package waves.agent.hypervisor;

import java.io.IOException;

/**
 * A resume has certainly not run the guest, and nothing is under way that still could. Status shows
 * the message, which gives the cause, and a way out if waiting is none.
 */
public final class ResumeRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  public ResumeRefusedException(String why) {
    super(why);
  }

  public ResumeRefusedException(String why, Throwable cause) {
    super(why, cause);
  }
}
