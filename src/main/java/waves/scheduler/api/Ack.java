package waves.scheduler.api;

import java.util.List;
import java.util.Objects;
import waves.control.proto.Reply;

/**
 * The committed answer to a command. Every repeat of its id gets the same one.
 *
 * @param accepted if false, nothing changed, for the reason in the message
 * @param doesNotFit it refuses a sound evacuation, which would block a VM or miss its deadline
 * @param notKnown it is such a refusal, but only because it is not known whether the hall fits
 * @param vms how many it applied to, group mates included
 * @param request the id of the request with a name that a {@code move} or a {@code rebalance}
 *     opened, or 0
 * @param continuing VMs that a cancel left going, because their group is split
 * @param changes what the command's files changed, in a few lines
 */
public record Ack(
    String id,
    boolean accepted,
    boolean doesNotFit,
    boolean notKnown,
    String message,
    int vms,
    long epochMs,
    long request,
    List<String> continuing,
    List<String> changes) {
  /** Begins the logged reason of a refusal that is {@link #notKnown}, and so identifies it. */
  public static final String NOT_KNOWN = "it is not known whether the hall fits";

  /** An earlier scheduler names no changes. */
  public Ack {
    changes = Objects.requireNonNullElse(changes, List.of());
  }

  public static Ack of(String id, Reply reply) {
    return new Ack(
        id,
        reply.getResult() == Reply.Result.ACCEPTED,
        reply.getDoesNotFit(),
        reply.getDoesNotFit() && reply.getMessage().startsWith(NOT_KNOWN),
        reply.getMessage(),
        reply.getVms(),
        reply.getEpochMs(),
        reply.getRequest(),
        List.copyOf(reply.getContinuingList()),
        List.copyOf(reply.getChangesList()));
  }
}
