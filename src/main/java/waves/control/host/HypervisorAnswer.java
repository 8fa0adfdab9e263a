package waves.control.host;

/**
 * What came of a command to the hypervisor.
 *
 * @param cause in the hypervisor's words, unless it was done
 */
public record HypervisorAnswer(Kind kind, String cause) {
  public static final HypervisorAnswer DONE = new HypervisorAnswer(Kind.DONE, "");

  /** How it ended. */
  public enum Kind {
    DONE,
    /** A resume has certainly not run the guest. */
    REFUSED,
    /** The guest there is not the attempt's to touch, and was left alone. */
    FOREIGN,
    /** It may or may not have taken effect. */
    UNSURE
  }
}
