package waves.scheduler.raft;

import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;

/** Every Ratis setting that differs from its default. */
final class RatisSettings {
  static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.fromString("77617665-7300-4000-8000-000000000001"));

  /**
   * The {@link Succession} acts long before. A replaced replica learns so by this timer's votes.
   */
  private static final long ELECTION_TIMEOUT_MIN_MS = PeerHealth.MOST_PATIENCE_MS + 1_000;

  private static final long ELECTION_TIMEOUT_MAX_MS = ELECTION_TIMEOUT_MIN_MS + 1_000;

  static final SizeInBytes LARGEST_APPEND = SizeInBytes.valueOf("1MB");

  private RatisSettings() {}

  static RaftProperties properties(Address listen, Path storage, int snapshotEveryEntries) {
    RaftProperties properties = RatisInternals.propertiesStoringIn(storage);
    network(properties, listen);
    elections(properties);
    log(properties);
    snapshots(properties, snapshotEveryEntries);
    return properties;
  }

  static GrpcTlsConfig tls(Credentials credentials, Predicate<Identity> accepted) {
    return GrpcTlsConfig.newBuilder()
        .setKeyManager(credentials.keyManager())
        .setTrustManager(credentials.trustManager(accepted))
        .setMutualTls(true)
        .setSslProvider(SslProvider.OPENSSL)
        .setProtocols(Credentials.parameters().getProtocols())
        .build();
  }

  static RaftGroup group(ClusterFile cluster) {
    return RaftGroup.valueOf(
        GROUP, cluster.schedulers().stream().map(s -> peer(s.id(), s.raft())).toList());
  }

  static RaftPeer peer(String id, Address address) {
    return RaftPeer.newBuilder().setId(id).setAddress(address.toString()).build();
  }

  private static void network(RaftProperties properties, Address listen) {
    GrpcConfigKeys.Server.setHost(properties, listen.host());
    GrpcConfigKeys.Server.setPort(properties, listen.port());
    GrpcConfigKeys.setUseEpoll(properties, false);
    GrpcConfigKeys.setMessageSizeMax(properties, SizeInBytes.valueOf("8MB"));
    // Large entries travel in pieces, so heartbeats need no connection of their own.
    GrpcConfigKeys.Server.setHeartbeatChannel(properties, false);
    // A follower syncs them one by one, so more in flight would only make smaller batches.
    GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(properties, 2);
    Log.Appender.setBufferByteLimit(properties, LARGEST_APPEND);
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
    Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
    Log.Appender.setRetryPolicy(properties, "2ms,10, 100ms,2000000000");
  }

  private static void elections(RaftProperties properties) {
    Rpc.setTimeoutMin(properties, millis(ELECTION_TIMEOUT_MIN_MS));
    Rpc.setTimeoutMax(properties, millis(ELECTION_TIMEOUT_MAX_MS));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(1_000));
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    RaftServerConfigKeys.setStagingTimeout(properties, millis(10_000));
  }

  private static void log(RaftProperties properties) {
    // A start reads every file that is left, and only whole files are dropped.
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("2MB"));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf("2MB"));
    // The Intake orders appends. Ratis's own queue takes two with one first index for the same.
    Log.setAppendEntriesComposeEnabled(properties, false);
    // Logging the commit index would double the syncs.
    Log.setLogMetadataEnabled(properties, false);
    // A torn tail is cut off. If it held a promise, the restart rule sees to the repair.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
    // Has the log wait for Machine.flush after its own sync rather than before.
    Log.StateMachineData.setSync(properties, false);
    // The Submitter's bounds are the ones that bind.
    RaftServerConfigKeys.Write.setElementLimit(properties, 4 * Submitter.MAX_PENDING_ENTRIES);
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("1GB"));
    Log.setQueueElementLimit(properties, 4 * Submitter.MAX_PENDING_ENTRIES);
    Log.setQueueByteLimit(properties, SizeInBytes.valueOf("1GB"));
    // Nothing is ever retried.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(5_000));
  }

  private static void snapshots(RaftProperties properties, int everyEntries) {
    Snapshot.setRetentionFileNum(properties, 2);
    // A dead replica must not keep the others' logs from shrinking.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgePreservationLogNum(properties, everyEntries / 2);
    Log.setPurgeGap(properties, 1);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
