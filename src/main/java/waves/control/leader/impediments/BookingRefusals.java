package waves.control.leader.impediments;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.control.leader.leases.LeaderAttempt;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.cost.Impediments.Refusal;
import waves.planner.work.Obstacle;
import waves.site.Shell;

/**
 * The moves that the control plane has refused lately. Each refusal of a VM stands twice as long as
 * its last. Nothing here is logged: a new leader asks again.
 */
public final class BookingRefusals {
  private static final double FIRST_GUEST_S = 5;
  private static final double FIRST_HOST_S = 30;
  private static final double LONGEST_S = 600;

  /** A VM is called blocked once it has itself been refused so often. */
  private static final int MOST_RESTS = 3;

  /** After so many hosts in a row the VM rests too, since the fault is likely its own. */
  private static final int HOSTS_A_REST = 4;

  private static final class Refused {
    final Set<String> hosts = new TreeSet<>();
    String why = "";
    int hostCount;
    int rests;
    boolean hasNoHostLeft;
    double hostsUntilS = LeaderAttempt.NEVER;
    double restsUntilS = LeaderAttempt.NEVER;

    boolean isResting() {
      return restsUntilS < LeaderAttempt.NEVER;
    }
  }

  private final Map<String, Refused> byVm = new TreeMap<>();
  private final Runnable onChange;

  private final Predicate<String> hasHostLeft;

  BookingRefusals(Predicate<String> hasHostLeft, Runnable onChange) {
    this.hasHostLeft = hasHostLeft;
    this.onChange = onChange;
  }

  public void ofHost(String vm, String host, String why, double nowS) {
    Refused refused = byVm.computeIfAbsent(vm, _ -> new Refused());
    refused.why = why;
    refused.hosts.add(host);
    refused.hostsUntilS = nowS + Math.min(LONGEST_S, Math.scalb(FIRST_HOST_S, refused.hostCount++));
    refused.hasNoHostLeft = !hasHostLeft.test(vm);
    if (refused.hostCount % HOSTS_A_REST == 0) {
      ofGuest(vm, why, nowS);
    }
    onChange.run();
  }

  public void ofGuest(String vm, String why, double nowS) {
    Refused refused = byVm.computeIfAbsent(vm, _ -> new Refused());
    refused.why = why;
    refused.restsUntilS = nowS + Math.min(LONGEST_S, Math.scalb(FIRST_GUEST_S, refused.rests++));
    if (refused.rests >= MOST_RESTS) {
      onChange.run();
    }
  }

  boolean bars(String vm, String host) {
    return byVm.get(vm) instanceof Refused refused && refused.hosts.contains(host);
  }

  /** Why the VM is not to be booked just now, or null. */
  public @Nullable String rest(String vm) {
    return byVm.get(vm) instanceof Refused refused && refused.isResting() ? words(refused) : null;
  }

  private static String words(Refused refused) {
    return "the control plane did not move it (%s), and is asked again later"
        .formatted(refused.why);
  }

  /** Adds the VMs that are blocked, and the hosts that are barred to each VM. */
  void addTo(Map<String, Impediment> guests, Map<String, Refusal> refusals) {
    byVm.forEach((vm, refused) -> {
      if (refused.rests >= MOST_RESTS || refused.hasNoHostLeft) {
        var obstacle =
            new Obstacle(words(refused) + ", or at once", Shell.command("waves move", vm));
        guests.putIfAbsent(
            vm, new Impediment(obstacle, !refused.isResting() && !refused.hasNoHostLeft));
      }
      if (!refused.hosts.isEmpty()) {
        String need = "the control plane's consent, which it refused: " + refused.why;
        refusals.merge(vm, new Refusal(need, Set.copyOf(refused.hosts)), Refusal::and);
      }
    });
  }

  void forget(Predicate<String> vms) {
    if (byVm.keySet().removeIf(vms)) {
      onChange.run();
    }
  }

  void tick(double nowS) {
    for (Refused refused : byVm.values()) {
      if (nowS >= refused.hostsUntilS) {
        refused.hostsUntilS = LeaderAttempt.NEVER;
        refused.hosts.clear();
        refused.hasNoHostLeft = false;
        onChange.run();
      }
      if (nowS >= refused.restsUntilS) {
        refused.restsUntilS = LeaderAttempt.NEVER;
        if (refused.rests >= MOST_RESTS) {
          onChange.run();
        }
      }
    }
  }
}
