package waves.control;

/**
 * Why a command is to be logged as refused, where only the leader could tell.
 *
 * @param doesNotFit it is a sound evacuation, which would block a VM or miss its deadline
 */
public record Veto(String reason, boolean doesNotFit) {
  public static final Veto NONE = new Veto("", false);
}
