package waves.released.site;

/** Input that its author must correct. The message is written for them, one problem a line. */
public final class BadInput extends RuntimeException {
  public BadInput(String problem) {
    super(problem);
  }
}
