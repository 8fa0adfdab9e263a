package waves.scheduler.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.seeds.SeedFinding;
import waves.control.leader.storage.DiskFolders;
import waves.control.leader.storage.StayingFiles;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.SeedRoom;
import waves.control.ledger.WayBack;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.Command;
import waves.control.proto.DiskCopy;
import waves.control.proto.Entry;
import waves.control.proto.Evacuate;
import waves.control.proto.Reply;
import waves.control.proto.SetSchedule;
import waves.control.proto.SteerDrain;
import waves.control.proto.Transfer;
import waves.planner.Arrivals;
import waves.planner.Indexing;
import waves.planner.PlanInput;
import waves.planner.SeedForecast;
import waves.planner.SeedReview;
import waves.planner.assessment.Assessment;
import waves.planner.assessment.ClusterGaps;
import waves.planner.assessment.Fit;
import waves.planner.cost.Backlog;
import waves.planner.cost.Impediments;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.links.LinkState;
import waves.planner.model.Compression;
import waves.planner.model.PastMoves;
import waves.planner.model.Writes;
import waves.planner.order.SideWork;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.BadInput;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;

/**
 * Plans an {@code evacuate} or a {@code return} before it is given. It applies the command to a
 * copy of the ledger, so the plan goes by the very rules that the night will. A command that the
 * ledger refuses is {@link BadInput}.
 *
 * @param leastRoundTripS the halls are at least this far apart, whatever has been measured
 */
public record WhatIf(
    LedgerCopy copy,
    Measurements measurements,
    @Nullable SampledFlows traffic,
    double leastRoundTripS) {

  /** A command plans on its own machine, which spares the leader. */
  public static WhatIf fetch(ApiClient client, double leastRoundTripS) throws IOException {
    LedgerCopy copy = RollCall.await(client::ledger);
    return new WhatIf(
        copy, client.measurements(), copy.sampled() ? client.traffic() : null, leastRoundTripS);
  }

  /** The answer that the cluster would give to this command, which is not sent. */
  public static Ack tryOut(LedgerCopy copy, Command command) {
    return Ack.of(command.getId(), applyTo(copy.open(), command, copy.epochMs()));
  }

  private static Reply applyTo(Ledger own, Command command, long epochMs) {
    var entry = Entry.newBuilder().setVersion(Ledger.FORMAT_VERSION).setEpochMs(epochMs);
    return requireNonNull(own.apply(entry.setCommand(command).build()).reply());
  }

  /** With these files as the request's inventory. */
  public Result evacuate(Site files, Evacuate request) {
    return evacuate(request.toBuilder().setInventory(Inventories.encode(files)).build());
  }

  public Result evacuate(Evacuate request) {
    return new Result(request);
  }

  /** The site as the cluster will have it under these files, with each VM where it is now. */
  public Site site(Site files) {
    return evacuate(files, Evacuate.getDefaultInstance()).backlog.site();
  }

  /** The plan for emptying the whole hall from here. */
  public Assessment ofHall(Site files) {
    return evacuate(files, Evacuate.getDefaultInstance()).plan();
  }

  /** A forecast does not count on a retry's success. */
  private static Map<String, Impediment> inForce(List<LedgerCopy.Finding> findings) {
    Map<String, Impediment> byName = new HashMap<>();
    findings.forEach(one -> byName.put(one.name(), new Impediment(one.obstacle(), false)));
    return byName;
  }

  /** The evacuation as it would stand after one request. */
  public final class Result {
    private final Ledger ledger = copy.open();
    private final VmTable before = ledger.fleet().copyOfAll();
    private final Set<String> offBefore = ledger.controls().off();
    private final boolean turnsHalls;
    private final boolean isReturn;
    private final Backlog backlog;

    private Result(Evacuate request) {
      String from = ledger.fleet().site().evacuation().from();
      boolean movesNothing =
          request.hasInventory() && request.getInventory().getFromHall().isEmpty();
      Reply reply =
          apply(
              movesNothing
                  ? Command.newBuilder().setSurvey(request.getInventory())
                  : Command.newBuilder().setEvacuate(request));
      if (reply.getResult() != Reply.Result.ACCEPTED && request.hasStartEpochMs()) {
        // Only `schedule` can give another start to VMs that were all asked for already.
        reply = apply(Command.newBuilder().setEvacuate(request.toBuilder().clearStartEpochMs()));
        apply(
            Command.newBuilder()
                .setSetSchedule(
                    SetSchedule.newBuilder().setStartEpochMs(request.getStartEpochMs())));
      }
      if (reply.getResult() != Reply.Result.ACCEPTED) {
        throw new BadInput(reply.getMessage());
      }
      // The plan is of the night as it will go once it is let go. Until then no VM has a goal.
      apply(
          Command.newBuilder()
              .setSteerDrain(SteerDrain.newBuilder().setName(Goal.EVACUATION).setResume(true)));
      turnsHalls = !from.equals(ledger.fleet().site().evacuation().from());
      isReturn = request.getBack();
      backlog =
          DiskFolders.limiting(ledger, copy.folders(), copy.epochMs())
              .apply(SeedFinding.appliedTo(backlog().withDiskWrites(diskWrites()), copy.seeds()));
    }

    /** A plan is of the files as they are. Whether they are stale is for the cluster to say. */
    private Reply apply(Command.Builder command) {
      command.getOriginBuilder().setOverwrite(true);
      return applyTo(ledger, command.build(), copy.epochMs());
    }

    /** By VM, for all that would then be due. */
    public Map<String, Goal> goals() {
      return Maps.filterValues(backlog.goals(), goal -> !backlog.isOfHostDrain(goal));
    }

    /** Whether any of them is not due already. */
    public boolean addsVms() {
      if (goals().isEmpty()) {
        return !arriving().isEmpty();
      }
      return !before.stream()
          .filter(VmState::due)
          .filter(vm ->
              ledger.fleet().find(vm.name()) instanceof VmState now
                  && now.askedHall().equals(vm.askedHall()))
          .map(VmState::name)
          .collect(toSet())
          .containsAll(goals().keySet());
    }

    public Assessment plan() {
      return plan(0);
    }

    /** After so much more preparation. */
    public Assessment plan(double preparedS) {
      return Assessment.of(
          SeedForecast.after(preparedS, reviewed(), links()),
          writes(),
          links(),
          pastMoves(),
          copy.agents().stream()
                  .filter(LedgerCopy.Abilities::tellsNeeds)
                  .map(LedgerCopy.Abilities::host)
                  .collect(toSet())
              ::contains,
          stayingFiles(),
          new ClusterGaps(Set.copyOf(copy.silentHosts()), unjoinedHosts(), true),
          SideWork.IN_TURN);
    }

    private Set<String> unjoinedHosts() {
      return ledger.fleet().site().hosts().stream()
          .map(Host::name)
          .filter(host -> ledger.agent(host).getIncarnation() == 0 && !ledger.agent(host).getOff())
          .collect(toSet());
    }

    /** A quicker verdict than {@link #plan}'s, with only the unknowns that stop an evacuation. */
    public Fit fit() {
      var gaps = new ClusterGaps(Set.copyOf(copy.silentHosts()), Set.of(), false);
      return Fit.of(Indexing.withinStorage(reviewed()), writes(), links(), pastMoves(), gaps)
          .despite(stayingFiles());
    }

    private List<Obstacle> stayingFiles() {
      return isReturn || goals().isEmpty() ? List.of() : StayingFiles.onEmptiedStores(ledger);
    }

    private Backlog reviewed() {
      Set<String> refused =
          Sets.filter(
              backlog.disks().keySet(),
              vm ->
                  ledger.transfers().seedOf(vm) instanceof Transfer seed
                      && !SeedRoom.mayFollow(ledger, ledger.fleet().get(vm), seed));
      Backlog seeded = SeedReview.outcome(new PlanInput(backlog, writes(), links()), refused);
      return Arrivals.after(arriving(), new PlanInput(seeded, writes(), links()));
    }

    /** The guests that open drains may bring into the hall until its night begins. */
    private Set<String> arriving() {
      Fleet fleet = ledger.fleet();
      String hall = fleet.site().evacuation().from();
      if (!ledger.emptying().getWholeHall() || ledger.controls().startEpochMs() <= copy.epochMs()) {
        return Set.of();
      }
      return fleet.hostDrains().all().stream()
          .filter(drain -> drain.getEndedEpochMs() == 0)
          .filter(drain -> drain.getToHallsList().contains(hall))
          .flatMap(
              drain -> Stream.concat(drain.getOutList().stream(), drain.getWaitingList().stream()))
          .flatMap(host -> fleet.allOn(host).stream())
          .flatMap(vm ->
              vm.group().isEmpty()
                  ? Stream.of(vm)
                  : fleet.members(vm.group()).stream().map(fleet::get))
          .filter(vm -> vm.present() && !vm.excluded() && !vm.host().hall().equals(hall))
          .map(VmState::name)
          .filter(vm -> !goals().containsKey(vm))
          .collect(toSet());
    }

    /**
     * An unknown VM, or a group that waits for one, has no goal in the ledger, but has in the plan.
     */
    private Backlog backlog() {
      Backlog all = ledger.backlog(ledger.clock().beginsEpochMs(copy.epochMs())).get();
      var halls = all.site().evacuation();
      Map<String, Impediment> stuck = stuckGuests();
      Map<String, Goal> goals = new LinkedHashMap<>();
      for (VmState vm : ledger.fleet().all()) {
        boolean outward = !vm.askedHall().equals(halls.from());
        boolean mayBeDue =
            vm.due()
                || (vm.missing() && !vm.excluded() && vm.standing() == VmState.Standing.PENDING);
        if (mayBeDue && (outward || isReturn)) {
          var own =
              new Goal(
                  outward ? halls.targets() : List.of(halls.from()),
                  vm.home(),
                  0,
                  null,
                  Goal.EVACUATION);
          Goal goal = vm.drainsOnly() ? own : all.goals().getOrDefault(vm.name(), own);
          goals.put(vm.name(), all.isOfHostDrain(goal) ? goal.forRequest(Goal.EVACUATION) : goal);
        } else if (ledger.diskRules().leftBehind(vm) instanceof Obstacle disks) {
          goals.put(
              vm.name(), new Goal(List.of(halls.from()), vm.home(), 0, null, Goal.EVACUATION));
          stuck.put(vm.name(), new Impediment(disks, false));
        }
        if (vm.heldBy() instanceof VmState.Absentee mate && mate.unknown()) {
          stuck.put(vm.name(), new Impediment(mate.obstacle(), false));
          stuck.put(mate.vm(), new Impediment(mate.obstacle(), false));
        }
      }
      // Drains take room and rate from the night.
      Map<String, Goal> drained =
          new LinkedHashMap<>(
              Maps.filterEntries(
                  all.goals(),
                  each -> !goals.containsKey(each.getKey()) && all.isOfHostDrain(each.getValue())));
      goals.putAll(drained);
      Map<String, Impediments.Refusal> refusals = refusals(goals.keySet());
      for (SeedFinding seed : copy.seeds()) {
        if (seed.failure() instanceof Obstacle failure
            && all.disks().get(seed.vm()) instanceof DiskMove move
            && !move.host().isEmpty()) {
          if (seed.byItsHost()) {
            String need =
                "disks that do not fail its copy, as those of %s do (see waves disks)"
                    .formatted(move.host());
            refusals.merge(
                seed.vm(),
                new Impediments.Refusal(need, Set.of(move.host())),
                Impediments.Refusal::and);
          } else {
            stuck.put(seed.vm(), new Impediment(failure, false));
          }
        }
      }
      copy.diskClashes()
          .forEach((name, why) -> {
            if (ledger.fleet().find(name) instanceof VmState vm
                && ledger.diskRules().copies(vm).stream()
                        .map(DiskCopy::getFromStore)
                        .filter(store -> !store.isEmpty())
                        .distinct()
                        .count()
                    > 1) {
              stuck.put(name, new Impediment(new Obstacle(why, null), false));
            }
          });
      Map<String, Compression> compressions = new HashMap<>();
      measurements
          .guests()
          .forEach(guest -> compressions.compute(guest.vm(), (_, _) -> guest.compression()));

      Site site = countedOnce(traffic == null ? all.site() : traffic.appliedTo(all.site()));
      return new Backlog(
          Impediments.labelled(measurements.exclusives().appliedTo(site), refusals),
          goals,
          Maps.filterKeys(all.inFlight(), drained::containsKey),
          all.controls(),
          copy.epochMs(),
          new Impediments(stuck, inForce(copy.hosts())),
          compressions,
          roundTripsS(site),
          Maps.filterKeys(all.disks(), goals::containsKey));
    }

    private Map<String, Impediments.Refusal> refusals(Set<String> vms) {
      Map<String, Impediments.Refusal> refusals = new HashMap<>();
      if (!turnsHalls) {
        measurements
            .refused()
            .forEach(some -> some.vms().forEach(vm -> refusals.put(vm, some.by())));
      }
      Map<String, Impediments.Refusal> bySource = copy.streamRefusals();
      for (String vm : vms) {
        if (bySource.get(ledger.fleet().get(vm).host().name())
            instanceof Impediments.Refusal others) {
          refusals.merge(vm, others, Impediments.Refusal::and);
        }
      }
      return refusals;
    }

    private Map<String, Impediment> stuckGuests() {
      Fleet fleet = ledger.fleet();
      Map<String, Impediment> stuck = inForce(copy.guests());
      for (LedgerCopy.Outgrown guest : copy.outgrown()) {
        if (fleet.find(guest.vm()) instanceof VmState vm && guest.fits(vm.listed())) {
          stuck.remove(guest.vm());
        }
      }
      for (String host : Sets.difference(offBefore, ledger.controls().off())) {
        String reason =
            "these new files list it on %s, which was declared off; take it out of vms.csv, or start that host's agent"
                .formatted(host);
        fleet
            .residents(host)
            .forEach(vm -> stuck.put(vm, new Impediment(new Obstacle(reason, null), false)));
      }
      return stuck;
    }

    /** A host's next listing will take off its excess whatever the new rows now count. */
    private Site countedOnce(Site site) {
      if (ledger.excessBytes().isEmpty()) {
        return site;
      }
      Map<String, Long> grown = new HashMap<>();
      before.stream()
          .filter(VmState::present)
          .forEach(vm -> grown.merge(vm.host().name(), -vm.vm().roomBytes(), Long::sum));
      ledger.fleet().all().stream()
          .filter(VmState::present)
          .forEach(vm -> grown.merge(vm.host().name(), vm.vm().roomBytes(), Long::sum));
      return site.withHosts(
          site.hosts().stream()
              .map(host ->
                  host.withMemory(
                      host.memoryBytes()
                          + Math.clamp(
                              grown.getOrDefault(host.name(), 0L),
                              0L,
                              ledger.excessBytes().getOrDefault(host.name(), 0L))))
              .toList());
    }

    private Map<String, Writes> writes() {
      Map<String, Writes> writes = new HashMap<>();
      for (Measurements.Guest guest : measurements.guests()) {
        if (ledger.fleet().find(guest.vm()) instanceof VmState vm) {
          double tailBytes = (double) vm.vm().memoryBytes() - guest.hotBytes();
          writes.put(
              vm.name(),
              new Writes(
                  guest.dirtyBytesPerS(), guest.hotBytes(), guest.tailBytesPerS(), tailBytes));
        }
      }
      return writes;
    }

    private Map<String, Double> diskWrites() {
      Map<String, Double> rates = new HashMap<>();
      measurements
          .guests()
          .forEach(guest -> rates.compute(guest.vm(), (_, _) -> guest.diskWriteBytesPerS()));
      return rates;
    }

    private Map<Hop, LinkState> links() {
      Site site = WayBack.outbound(ledger.fleet());
      var counted = Maps.uniqueIndex(measurements.countedLinks(), Measurements.CountedLink::link);
      Map<Hop, LinkState> links = new HashMap<>();
      for (Link link : site.links()) {
        Measurements.CountedLink both = counted.get(link.name());
        LinkState out = both == null ? LinkState.uncounted(link) : both.state();
        links.put(site.outward(link), out);
        links.put(
            site.outward(link).reversed(),
            both == null ? out : requireNonNullElse(both.back(), out));
      }
      return links;
    }

    /** Between each two halls, the longest of their paths that have a budget. */
    private Map<HallPair, Double> roundTripsS(Site site) {
      return site.longestBetweenHalls(path ->
          path.links().stream().allMatch(link -> ledger.controls().budgetBytesPerS(site, link) > 0)
              ? Math.max(leastRoundTripS, copy.roundTripsS().getOrDefault(path.name(), 0.0))
              : leastRoundTripS);
    }

    private PastMoves pastMoves() {
      List<PastMoves.Switchover> past =
          before.stream()
              .map(VmState::journey)
              .filter(one -> one.getSwitchedEpochMs() != 0 && one.hasFinalCopyS())
              .filter(one -> one.getPauseS() > 0 && !one.getPauseUnknown())
              .map(one ->
                  new PastMoves.Switchover(
                      one.getSwitchedEpochMs(), one.getPauseS(), one.getFinalCopyS()))
              .toList();
      return PastMoves.of(
          measurements.emptyShare(), measurements.startS(), measurements.sweepS(), past);
    }
  }
}
