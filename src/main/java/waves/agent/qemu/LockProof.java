package waves.agent.qemu;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import waves.agent.storage.FileLocks;

/**
 * Finds out which file one block node has open, without any privilege. An unused filter on the node
 * makes QEMU lock a byte that it otherwise leaves alone, and the kernel's table of locks shows in
 * which file. Adding a node makes QEMU wait for the guest's requests, so only a move asks for this.
 */
final class LockProof {
  /** It is named as a latch, so that whatever removes or ignores those does the same for it. */
  static final String FILTER = DiskLatches.PREFIX + "identity";

  /** The byte that QEMU locks while it denies others the permission {@code write-unchanged}. */
  private static final int MARK = 202;

  /** How long another guest's proof, or its switchover, may keep that byte locked. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Guests that share a base image take turns, or one's lock would pass for the other's. */
  private static final Striped<Lock> TURNS = Striped.lazyWeakLock(1 << 10);

  enum Verdict {
    SAME_FILE,
    /** A lock appeared, but only in other files. */
    OTHER_FILE,
    /** The node takes no locks, or its file system keeps them from the kernel's table. */
    UNKNOWN
  }

  private LockProof() {}

  /** {@code file} is from {@link FileLocks#nameOf}. */
  static Verdict of(QemuCommands qmp, String node, String file) throws IOException {
    Lock turn = TURNS.get(file);
    if (!Uninterruptibles.tryLockUninterruptibly(turn, PATIENCE)) {
      return Verdict.UNKNOWN;
    }
    try {
      Set<String> before = marked();
      if (before.contains(file)) {
        if (!Polling.holdsWithin(PATIENCE, () -> !marked().contains(file))) {
          return Verdict.UNKNOWN;
        }
        before = Sets.difference(before, Set.of(file));
      }
      Set<String> gained = Sets.difference(markedWithFilter(qmp, node), before);
      return gained.contains(file)
          ? Verdict.SAME_FILE
          : gained.isEmpty() ? Verdict.UNKNOWN : Verdict.OTHER_FILE;
    } finally {
      turn.unlock();
    }
  }

  private static Set<String> markedWithFilter(QemuCommands qmp, String node) throws IOException {
    try {
      qmp.call(
          "blockdev-add",
          Map.of(
              "driver",
              "blkdebug",
              "node-name",
              FILTER,
              "read-only",
              true,
              "image",
              node,
              "unshare-child-perms",
              List.of("write-unchanged")));
    } catch (QemuCommands.Refusal permissionInUse) {
      return Set.of();
    }
    try {
      return marked();
    } finally {
      var _ = Disks.delete(qmp, FILTER);
    }
  }

  private static Set<String> marked() throws IOException {
    return FileLocks.read().filesLockedAt(MARK);
  }
}
