package waves.released.format3;

import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Command;
import waves.released.format3.proto.Entry;
import waves.released.format3.proto.Reply;

/** Turns away a command whose sender was revoked between its passing the API and its commit. */
final class Senders {
  private Senders() {}

  /**
   * The reply to such a command, which leaves no trace: it neither takes an id nor learns of one.
   */
  static @Nullable Reply refusal(Ledger ledger, Entry entry) {
    Command command = entry.getCommand();
    String sender = "operator:" + command.getUser();
    if (!ledger.format().atLeast(Format.V3)
        || !command.hasUserIssuedEpochMs()
        || command.getUserIssuedEpochMs()
            > ledger.settings().getRevokedEpochMsOrDefault(sender, Long.MIN_VALUE)) {
      return null;
    }
    return Reply.newBuilder()
        .setResult(Reply.Result.REFUSED)
        .setMessage("this certificate of " + sender + " is revoked")
        .setEpochMs(entry.getEpochMs())
        .build();
  }
}
