package waves.released.format3;

/** Why a command changes nothing. It is thrown before any state is touched. */
final class Refusal extends Exception {

  Refusal(String reason) {
    super(reason, null, false, false);
  }
}
