package waves.scheduler.raft;

import java.io.IOException;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.jspecify.annotations.Nullable;

/**
 * Stands between Ratis and the file that holds its term and vote.
 *
 * <p>Ratis's election thread raises the term and writes the file without the server's lock
 * (RATIS-2761, which 3.3.1 still has). So a term can be in memory while its write is under way, and
 * that write can overlap or follow a later one. Here the writes take turns, and none takes back a
 * term or a vote.
 */
final class TermFile implements RaftStorageMetadataFile {
  private final RaftStorageMetadataFile file;
  private volatile @Nullable IOException failure;

  TermFile(RaftStorageMetadataFile file) {
    this.file = file;
  }

  @Override
  public RaftStorageMetadata getMetadata() throws IOException {
    return file.getMetadata();
  }

  @Override
  public synchronized void persist(RaftStorageMetadata next) throws IOException {
    RaftStorageMetadata stored = file.getMetadata();
    if (next.getTerm() > stored.getTerm()
        || (next.getTerm() == stored.getTerm() && stored.getVotedFor().toString().isEmpty())) {
      try {
        DescriptorShortage.outlast(() -> file.persist(next));
      } catch (IOException e) {
        failure = e;
        throw e;
      }
    }
  }

  /**
   * Returns once this term is on disk, and writes it if Ratis has yet to. Throws if any write has
   * failed, since Ratis then runs on with a term or a vote that a restart would forget.
   */
  void require(long term) throws IOException {
    if (failure == null && term > file.getMetadata().getTerm()) {
      persist(RaftStorageMetadata.valueOf(term, null));
    }
    if (failure instanceof IOException failed) {
      throw failed;
    }
  }
}
