package waves.control.leader.poweroff;

import java.util.List;
import waves.control.leader.storage.Finding;
import waves.control.ledger.PowerOff.State;
import waves.control.ledger.PowerOff.Verdict;
import waves.control.proto.Request;

/**
 * What a leader's witnesses say of one host, and the one rule that weighs them. A host is safe or
 * empty only if the log and its listing have no objection, and every witness is clear. Reads,
 * events and commands all repeat these verdicts. Any thread may read it.
 *
 * @param proof whether it has listed its guests for this read, or is off and was dialled in vain
 * @param cloud whether a control plane may be putting a guest there
 * @param outsiders whether a host that the inventory lacks may stand in its rack
 * @param rackDisks what it and the stores of its rack serve
 * @param drainDisks what it and the stores that its drains take down serve
 * @param shutOff whether it holds shut-off VMs that no `waves leave` covers
 * @param rackLeavesShutOff the request that empties its rack leaves all shut-off VMs behind
 * @param offOutsiders the hosts that the inventory lacks, that may stand in its rack, and that were
 *     declared off
 */
public record Evidence(
    Finding proof,
    Finding cloud,
    Finding outsiders,
    Finding rackDisks,
    Finding drainDisks,
    Finding shutOff,
    boolean rackLeavesShutOff,
    List<String> offOutsiders) {
  private static final Finding UNASKED = Finding.unknown("no leader has checked it");

  /** For a host that no witness was asked about. */
  public static final Evidence NONE =
      new Evidence(UNASKED, UNASKED, UNASKED, UNASKED, UNASKED, Finding.CLEAR, false, List.of());

  /** What the log says of the guests of a host that files have dropped. */
  public static final Verdict NO_VMS = new Verdict(State.EMPTY, null);

  /** Whether it may lose power with its rack, given the verdict on its own guests. */
  public Verdict forRack(Verdict guests) {
    return weigh(guests, rackDisks.and(rackLeavesShutOff ? Finding.CLEAR : shutOff));
  }

  /** Whether it is empty for a drain that has it out. */
  public Verdict forDrain(Verdict guests, Request drain) {
    return weigh(guests, disksAtRisk(drain).and(shutOffAtRisk(drain)));
  }

  /** The operator may have said that the storage survives the drain. */
  public Finding disksAtRisk(Request drain) {
    return drain.getRedundantStorage() ? Finding.CLEAR : drainDisks;
  }

  /** The operator may have said that the drain leaves shut-off VMs where they are. */
  public Finding shutOffAtRisk(Request drain) {
    return drain.getLeaveShutOff() ? Finding.CLEAR : shutOff;
  }

  private Verdict weigh(Verdict guests, Finding disks) {
    if (guests.reason() != null) {
      return guests;
    }
    Finding held = disks.and(outsiders);
    if (held.kind() == Finding.Kind.OCCUPIED) {
      return new Verdict(State.OCCUPIED, held.reason());
    }
    Finding all = outsiders.and(disks).and(proof).and(cloud);
    return switch (all.kind()) {
      case CLEAR -> guests;
      case UNKNOWN -> new Verdict(State.UNKNOWN, all.reason());
      case RESERVED, OCCUPIED -> new Verdict(State.RESERVED, all.reason());
    };
  }
}
