package waves.scheduler.api;

import java.util.List;

/**
 * What the connected destinations say of the processors, volumes, networks and all else that the
 * guests need. Only libvirt can tell.
 *
 * @param checked how many guests' needs were put to them
 * @param unanswered the hosts, of either hall, that did not say in time
 */
public record Cpus(int checked, List<Misfit> misfits, List<String> unanswered) {
  /**
   * Guests that need the same, and the destinations that cannot give it.
   *
   * @param reason the first of those hosts' own
   * @param otherHosts how many destinations can
   */
  public record Misfit(List<String> vms, List<String> hosts, String reason, int otherHosts) {}
}
