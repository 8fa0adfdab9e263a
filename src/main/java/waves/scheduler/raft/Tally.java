package waves.scheduler.raft;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/** The first votes of one election. It is decided as soon as it is won, or can no longer be. */
final class Tally {
  final long term;

  private final Set<String> members;
  private final Predicate<Set<String>> isMajorityWith;
  private final Set<String> voters = new HashSet<>();
  private final Set<String> others = new HashSet<>();
  private final CompletableFuture<Boolean> won = new CompletableFuture<>();

  Tally(long term, Set<String> members, Predicate<Set<String>> isMajorityWith) {
    this.term = term;
    this.members = members;
    this.isMajorityWith = isMajorityWith;
  }

  /** A member that cannot be asked has not voted. */
  synchronized void count(String member, boolean voted) {
    (voted ? voters : others).add(member);
    if (isMajorityWith.test(voters)) {
      won.complete(true);
    } else if (!isMajorityWith.test(Sets.difference(members, others))) {
      won.completeExceptionally(new IOException("the election of term " + term + " is lost"));
    }
  }

  /** Fails if it is lost. Cancelling it affects no other caller. */
  Future<Boolean> won() {
    return won.copy();
  }
}
