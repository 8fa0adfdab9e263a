package waves.scheduler.api;

import java.util.List;
import waves.control.proto.Reply;

/**
 * The committed answer to a command. Every repeat of its id gets the same one.
 *
 * @param accepted if false, nothing changed, for the reason in the message
 * @param vms how many it applied to, group mates included
 * @param continuing VMs that a cancel left going, because their group is split
 */
public record Ack(
    String id, boolean accepted, String message, int vms, long epochMs, List<String> continuing) {
  /** How the refusal of an evacuation that would not fit begins. */
  public static final String MISFIT = "the hall does not fit";

  public static Ack of(String id, Reply reply) {
    return new Ack(
        id,
        reply.getResult() == Reply.Result.ACCEPTED,
        reply.getMessage(),
        reply.getVms(),
        reply.getEpochMs(),
        List.copyOf(reply.getContinuingList()));
  }
}
