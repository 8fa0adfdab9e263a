package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.scheduler.raft.wire.Poll;
import waves.scheduler.raft.wire.Report;

class TermHistoryTest {
  @TempDir Path folder;

  /** A replica's log as the term of each entry, with its record of the terms. */
  private final class Disk implements TermHistory.Log {
    final List<Long> entries = new ArrayList<>();
    final TermHistory history = new TermHistory(this, folder);
    int inSnapshot;

    /** Leads this term, and commits so many entries in it. */
    Disk lead(long term, int count) {
      TermIndex before = logEnd();
      append(term, count);
      history.opened(TermIndex.valueOf(term, before.getIndex() + 1), before.getTerm());
      return this;
    }

    Disk append(long term, int count) {
      for (int i = 0; i < count; i++) {
        entries.add(term);
      }
      return this;
    }

    /** A follower that has the first so many entries. */
    Disk copy(int count) {
      var copy = new Disk();
      copy.entries.addAll(entries.subList(0, count));
      copy.history.heard(report());
      return copy;
    }

    Disk compact() {
      inSnapshot = entries.size();
      return this;
    }

    Report report() {
      Report.Builder report = Report.newBuilder();
      history.tell(Poll.newBuilder().setTermStartsDigest(1).build(), report);
      return report.build();
    }

    boolean hasForkedFrom(Disk other) {
      return history.hasForkedFrom(other.report());
    }

    private TermIndex at(int index) {
      return index < 0 ? Positions.EMPTY : TermIndex.valueOf(entries.get(index), index);
    }

    @Override
    public TermIndex logEnd() {
      return at(entries.size() - 1);
    }

    @Override
    public TermIndex snapshotEnd() {
      return at(inSnapshot - 1);
    }

    @Override
    public Optional<TermIndex> entryAt(long index) {
      return index >= inSnapshot && index < entries.size()
          ? Optional.of(at((int) index))
          : Optional.empty();
    }

    @Override
    public boolean holds(TermIndex entry) {
      return entry.getIndex() < inSnapshot || entryAt(entry.getIndex()).equals(Optional.of(entry));
    }
  }

  @Test
  void twoLeadersOfTheSameTermAndIndexHaveForked() {
    Disk monday = new Disk().lead(1, 5);
    assertThat(monday.copy(5).lead(2, 9).hasForkedFrom(monday.copy(5).lead(2, 9))).isTrue();
  }

  @Test
  void soHasALogThatSkippedTheOthersTermEvenOnceItIsInASnapshot() {
    Disk monday = new Disk().lead(1, 5);
    Disk tuesday = monday.copy(5).append(1, 4).lead(7, 3).compact();
    assertThat(tuesday.hasForkedFrom(monday.copy(5).lead(2, 20))).isTrue();
  }

  @Test
  void soHasALogOfAnEarlierReleaseThatWouldWinAnElectionOrHasAppliedOtherEntries() {
    Disk monday = new Disk().append(1, 5);
    Disk restored = monday.copy(5).lead(2, 20);
    assertThat(monday.copy(5).append(7, 3).hasForkedFrom(restored)).isTrue();
    assertThat(monday.copy(3).append(7, 1).hasForkedFrom(restored)).isTrue();
    assertThat(monday.copy(5).append(1, 3).compact().hasForkedFrom(restored)).isTrue();
  }

  @Test
  @KnownBug("backup-from-before-a-restore-forks-the-log")
  void soHaveTwoLogsWhoseLeadersWereAllOfReleasesThatRecordedNoTerms() {
    Disk monday = new Disk().append(1, 5);
    Disk tuesday = monday.copy(5).append(1, 4).compact();
    Disk restored = monday.copy(5).append(2, 20);
    assertThat(tuesday.hasForkedFrom(restored)).isTrue();
  }

  @Test
  void noLogsOfOneHistoryHaveForkedHoweverTheyLagOrEnd() {
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new SplittableRandom(seed);
      var leader = new Disk();
      for (long term = 1; term < 12; term += random.nextInt(1, 4)) {
        if (random.nextInt(4) == 0) {
          leader.append(term, random.nextInt(1, 4));
        } else {
          leader.lead(term, random.nextInt(1, 4));
        }
      }
      Disk follower = leader.copy(random.nextInt(leader.entries.size() + 1));
      follower.inSnapshot = random.nextInt(follower.entries.size() + 1);
      // Entries of a deposed leader, which never committed.
      follower.append(follower.logEnd().getTerm(), random.nextInt(6));
      leader.inSnapshot = random.nextInt(leader.entries.size() + 1);

      assertThat(follower.hasForkedFrom(leader)).as("seed %d", seed).isFalse();
      assertThat(leader.hasForkedFrom(follower)).as("seed %d", seed).isFalse();
    }
  }

  @Test
  void aRecordThatWasBackedUpLaterThanItsLogIsCutBackToIt() throws IOException {
    Disk disk = new Disk().lead(1, 5).lead(2, 5);
    disk.history.storeIfChanged();
    long size = Files.size(folder.resolve("terms"));

    Disk restored = new Disk().append(1, 5);
    restored.history.load();

    assertThat(restored.report()).isEqualTo(disk.copy(5).report());
    assertThat(Files.size(folder.resolve("terms"))).isLessThan(size);
  }
}
