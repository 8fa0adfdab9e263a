package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.junit.jupiter.api.Test;

class TermFileTest {
  private static final class Disk implements RaftStorageMetadataFile {
    RaftStorageMetadata stored = RaftStorageMetadata.getDefault();
    boolean full;
    int writesWithoutDescriptors;

    @Override
    public RaftStorageMetadata getMetadata() {
      return stored;
    }

    @Override
    public void persist(RaftStorageMetadata next) throws IOException {
      if (full) {
        throw new IOException("no space");
      } else if (writesWithoutDescriptors-- > 0) {
        throw new FileSystemException("raft-meta.tmp", null, "Too many open files");
      }
      stored = next;
    }
  }

  private final Disk disk = new Disk();
  private final TermFile file = new TermFile(disk);

  private static RaftStorageMetadata vote(long term, String candidate) {
    return RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf(candidate));
  }

  @Test
  void anElectionStillStoresItsVoteAfterItsTermWasWrittenForIt() throws IOException {
    file.require(1);
    assertThat(disk.stored).isEqualTo(vote(1, ""));

    file.persist(vote(1, "s1"));
    assertThat(disk.stored).isEqualTo(vote(1, "s1"));
  }

  @Test
  void aLateWriteTakesBackNeitherATermNorAVote() throws IOException {
    file.persist(vote(2, "s2"));

    file.persist(vote(1, "s1"));
    file.persist(vote(2, ""));
    file.persist(vote(2, "s1"));

    assertThat(disk.stored).isEqualTo(vote(2, "s2"));
  }

  @Test
  void aVoteWaitsOutAShortageOfDescriptors() throws IOException {
    disk.writesWithoutDescriptors = 3;

    file.persist(vote(1, "s2"));

    assertThat(disk.stored).isEqualTo(vote(1, "s2"));
    file.require(1);
  }

  @Test
  void aVoteThatCouldNotBeWrittenIsReportedEvenIfTheDiskRecovers() throws IOException {
    file.require(1);
    disk.full = true;
    assertThatThrownBy(() -> file.persist(vote(1, "s2"))).hasMessage("no space");
    disk.full = false;

    assertThatThrownBy(() -> file.require(1)).hasMessage("no space");
  }
}
