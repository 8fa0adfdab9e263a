package waves.scheduler.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogStateMachineTest {
  private static final int SNAPSHOT_EVERY = 10;

  private final Journal journal = new Journal();
  private final MarkFile mark;
  private final LogStateMachine machine;

  LogStateMachineTest(@TempDir Path folder) throws IOException {
    LocalRaft raft = new LocalRaft();
    mark = new MarkFile(folder, "s0");
    machine =
        new LogStateMachine(
            raft,
            new Guard("s0", raft, mark, new DiskIdentity("s0", folder), journal::failed),
            new TermHistory(raft, folder),
            new ListenerCalls(journal, raft),
            new SnapshotFiles(folder),
            SNAPSHOT_EVERY,
            journal::failed);
  }

  @AfterEach
  void closeMark() throws IOException {
    mark.close();
  }

  @Test
  void aLargeEntryThatItsLeaderLeftUnfinishedIsDroppedWhole() {
    apply(0, Piece.split(1, new byte[1 << 20]).getFirst());
    machine.notifyTermIndexUpdated(2, 1);

    apply(2, Piece.split(2, "next".getBytes(UTF_8)).getFirst());

    assertThat(journal.entries()).containsExactly("next");
  }

  @Test
  void anEntrySetAsideTakesThePlaceOfItsLastPieceInOneTerm() {
    byte[] large = new byte[Piece.MAX_BODY_BYTES + 1];
    apply(0, Piece.aside(1, "abandoned".repeat(large.length).getBytes(UTF_8), 0));
    apply(1, Piece.aside(2, large, 0));
    apply(2, Piece.split(2, "between".getBytes(UTF_8)).getFirst());
    apply(3, Piece.aside(2, large, Piece.MAX_BODY_BYTES));

    assertThat(journal.entries()).containsExactly("between", Journal.describe(large));
  }

  @Test
  void noSnapshotIsTakenAmongThePiecesOfAnEntrySetAside() {
    apply(0, Piece.aside(1, new byte[1 << 20], 0));
    for (int index = 1; index <= SNAPSHOT_EVERY; index++) {
      apply(index, Piece.split(1, new byte[1]).getFirst());
    }

    assertThat(journal.snapshots()).isZero();
  }

  @Test
  void anEntryOfANewerFormatStopsTheReplica() {
    Piece newer = new Piece(1, ByteString.copyFrom(new byte[] {3, 0}));

    assertThatThrownBy(() -> apply(0, newer)).hasMessageContaining("format 3");

    assertThat(journal.failure).isDone();
    assertThat(journal.entries()).isEmpty();
  }

  private void apply(long index, Piece piece) {
    LogEntryProto entry =
        LogEntryProto.newBuilder()
            .setTerm(piece.term())
            .setIndex(index)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder().setLogData(piece.content()))
            .build();
    machine.applyTransaction(machine.startTransaction(entry, RaftPeerRole.FOLLOWER)).join();
  }
}
