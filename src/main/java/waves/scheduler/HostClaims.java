package waves.scheduler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import waves.control.leader.impediments.Misfit;
import waves.control.proto.Claim;
import waves.control.proto.CpuAnswer;
import waves.control.proto.Held;
import waves.scheduler.api.Cpus;

/**
 * Compares what guests claim on a host, such as a port or a name, with what the hosts have taken.
 * Two VMs with one claim are rivals, which the plan keeps apart. Whatever else has taken the thing
 * never moves, and so bars its host.
 */
final class HostClaims {
  private record Holder(String host, Held held) {}

  private record Claimant(String host, Claim claim) {}

  private record Finding(String words, SortedMap<String, String> objections) {}

  private final List<Claimant> claimants = new ArrayList<>();
  private final Map<String, String> uuids = new HashMap<>();
  private final ListMultimap<String, Holder> holdersByKey = ArrayListMultimap.create();

  /** By the words for a claim, the VMs that have it, if they are at least two. */
  private final SetMultimap<String, String> rivals = TreeMultimap.create();

  /** {@code runsOn} says whether the ledger has a VM on a host. Any other guest is a stray. */
  HostClaims(Map<String, CpuAnswer> answersByHost, BiPredicate<String, String> runsOn) {
    ListMultimap<String, Claim> exclusive = ArrayListMultimap.create();
    new TreeMap<>(answersByHost)
        .forEach((host, answer) -> {
          answer.getHeldList().forEach(held -> hold(host, held));
          for (Claim claim : answer.getClaimsList()) {
            if (runsOn.test(claim.getVm(), host)) {
              claimants.add(new Claimant(host, claim));
              if (!claim.getUuid().isEmpty()) {
                uuids.put(claim.getVm(), claim.getUuid());
              }
              if (!claim.getShared()) {
                exclusive.put(claim.getKey(), claim);
              }
            } else if (!claim.getShared()) {
              hold(host, heldByStray(claim));
            }
          }
        });
    exclusive.asMap().values().stream()
        .filter(same -> same.stream().map(Claim::getVm).distinct().count() > 1)
        .forEach(same -> same.forEach(claim -> rivals.put(claim.getWords(), claim.getVm())));
  }

  private void hold(String host, Held held) {
    holdersByKey.put(held.getKey(), new Holder(host, held));
  }

  private static Held heldByStray(Claim claim) {
    return Held.newBuilder()
        .setKey(claim.getKey())
        .setObjection(
            "its guest %s, which the inventory does not have there, has %s"
                .formatted(claim.getVm(), claim.getWords()))
        .build();
  }

  /** By VM, the words for each thing that another VM claims too. */
  Map<String, List<String>> contested() {
    Map<String, List<String>> byVm = new TreeMap<>();
    rivals.forEach((words, vm) -> byVm.computeIfAbsent(vm, _ -> new ArrayList<>()).add(words));
    return byVm;
  }

  /** The sets of rivals that have one of these VMs among them. */
  List<Cpus.Clash> clashes(Set<String> movers) {
    return Maps.filterValues(rivals.asMap(), vms -> vms.stream().anyMatch(movers::contains))
        .entrySet()
        .stream()
        .map(each -> new Cpus.Clash(each.getKey(), List.copyOf(each.getValue())))
        .toList();
  }

  /** The VMs that have claims, and that pass this test of a VM and its host. */
  Set<String> claimants(BiPredicate<String, String> test) {
    return claimants.stream()
        .filter(each -> test.test(each.claim.getVm(), each.host))
        .map(each -> each.claim.getVm())
        .collect(Collectors.toSet());
  }

  /**
   * The destinations on which something else has taken what one of these VMs claims.
   *
   * @param unsettled whether a VM has a move to or from a host under way, whose own copy takes such
   *     things there
   */
  List<Misfit> misfits(
      Set<String> movers, Set<String> destinations, BiPredicate<String, String> unsettled) {
    Map<Finding, Map<String, String>> found = new LinkedHashMap<>();
    for (Claimant each : claimants) {
      Claim claim = each.claim;
      if (movers.contains(claim.getVm())) {
        SortedMap<String, String> objections =
            objections(
                claim,
                host ->
                    destinations.contains(host)
                        && !host.equals(each.host)
                        && !unsettled.test(claim.getVm(), host));
        if (!objections.isEmpty()) {
          var finding =
              new Finding(claim.getWords() + (claim.getShared() ? "" : " free"), objections);
          found.computeIfAbsent(finding, _ -> new TreeMap<>()).put(claim.getVm(), each.host);
        }
      }
    }
    List<Misfit> misfits = new ArrayList<>();
    found.forEach(
        (finding, vms) -> misfits.add(new Misfit(finding.words, vms, finding.objections)));
    return misfits;
  }

  private SortedMap<String, String> objections(Claim claim, Predicate<String> asked) {
    SortedMap<String, String> objections = new TreeMap<>();
    for (Holder holder : holdersByKey.get(claim.getKey())) {
      boolean own =
          holder.held.getVm().equals(claim.getVm())
              && holder.held.getUuid().equals(uuids.get(claim.getVm()));
      if (!own && asked.test(holder.host)) {
        objections.putIfAbsent(holder.host, holder.held.getObjection());
      }
    }
    return objections;
  }
}
