package waves.control.host;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Attempt;
import waves.control.proto.Step;
import waves.control.proto.Transfer;

/**
 * The attempts that one incarnation remembers. Orders and outcomes reach no others, and a finished
 * attempt cannot be begun again, so a late message cannot touch a VM that has since moved.
 */
final class Sides {
  private final String host;
  private final HostEffects effects;

  /** Oldest first. A host has few, and goes through all of them for each report. */
  private final List<Side> all = new ArrayList<>();

  private final Map<String, Long> lastAttemptByVm = new HashMap<>();

  private final List<TransferSide> transfers = new ArrayList<>();
  private final Set<Long> settledTransfers = new HashSet<>();

  Sides(String host, HostEffects effects) {
    this.host = host;
    this.effects = effects;
  }

  @Nullable Side get(long attempt) {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).attempt.getId() == attempt) {
        return all.get(i);
      }
    }
    return null;
  }

  List<Side> all() {
    return all;
  }

  /**
   * Takes on an attempt that is new to this incarnation, and returns null for any other.
   *
   * @param mayAdopt it came with the welcome, which alone hands over a predecessor's attempts
   */
  @Nullable Side begin(Attempt attempt, long incarnation, boolean mayAdopt) {
    boolean sending = attempt.getSource().equals(host);
    long owner = sending ? attempt.getSourceIncarnation() : attempt.getDestinationIncarnation();
    boolean settled = sending ? attempt.getSourceSettled() : attempt.getDestinationSettled();
    boolean adopted = mayAdopt && owner < incarnation;
    if (settled
        || (owner != incarnation && !adopted)
        || attempt.getId() <= lastAttemptByVm.getOrDefault(attempt.getVm(), 0L)) {
      return null;
    }
    // A VM's next attempt shows that the log has settled this host's side of the last.
    forget(lastAttemptByVm.getOrDefault(attempt.getVm(), 0L));
    lastAttemptByVm.put(attempt.getVm(), attempt.getId());
    return add(attempt, adopted);
  }

  /**
   * Replaces a witness once the attempt is no longer doubted, and returns null until then. One that
   * awaits an answer stays, or its successor would take that answer for its own.
   */
  @Nullable Side relieve(UndecidedSide witness, Attempt attempt) {
    if (attempt.getDoubted() || witness.busy()) {
      return null;
    }
    all.remove(witness);
    return add(attempt, true);
  }

  private Side add(Attempt attempt, boolean adopted) {
    Side side =
        attempt.getDoubted()
            ? new UndecidedSide(attempt, effects)
            : attempt.getSource().equals(host)
                ? new Source(attempt, adopted, effects)
                : new Destination(attempt, adopted, effects);
    all.add(side);
    return side;
  }

  void forget(long attempt) {
    Side side = get(attempt);
    if (side != null && side.step == Step.DONE) {
      all.remove(side);
      if (side instanceof Destination destination && destination.keepsGuest()) {
        effects.landed(side.attempt);
      }
    }
  }

  List<TransferSide> transfers() {
    return transfers;
  }

  @Nullable TransferSide transfer(long id) {
    for (TransferSide side : transfers) {
      if (side.transfer.getId() == id) {
        return side;
      }
    }
    return null;
  }

  /** Takes the log's word on a transfer. Returns whether this host has a part in it to report. */
  boolean take(Transfer transfer) {
    boolean sending = transfer.getSource().equals(host);
    if (transfer(transfer.getId()) instanceof TransferSide known) {
      if (transfer.getEnded()) {
        known.end(transfer.getMayHaveRun());
      }
      return true;
    }
    return !(sending ? transfer.getSourceSettled() : transfer.getDestinationSettled())
        && !settledTransfers.contains(transfer.getId())
        && effects.transfers() instanceof TransferEffects able
        && transfers.add(new TransferSide(transfer, sending, able));
  }

  void forgetTransfer(long id, double nowS) {
    if (transfers.removeIf(side -> side.transfer.getId() == id && side.isDone(nowS))) {
      settledTransfers.add(id);
    }
  }

  boolean hasAttemptOf(String vm) {
    return get(lastAttemptByVm.getOrDefault(vm, 0L)) != null;
  }
}
