package waves.scheduler.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.scheduler.raft.wire.Lineage;

class DiskIdentityTest {
  private static final Lineage OLDER_RELEASE = Lineage.getDefaultInstance();

  @TempDir Path root;

  @Test
  void aClusterIsSealedOnlyOnceEveryMemberKeepsALineage() throws IOException {
    DiskIdentity a = disk("a", 0);
    DiskIdentity b = disk("b", 0);
    DiskIdentity c = disk("c", 0);
    a.meet("b", b.get(), true, false);
    a.meet("c", OLDER_RELEASE, true, false);
    a.sealIfMet(Set.of("a", "b", "c"));
    assertThat(a.admitsCandidate("c", OLDER_RELEASE)).isTrue();

    a.meet("c", c.get(), true, false);
    a.sealIfMet(Set.of("a", "b", "c"));

    assertThat(a.admitsLeader("c", OLDER_RELEASE)).isFalse();
    assertThat(a.admitsLeader("b", b.get())).isTrue();
    assertThat(c.meet("a", a.get(), true, false)).isTrue();
    assertThat(c.get().getSealed()).isTrue();
    assertThat(disk("d", 0).meet("a", a.get(), true, false)).isFalse();
    assertThat(disk("e", 0).meet("a", a.get(), true, true)).isTrue();
  }

  @Test
  void oneWhoKnowsOfANewDiskBacksNoCandidateThatMightCountTheOld() throws IOException {
    DiskIdentity candidate = disk("a", 0);
    DiskIdentity voter = disk("b", 0);
    DiskIdentity old = disk("c", 1);
    candidate.meet("c", old.get(), true, false);
    voter.meet("c", disk("c", 2).get(), true, false);

    assertThat(voter.admitsCandidate("a", candidate.get())).isFalse();
    assertThat(voter.admitsLeader("a", candidate.get())).isTrue();
    assertThat(voter.admitsLeader("c", old.get())).isFalse();

    candidate.meet("b", voter.get(), true, false);

    assertThat(voter.admitsCandidate("a", candidate.get())).isTrue();
    assertThat(old.admitsCandidate("a", candidate.get())).isFalse();
  }

  private DiskIdentity disk(String id, long generation) throws IOException {
    var identity = new DiskIdentity(id, Files.createTempDirectory(root, id));
    identity.open(false, generation);
    return identity;
  }
}
