package waves.control.replica;

/**
 * The counts from which a scheduler estimates the memory that work will take.
 *
 * @param rows the VMs and the hosts
 * @param dueVms those that a plan covers
 */
public record SiteSize(int rows, int dueVms) {
  public static final SiteSize NONE = new SiteSize(0, 0);
}
