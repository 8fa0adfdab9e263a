package waves.agent.ceph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The tests on real Ceph have release 16, whose {@code rbd} never refuses in this way. */
class RbdPoolTest {
  private boolean isInGroup = true;
  private boolean isInTrash;

  private void moveUnlessInGroup(String refusal) throws IOException {
    RbdPool.outsideGroupIfNeedBe(
        () -> {
          if (isInGroup) {
            throw new IOException(refusal);
          }
          isInTrash = true;
        },
        () -> isInGroup = false);
  }

  @Test
  void anImageLeavesItsGroupIfTheTrashTakesNoMember() throws IOException {
    moveUnlessInGroup("rbd: error: image belongs to a group");
    assertThat(isInTrash).isTrue();
  }

  @Test
  void itStaysInItsGroupThroughAnyOtherFailure() {
    assertThatIOException().isThrownBy(() -> moveUnlessInGroup("the cluster did not answer"));
    assertThat(isInGroup).isTrue();
  }
}
