package waves.scheduler;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Members;
import waves.control.proto.ToAgent;
import waves.net.Connection.Frame;
import waves.net.Revocations;

/**
 * What every agent must know of the schedulers and of who is revoked, as frames that all their
 * connections share. An agent adds up the revocations that it hears of, so they go in pieces, and
 * each only once. Use it on the loop.
 */
final class MemberNews {
  /** An identity has at most 255 characters of four bytes, so these fill half a frame. */
  private static final int REVOCATIONS_A_FRAME = 500;

  private Members members = Members.getDefaultInstance();
  private Map<String, Long> revoked = Map.of();
  private @Nullable List<Frame<ToAgent>> whole = List.of();

  /** Returns what the agents that are connected must be told. */
  List<Frame<ToAgent>> change(Consumer<Members.Builder> change) {
    Members.Builder next = members.toBuilder();
    change.accept(next);
    if (next.build().equals(members)) {
      return List.of();
    }
    members = next.build();
    whole = null;
    return frames(Set.of());
  }

  /** Returns what the agents that are connected must be told. */
  List<Frame<ToAgent>> revoke(Revocations all) {
    Map<String, Long> before = revoked;
    revoked = all.ofServers().epochMsByIdentity();
    if (revoked.equals(before)) {
      return List.of();
    }
    whole = null;
    return frames(
        Maps.filterEntries(revoked, each -> !each.getValue().equals(before.get(each.getKey())))
            .entrySet());
  }

  /** For an agent that has just connected. */
  List<Frame<ToAgent>> whole() {
    if (whole == null) {
      whole = frames(revoked.entrySet());
    }
    return whole;
  }

  private List<Frame<ToAgent>> frames(Set<Map.Entry<String, Long>> revocations) {
    return revocations.isEmpty()
        ? List.of(frame(List.of()))
        : Lists.partition(List.copyOf(revocations), REVOCATIONS_A_FRAME).stream()
            .map(this::frame)
            .toList();
  }

  private Frame<ToAgent> frame(List<Map.Entry<String, Long>> revocations) {
    Members.Builder piece = members.toBuilder();
    revocations.forEach(each -> piece.putRevokedEpochMs(each.getKey(), each.getValue()));
    return new Frame<>(ToAgent.newBuilder().setMembers(piece).build());
  }
}
