package waves.released.format5;

/** Why a command changes nothing. It is thrown before any state is touched. */
final class Refusal extends Exception {

  Refusal(String reason) {
    super(reason, null, false, false);
  }
}
