package waves.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.audit.evidence.Event;

/**
 * The false things that a cluster has been told, or could not help believing. Status may repeat one
 * of them until its agents have had time to look. Every other answer goes to the audit.
 */
final class Hearsay {
  /** The time for agents to find what the files got wrong, once they have been put right. */
  static final double CORRECTED_WITHIN_S = 30;

  /** {@code host} is empty for a VM that the cluster need not know. */
  private record Claim(String host, double fromS, Lasts lasts) {}

  private enum Lasts {
    UNTIL_SEEN,
    UNTIL_CORRECTED,
    FOR_GOOD
  }

  private final ListMultimap<String, Claim> claims = ArrayListMultimap.create();
  private double correctedAtS = Double.POSITIVE_INFINITY;
  private int repeats;

  /** Files put the VM on a host that does not run it. */
  void misplaced(String vm, String host, double nowS) {
    claims.put(vm, new Claim(host, nowS, Lasts.UNTIL_CORRECTED));
  }

  void leftOut(String vm, double nowS) {
    misplaced(vm, "", nowS);
  }

  /** The guest has been booted anew, and no agent has listed it yet. */
  void bootedElsewhere(String vm, String knownHost, double nowS) {
    claims.put(vm, new Claim(knownHost, nowS, Lasts.UNTIL_SEEN));
  }

  /** The guest has lived and died out of the agents' sight, and was last known on this host. */
  void diedUnseen(String vm, String knownHost, double bootedAtS) {
    claims.put(vm, new Claim(knownHost, bootedAtS, Lasts.FOR_GOOD));
  }

  void corrected(double nowS) {
    correctedAtS = nowS;
  }

  /** How many reads {@link #sift} has found to repeat a claim. */
  int repeats() {
    return repeats;
  }

  /** The evidence, without the reads that only repeat a claim. */
  List<Event> sift(List<Event> evidence) {
    List<Event> kept = new ArrayList<>();
    Map<String, String> hosts = new HashMap<>();
    for (Event event : evidence) {
      if (event instanceof Event.Running running) {
        hosts.put(running.vm(), running.host());
      } else if (event instanceof Event.StatusRead read && isTrue(read, hosts)) {
        claims
            .get(read.vm())
            .removeIf(claim ->
                claim.lasts != Lasts.UNTIL_CORRECTED
                    && claim.fromS < read.sentS()
                    && !claim.host.equals(read.host())
                    && !mayRestOnOvertakingFiles(read, claim, evidence));
      }
      if (event instanceof Event.StatusRead read && !isTrue(read, hosts) && repeatsAClaim(read)) {
        repeats++;
        if (isPastKnowing(read)) {
          kept.add(withHost(read, hosts.getOrDefault(read.vm(), "")));
        }
      } else if (event instanceof Event.Closed closed) {
        kept.add(new Event.Closed(closed.atS(), closed.witness(), kept.size() - 1));
      } else {
        kept.add(event);
      }
    }
    return kept;
  }

  /**
   * Whether files from after the claim had been sent, and older ones were yet to be answered. A
   * true read may then repeat the newer, and does not show that any agent has listed the guest.
   */
  private static boolean mayRestOnOvertakingFiles(
      Event.StatusRead read, Claim claim, List<Event> evidence) {
    boolean newer = false;
    boolean older = false;
    for (Event event : evidence) {
      if (event instanceof Event.Request files
          && files.action() == Event.Action.HALLS
          && files.outcome() != Event.Outcome.REFUSED) {
        newer |= claim.fromS <= files.sentS() && files.sentS() <= read.atS();
        older |= files.sentS() < claim.fromS && read.atS() < files.atS();
      }
    }
    return newer && older;
  }

  /** No later read will do better, so all but the host is judged. */
  private boolean isPastKnowing(Event.StatusRead read) {
    return read.sentS() >= correctedAtS;
  }

  private static Event.StatusRead withHost(Event.StatusRead read, String host) {
    var standing =
        read.standing() == Event.Standing.MOVED ? Event.Standing.UNREQUESTED : read.standing();
    return new Event.StatusRead(read.sentS(), read.atS(), read.vm(), host, standing, read.reason());
  }

  private static boolean isTrue(Event.StatusRead read, Map<String, String> hosts) {
    return read.host().equals(hosts.get(read.vm()));
  }

  private boolean repeatsAClaim(Event.StatusRead read) {
    return claims.get(read.vm()).stream()
        .anyMatch(claim ->
            claim.host.equals(read.host())
                && claim.fromS <= read.atS()
                && (claim.lasts == Lasts.FOR_GOOD || read.sentS() < correctedAtS));
  }
}
