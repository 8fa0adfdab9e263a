package waves.scheduler.api;

import java.util.List;
import java.util.Objects;

/**
 * What the connected destinations say of the processors, volumes, networks, ports, names and all
 * else that the guests need. Under bare QEMU only the names of local disks can be asked about.
 *
 * @param checked how many guests' needs were put to them
 * @param unanswered the hosts, of either hall, that did not say in time, or did not say all
 */
public record Cpus(
    int checked,
    List<Misfit> misfits,
    List<String> unanswered,
    List<Clash> clashes,
    List<OneWay> oneWay) {
  public static final Cpus NONE = new Cpus(0, List.of(), List.of(), List.of(), List.of());

  /** An earlier scheduler reports neither of the last two. */
  public Cpus {
    clashes = Objects.requireNonNullElse(clashes, List.of());
    oneWay = Objects.requireNonNullElse(oneWay, List.of());
  }

  /**
   * Guests that need the same, and the destinations that cannot give it.
   *
   * @param reason the first of those hosts' own
   * @param otherHosts how many destinations can, or 0 if those all lack something else that these
   *     guests need
   */
  public record Misfit(List<String> vms, List<String> hosts, String reason, int otherHosts) {}

  /**
   * Guests that cannot share a host, and of which at least one is to move.
   *
   * @param claim what each would take there, as in "TCP port 5911"
   */
  public record Clash(String claim, List<String> vms) {}

  /**
   * Guests that can leave, but could not move back live. One of the two lists of hosts is empty.
   *
   * @param from the destinations from which they could not come back
   * @param to their present hosts, which would refuse them from anywhere
   * @param reason the first of those hosts' own
   */
  public record OneWay(List<String> vms, List<String> from, List<String> to, String reason) {}
}
