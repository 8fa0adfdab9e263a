package waves.scheduler.raft;

import java.nio.file.Path;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.Credentials;

/**
 * What a replica needs to start.
 *
 * @param credentials a scheduler's; its name is this replica's id in the cluster file
 * @param listen the address to bind, which may differ from the one that peers dial
 * @param dataFolder the log and the snapshots
 * @param runtimeFolder the high-water mark; must not be lost or restored along with the data folder
 */
public record ReplicaConfig(
    ClusterFile cluster,
    Credentials credentials,
    Address listen,
    Path dataFolder,
    Path runtimeFolder,
    int snapshotEveryEntries) {
  public static final int SNAPSHOT_EVERY_ENTRIES = 2_000;

  public ReplicaConfig(
      ClusterFile cluster,
      Credentials credentials,
      Address listen,
      Path dataFolder,
      Path runtimeFolder) {
    this(cluster, credentials, listen, dataFolder, runtimeFolder, SNAPSHOT_EVERY_ENTRIES);
  }

  public ReplicaConfig snapshottingEvery(int entries) {
    if (entries < 1) {
      throw new IllegalArgumentException("a snapshot needs at least 1 entry, not " + entries);
    }
    return new ReplicaConfig(cluster, credentials, listen, dataFolder, runtimeFolder, entries);
  }

  /** This replica's id. */
  public String id() {
    return credentials.identity().name();
  }
}
