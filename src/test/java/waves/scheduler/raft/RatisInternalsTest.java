package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The classes of Ratis whose inner workings this package relies on. A change there can lose
 * acknowledged entries and fail no other test, so each upgrade has to read what changed.
 */
class RatisInternalsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          server.impl.RaftServerImpl | 3681160436 | RatisInternals.standForElection, Intake.append and Machine
          server.impl.SnapshotInstallationHandler | 1590826522 | Intake.install
          server.impl.ServerState | 797476238 | Intake.install and Guard
          server.impl.LeaderElection | 4094218331 | VoteRequests, Transport and TermFile
          server.impl.LeaderStateImpl | 1218617003 | Tenure and DiskLag
          server.impl.StateMachineUpdater | 3296748569 | Machine
          server.raftlog.segmented.SegmentedRaftLog | 3567854437 | RatisInternals.interposeTermFile
          server.raftlog.segmented.SegmentedRaftLogWorker | 2560168769 | Machine.flush
          server.raftlog.segmented.LogSegmentStartEnd | 848943169 | RatisInternals.dropLogFilesUpTo
          server.storage.SnapshotManager | 3792103519 | RatisInternals.restoreSnapshotFolder
          server.storage.RaftStorageMetadataFileImpl | 338230578 | RatisInternals.mendTermFile
          grpc.server.GrpcLogAppender | 1231002339 | Appender
          grpc.server.GrpcServicesImpl | 3741075615 | Transport
          grpc.server.GrpcServerProtocolClient | 2063472161 | RatisInternals.reconnect
          util.PeerProxyMap | 1006590113 | RatisInternals.reconnect
          server.impl.VoteContext | 1626381827 | Newcomers
          """)
  void isAsItWasWhenItWasLastRead(String name, long crc, String dependents) throws IOException {
    var file = Resources.getResource("org/apache/ratis/" + name.replace('.', '/') + ".class");
    assertThat(Resources.asByteSource(file).hash(Hashing.crc32()).padToLong())
        .as("%s has changed: check %s against its source, then note its new CRC", name, dependents)
        .isEqualTo(crc);
  }
}
