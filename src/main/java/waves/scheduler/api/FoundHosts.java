package waves.scheduler.api;

import java.util.List;
import java.util.Objects;
import waves.site.Power;

/**
 * The hosts and guests as the agents report them now, whatever the files say.
 *
 * @param unheard the hosts that the cluster knows of, and that have not reported
 */
public record FoundHosts(List<FoundHost> hosts, List<String> unheard) {
  /**
   * One host.
   *
   * @param hall empty if its agent was not told, and so is the rack
   * @param portBytesPerS 0 if its port does not tell its speed
   * @param diskBytes its room for local disks, those of its guests included; 0 if it has no folder
   *     for them
   * @param dedicated its CPUs, huge pages and NUMA memory, as the column of that name has them
   */
  public record FoundHost(
      String host,
      String hall,
      String rack,
      long memoryBytes,
      double cores,
      double portBytesPerS,
      long diskBytes,
      String dedicated,
      List<FoundGuest> guests) {}

  /** A guest that is not merely arriving. Its UUID may be empty. */
  public record FoundGuest(
      String vm,
      String uuid,
      long memoryBytes,
      double vcpus,
      long localDiskBytes,
      String dedicated,
      Power power) {
    public FoundGuest {
      power = Objects.requireNonNullElse(power, Power.ON);
    }
  }
}
