package waves.control.upgrade;

/** Why a command changes nothing. It is thrown before any state is touched. */
final class Refusal extends Exception {
  private static final long serialVersionUID = 1L;

  Refusal(String reason) {
    super(reason, null, false, false);
  }
}
