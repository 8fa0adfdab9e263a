package waves.control.ledger;

import static java.util.stream.Collectors.toSet;
import static waves.site.Problems.quote;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.Guest;
import waves.control.proto.Leave;
import waves.control.proto.LeftVm;
import waves.control.proto.Listing;
import waves.control.proto.Reply;
import waves.control.proto.Request;
import waves.site.Host;

/**
 * The shut-off VMs that the operator leaves on their hosts, by {@code waves leave} or by a
 * request's {@code --leave-shut-off}. Such a VM is not moved, and the ledger counts it as gone. A
 * decision of {@code waves leave} is logged with the host. It ends when the VM is started or
 * removed, or when the drain for which it was made gives the host back.
 */
public record ShutOffVms(Ledger ledger) {
  /** The host's shut-off VMs that stay, though no `waves leave` covers them. */
  public List<String> notLeft(String host, @Nullable Listing listing) {
    Set<String> left = leftByName(host);
    return new ShutOffDefinitions(ledger)
        .staying(host, listing).stream().filter(vm -> !left.contains(vm)).toList();
  }

  /**
   * Those that a `waves leave` covers, and that may have been used since. They do not move, but
   * their newest data has not been given up.
   */
  public List<String> leftInDoubt(String host, @Nullable Listing listing) {
    AgentState agent = ledger.agent(host);
    if (agent.getLeftCount() == 0) {
      return List.of();
    }
    Listing known = listing == null ? Listing.getDefaultInstance() : listing;
    Set<String> named = Set.copyOf(known.getShutOffList());
    Map<String, Guest> described = ShutOffDefinitions.described(known.getShutOffGuestsList());
    return agent.getLeftList().stream()
        .filter(one -> stands(one, host))
        .filter(one ->
            one.getDoubted()
                || (named.contains(one.getVm())
                    && !UseSinceLogged.of(agent, described.get(one.getVm())).upholdsLeaving(agent)))
        .map(LeftVm::getVm)
        .distinct()
        .toList();
  }

  private Set<String> leftByName(String host) {
    Set<String> left = new HashSet<>();
    for (LeftVm one : ledger.agent(host).getLeftList()) {
      if (stands(one, host)) {
        left.add(one.getVm());
      }
    }
    return left;
  }

  private boolean stands(LeftVm decision, String name) {
    if (!decision.getOfEvacuation()) {
      return decision.getDrain() == 0 || drainsOf(name).contains(decision.getDrain());
    }
    // A later request that empties the host goes by its own option.
    Fleet fleet = ledger.fleet();
    return !(fleet.findHost(name) instanceof Host host && isEvacuated(host))
        && drainsOf(name).stream().allMatch(id -> fleet.hostDrains().get(id).getLeaveShutOff());
  }

  /**
   * Call it as an evacuation ends, while it still has its hosts. The VMs that its {@code
   * --leave-shut-off} has left stay left, since their racks may have lost power.
   */
  void outlastEvacuation() {
    for (Host host : ledger.fleet().racksToEmpty().values()) {
      if (isEvacuated(host)) {
        setLeftByEvacuation(
            ledger.agent(host.name()), rackLeavesAll(host) ? shutOffOn(host.name()) : List.of());
      }
    }
  }

  /** Ends what {@link #outlastEvacuation} has kept, when the evacuation's halls change. */
  void forgetEvacuation() {
    List.copyOf(ledger.agents()).forEach(agent -> setLeftByEvacuation(agent, List.of()));
  }

  private void setLeftByEvacuation(AgentState agent, List<String> vms) {
    List<LeftVm> left = new ArrayList<>(agent.getLeftList());
    left.removeIf(LeftVm::getOfEvacuation);
    vms.forEach(vm -> left.add(LeftVm.newBuilder().setVm(vm).setOfEvacuation(true).build()));
    if (agent.getIncarnation() > 0 && !left.equals(agent.getLeftList())) {
      ledger.putAgent(agent.toBuilder().clearLeft().addAllLeft(left).build());
    }
  }

  /** Tells which VMs are to stay on the host if they are shut off there. */
  public Predicate<String> leftOn(String name) {
    return ledger.fleet().findHost(name) instanceof Host host && rackLeavesAll(host)
        ? _ -> true
        : leftByName(name)::contains;
  }

  /** Whether the VM is no longer one to move only because it is left on its host. */
  public boolean isLeft(VmState vm) {
    String host = vm.host().name();
    return !vm.present()
        && ledger.agent(host).getShutOffList().contains(vm.name())
        && leftOn(host).test(vm.name());
  }

  /**
   * Whether a {@link VmState#stranded stranded} VM has no more use for its disks, because its host
   * is back without it, or it {@linkplain #mayLoseStorage may lose them}.
   */
  public boolean isGivenUp(VmState vm, Set<Long> drains) {
    AgentState agent = ledger.agent(vm.host().name());
    return !(agent.getOff() || agent.getShutOffList().contains(vm.name()))
        || mayLoseStorage(vm.host().name(), vm.name(), drains);
  }

  /**
   * Whether the operator has accepted that a VM which is shut off on this host loses its storage. A
   * drain may be for a mere reboot, so a VM that is left for one still needs any storage but what
   * that drain takes down.
   *
   * @param drains those for which the storage is to lose power
   */
  public boolean mayLoseStorage(String host, String vm, Set<Long> drains) {
    return mayLoseStorage(host, vm, drains, null);
  }

  /** The same, with the VM's definition as a listing has it that the log may have yet to hear. */
  public boolean mayLoseStorage(String host, String vm, Set<Long> drains, @Nullable Guest latest) {
    Fleet fleet = ledger.fleet();
    if (fleet.findHost(host) instanceof Host listed
        && rackLeavesAll(listed)
        && (isEvacuated(listed)
            || fleet.hostDrains().havingOut(host).stream()
                .anyMatch(drain -> drains.contains(drain.getId())))) {
      return true;
    }
    AgentState agent = ledger.agent(host);
    if (latest != null && !UseSinceLogged.of(agent, latest).upholdsLeaving(agent)) {
      return false;
    }
    return agent.getLeftList().stream()
        .anyMatch(one ->
            one.getVm().equals(vm)
                && !one.getDoubted()
                && (one.getDrain() == 0 || drains.contains(one.getDrain()))
                && stands(one, host));
  }

  /**
   * The servers that a control plane has at rest on hosts with agents, and whose disks no agent has
   * ever seen, since they have had no definition. Each is given as its name and its host.
   *
   * @param drains those for which storage is to lose power
   */
  public Stream<Map.Entry<String, String>> neverDefined(Set<Long> drains) {
    var servers = new IdleServers(ledger);
    return ledger.fleet().cloud().hostsWithIdle().stream()
        .flatMap(host -> servers.neverDefined(host).map(vm -> Map.entry(vm, host)))
        .filter(server -> !mayLoseStorage(server.getValue(), server.getKey(), drains));
  }

  /** The ids of the drains for which any VM may be left. */
  public Set<Long> leavingDrains() {
    return Stream.concat(
            ledger.fleet().hostDrains().open().stream()
                .filter(Request::getLeaveShutOff)
                .map(Request::getId),
            ledger.agentsWithShutOffVms().stream()
                .flatMap(agent -> agent.getLeftList().stream())
                .map(LeftVm::getDrain))
        .collect(toSet());
  }

  /** Calls off the moves of the VMs that an entry has left. One that is committed goes on. */
  void releaseLeft(AttemptEntries moves, Presences presences) {
    Fleet fleet = ledger.fleet();
    Map<String, Predicate<String>> left = new HashMap<>();
    boolean released = false;
    for (VmState vm : fleet.get(fleet.shutOff())) {
      String host = vm.host().name();
      if (left.computeIfAbsent(host, this::leftOn).test(vm.name())
          && !ledger.attempts().mayRevert(vm.name())) {
        String reason = "it is left shut off on " + host;
        ledger.attempts().ofVm(vm.name()).stream()
            .filter(AttemptEntries::undecided)
            .toList()
            .forEach(attempt -> moves.abort(attempt, reason));
        presences.release(fleet.get(vm.name()), reason);
        released = true;
      }
    }
    if (released) {
      ledger.revise();
    }
  }

  /**
   * Whether the host's rack may be safe with any shut-off VMs in it, by {@code --leave-shut-off}. A
   * drain's option does not overrule an evacuation, since that drain may be for a mere reboot.
   */
  public boolean rackLeavesAll(Host host) {
    Fleet fleet = ledger.fleet();
    long evacuation = fleet.scopes().emptying(host);
    List<Request> requests =
        evacuation != 0
            ? List.of(fleet.requests().get(evacuation))
            : fleet.hostDrains().havingOut(host.name());
    return !requests.isEmpty() && requests.stream().allMatch(Request::getLeaveShutOff);
  }

  /** Whether an evacuation empties the host, which then loses power for more than a drain. */
  public boolean isEvacuated(Host host) {
    return ledger.fleet().scopes().emptying(host) != 0;
  }

  /** Applies `waves leave`. */
  Reply.Builder apply(Leave command, EventEntries events) throws Refusal {
    List<AgentState> changed = requireKnown(command);
    int count = 0;
    for (AgentState agent : changed) {
      String host = agent.getHost();
      List<String> vms = named(command, host);
      List<LeftVm> left = new ArrayList<>(agent.getLeftList());
      left.removeIf(one -> vms.contains(one.getVm()));
      List<Long> drains = occasions(host);
      for (String vm : vms) {
        if (!command.getUndo()) {
          drains.forEach(drain -> left.add(LeftVm.newBuilder().setVm(vm).setDrain(drain).build()));
        }
        events.ofLeaving(vm, host, command.getUndo());
      }
      ledger.putAgent(agent.toBuilder().clearLeft().addAllLeft(left).build());
      count += vms.size();
    }
    ledger.revise();
    return Reply.newBuilder()
        .setVms(count)
        .setMessage(count == 0 ? "no VM is listed as shut off there" : "");
  }

  /** Returns the hosts on which the command names a shut-off VM. */
  private List<AgentState> requireKnown(Leave command) throws Refusal {
    if (command.getVmsCount() + command.getHostsCount() == 0) {
      throw new Refusal("name the shut-off VMs to leave, or their hosts with --host");
    }
    for (String host : command.getHostsList()) {
      if (ledger.agent(host).getIncarnation() == 0 && ledger.fleet().findHost(host) == null) {
        throw new Refusal("there is no host " + quote(host));
      }
    }
    Set<String> found = new HashSet<>();
    List<AgentState> hosts = new ArrayList<>();
    for (AgentState agent : ledger.agents()) {
      List<String> vms = named(command, agent.getHost());
      if (!vms.isEmpty()) {
        found.addAll(vms);
        hosts.add(agent);
      }
    }
    for (String vm : command.getVmsList()) {
      if (!found.contains(vm)) {
        throw new Refusal(
            "no host lists %s as shut off; `waves racks` and `waves drains` name the VMs that are"
                .formatted(quote(vm)));
      }
    }
    return hosts;
  }

  private List<String> named(Leave command, String host) {
    return shutOffOn(host).stream()
        .filter(vm -> command.getHostsList().contains(host) || command.getVmsList().contains(vm))
        .toList();
  }

  private List<String> shutOffOn(String host) {
    Set<String> rows = ledger.fleet().residents(host);
    return Stream.concat(
            ledger.agent(host).getShutOffList().stream(),
            new IdleServers(ledger).on(host).stream().filter(vm -> !rows.contains(vm)))
        .distinct()
        .toList();
  }

  /**
   * A decision made now lasts for the turn of each of these drains, or with 0 until the VM's start.
   */
  private List<Long> occasions(String name) {
    boolean isEvacuated = ledger.fleet().findHost(name) instanceof Host host && isEvacuated(host);
    return isEvacuated || drainsOf(name).isEmpty() ? List.of(0L) : drainsOf(name);
  }

  /** The ids of the drains that have the host out, or have yet to take it out. */
  private List<Long> drainsOf(String host) {
    return ledger.fleet().hostDrains().open().stream()
        .filter(drain -> drain.getOutList().contains(host) || drain.getWaitingList().contains(host))
        .map(Request::getId)
        .toList();
  }
}
