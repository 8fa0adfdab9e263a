package waves.scheduler.api;

import java.util.List;
import waves.control.proto.Reply;

/**
 * The committed answer to a command. Every repeat of its id gets the same one.
 *
 * @param accepted if false, nothing changed, for the reason in the message
 * @param doesNotFit it refuses a sound evacuation, which would block a VM or miss its deadline
 * @param vms how many it applied to, group mates included
 * @param continuing VMs that a cancel left going, because their group is split
 */
public record Ack(
    String id,
    boolean accepted,
    boolean doesNotFit,
    String message,
    int vms,
    long epochMs,
    List<String> continuing) {
  public static Ack of(String id, Reply reply) {
    return new Ack(
        id,
        reply.getResult() == Reply.Result.ACCEPTED,
        reply.getDoesNotFit(),
        reply.getMessage(),
        reply.getVms(),
        reply.getEpochMs(),
        List.copyOf(reply.getContinuingList()));
  }
}
