package waves.control.ledger;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.history.Details;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.DrainPauses;
import waves.control.ledger.rows.FleetIndex;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Action;
import waves.control.proto.AllowStaging;
import waves.control.proto.Attempt;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.DrainPause;
import waves.control.proto.Entry;
import waves.control.proto.Outcome;
import waves.control.proto.Reply;
import waves.control.proto.Revert;
import waves.control.proto.Ruling;
import waves.control.proto.SetBudget;
import waves.control.proto.SetVmLimits;
import waves.control.proto.SteerDrain;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Link;
import waves.site.Problems;
import waves.site.Shell;
import waves.site.Units;

/** Applies an operator's command once, and keeps who gave it, when, and the reply. */
record Commands(Ledger ledger, AttemptEntries moves, HostEntries hosts, long epochMs) {
  /** The answer to a command on which the ledger itself failed. */
  static final String FAILED =
      "the schedulers failed on this command, and it changed nothing; their logs have the fault";

  static final String NO_INVENTORY =
      "the cluster has no inventory yet; give it one with `waves survey SITE`";

  private static final double MOST_THROTTLE = 0.99;
  private static final int MOST_REVOKED = 10_000;
  private static final int MOST_REASON_CHARS = 4_000;

  /** The whole list goes to every agent that connects. Any 10,000 ASCII names keep to this. */
  private static final int MOST_REVOKED_BYTES = 2_700_000;

  private static final Pattern REVOCABLE =
      Pattern.compile("(agent|operator|scheduler|viewer):.{1,255}");
  private static final Set<Command.BodyCase> SETTINGS_ALONE =
      EnumSet.of(
          Command.BodyCase.SET_PAUSED,
          Command.BodyCase.SET_SCHEDULE,
          Command.BodyCase.SET_BUDGET,
          Command.BodyCase.ALLOW_STAGING,
          Command.BodyCase.CORDON,
          Command.BodyCase.LEAVE,
          Command.BodyCase.REVOKE);

  Reply apply(Entry entry, @Nullable InventoryIntake intake) {
    Command command = entry.getCommand();
    String sender = "operator:" + command.getUser();
    long revokedMs = ledger.settings().getRevokedEpochMsOrDefault(sender, Long.MIN_VALUE);
    if (command.hasUserIssuedEpochMs() && command.getUserIssuedEpochMs() <= revokedMs) {
      // It was revoked after the API took the command, which neither takes an id nor learns of one.
      return refusal("this certificate of " + sender + " is revoked", epochMs).build();
    }
    if (InventoryIntake.isOvertaken(entry, ledger.fleet().files())) {
      // As after a change of leader, its id stays free and its sender repeats it.
      return Reply.getDefaultInstance();
    }
    long fingerprint = Details.fingerprint(command);
    String kind = command.getBodyCase().name().toLowerCase(Locale.ROOT);
    Action earlier = ledger.history().action(command.getId());
    if (earlier != null && !command.getId().isEmpty()) {
      // The oldest snapshots have no fingerprints.
      boolean repeat =
          earlier.getFingerprint() == 0
              ? earlier.getKind().equals(kind)
              : earlier.getFingerprint() == fingerprint;
      boolean sameOptions =
          (!earlier.hasOptions() || earlier.getOptions() == Details.options(command))
              && (!earlier.hasMoreOptions()
                  || earlier.getMoreOptions() == Details.moreOptions(command))
              && (!earlier.hasNamesStart() || earlier.getNamesStart() == namesStart(command));
      String taken =
          "the id %s was used for `%s`; give each command an id of its own"
              .formatted(earlier.getId(), earlier.getDetail());
      return repeat && sameOptions ? earlier.getReply() : refusal(taken, epochMs).build();
    }
    if (!command.getId().isEmpty() && ledger.history().retired().contains(command.getId())) {
      String late =
          "the id %s was used by a command so old that its answer is no longer kept, so nothing was done now; see `waves status`, and give a new command an id of its own"
              .formatted(command.getId());
      return refusal(late, epochMs).build();
    }
    Reply.Builder reply;
    try {
      if (!entry.getVeto().isEmpty()) {
        throw new Refusal(entry.getVeto());
      }
      if (intake != null) {
        DrainOverlap.requireRoomIn(intake.site(), ledger.fleet());
      }
      SiteIndex before = ledger.fleet().files();
      boolean wasShut = intake != null && Inbound.of(ledger).filler().isEmpty();
      Set<String> openRacks = intake == null ? Set.of() : racksOfFilledStores();
      InventoryIntake.Difference files = intake == null ? null : intake.from(before);
      if (files != null) {
        ledger.ruleEdits().requireAware(command, files);
      }
      reply = carryOut(entry, intake).setResult(Reply.Result.ACCEPTED);
      if (files != null) {
        ledger.ruleEdits().note(command, files, epochMs);
        reply.addAllChanges(files.changes().get().lines());
      }
      if (!before.equals(ledger.fleet().files())) {
        boolean fromFiles = intake != null && !command.getEvacuate().getBack();
        addNote(reply, new OffHosts(ledger, moves, hosts).follow(before, fromFiles));
        addNote(reply, new DrainCommands(ledger, epochMs).followFiles());
        new TargetedMoves(ledger, epochMs).followFiles();
        if (wasShut) {
          keepShut(before);
        }
        keepStoresIdle(before, openRacks);
      }
      if (!SETTINGS_ALONE.contains(command.getBodyCase())) {
        ledger.followDrains();
      }
      moves.abortUnwanted("%s by %s".formatted(kind, command.getUser()));
    } catch (Refusal refusal) {
      // It may quote the command, and the history keeps it.
      String why = Ascii.truncate(String.valueOf(refusal.getMessage()), MOST_REASON_CHARS, "...");
      reply = refusal(why, epochMs).setDoesNotFit(entry.getDoesNotFit());
    }
    Action.Builder action =
        Action.newBuilder()
            .setId(command.getId())
            .setUser(command.getUser())
            .setKind(kind)
            .setDetail(Details.of(command))
            .setFingerprint(fingerprint)
            .setReply(reply.setEpochMs(epochMs));
    // An evacuation that is vetoed is logged without its inventory.
    if (entry.getVeto().isEmpty()) {
      action.setOptions(Details.options(command));
      action.setMoreOptions(Details.moreOptions(command));
    }
    if (command.hasDrain()) {
      action.setNamesStart(namesStart(command));
    }
    ledger.history().add(action.build());

    return action.getReply();
  }

  private static boolean namesStart(Command command) {
    return command.getDrain().getStartEpochMs() != 0;
  }

  /** Files that put a drain's host in the hall that is being emptied do not open the hall to it. */
  private void keepShut(SiteIndex before) {
    Fleet fleet = ledger.fleet();
    if (before.fromHall().equals(fleet.files().fromHall())
        && !Inbound.of(ledger).filler().isEmpty()) {
      fleet.keepHallShut();
    }
  }

  /** Nor do files open a store to disks, if its rack may have been called safe. */
  private void keepStoresIdle(SiteIndex before, Set<String> openRacks) {
    Fleet fleet = ledger.fleet();
    if (!before.fromHall().equals(fleet.files().fromHall())) {
      return;
    }
    ledger.revise();
    for (String rack : Sets.difference(racksOfFilledStores(), openRacks)) {
      List<String> hosts = fleet.racksToEmpty().get(rack).stream().map(Host::name).toList();
      if (hosts.stream().allMatch(host -> fleet.residents(host).isEmpty())) {
        fleet.scopes().keepEmpty(hosts);
        fleet.followScopes();
      }
    }
  }

  private Set<String> racksOfFilledStores() {
    return ledger.diskRules().filledRacks(ledger.fleet().files());
  }

  /** The reply to a command that changes nothing. */
  static Reply.Builder refusal(String why, long epochMs) {
    return Reply.newBuilder().setResult(Reply.Result.REFUSED).setMessage(why).setEpochMs(epochMs);
  }

  /** Says why moves that were accepted will not begin now. */
  private Reply.Builder withHoldUp(Reply.Builder reply) {
    Controls controls = ledger.controls();
    if (reply.getVms() > 0 && controls.holds(epochMs)) {
      String holdUp =
          controls.paused()
              ? "nothing moves until `waves resume`"
              : "nothing moves before " + Details.time(controls.startEpochMs());
      addNote(reply, holdUp);
    } else if (reply.getVms() > 0 && !ledger.fleet().evacuationPaused().isEmpty()) {
      addNote(reply, "nothing leaves the hall until `waves drain --resume evacuation`");
    }
    return reply;
  }

  /** The same for a request that has a clock of its own. */
  private Reply.Builder withPause(Reply.Builder reply) {
    addNote(reply, ledger.controls().paused() ? "nothing moves until `waves resume`" : "");
    return reply;
  }

  static void addNote(Reply.Builder reply, String note) {
    if (!note.isEmpty()) {
      reply.setMessage(reply.getMessage().isEmpty() ? note : reply.getMessage() + "; " + note);
    }
  }

  private Reply.Builder carryOut(Entry entry, @Nullable InventoryIntake intake) throws Refusal {
    Command command = entry.getCommand();
    if (!ledger.hasInventory() && intake == null && !command.hasRevoke()) {
      throw new Refusal(NO_INVENTORY);
    }
    var drains = new DrainCommands(ledger, epochMs);
    var evacuations = new Evacuations(ledger, requests(), hosts, epochMs);
    switch (command.getBodyCase()) {
      case EVACUATE -> {
        return withHoldUp(evacuations.evacuate(command.getEvacuate(), intake));
      }
      case MOVE -> {
        return command.getMove().getTo().isEmpty()
            ? withHoldUp(requests().move(command.getMove()))
            : withPause(new TargetedMoves(ledger, epochMs).move(command.getMove()));
      }
      case REBALANCE -> {
        return withPause(new TargetedMoves(ledger, epochMs).rebalance(command.getRebalance()));
      }
      case CANCEL -> {
        return cancel(command.getCancel(), drains);
      }
      case EXCLUDE -> {
        return requests().exclude(command.getExclude(), moves.unconfirmed());
      }
      case SURVEY -> {
        var change = new InventoryChange(ledger, Objects.requireNonNull(intake), epochMs);
        String note = change.apply(hosts);
        String unchecked = FailedChecks.unaddressed(ledger);
        return Reply.newBuilder()
            .setMessage(note + (note.isEmpty() || unchecked.isEmpty() ? "" : "; ") + unchecked);
      }
      case SET_PAUSED -> {
        ledger.changeSettings(s -> s.setPaused(command.getSetPaused()));
        new EventEntries(ledger, epochMs).ofPause(command.getSetPaused(), command.getUser());
        if (command.getSetPaused()) {
          return PauseReply.of(ledger);
        }
        FailedChecks.acceptAll(ledger);
      }
      case SET_PREPARING -> {
        return new SeedEntries(ledger, epochMs)
            .prepare(command.getSetPreparing(), command.getReindex());
      }
      case DELETE_SET_ASIDE -> {
        return new SeedEntries(ledger, epochMs).delete(command.getDeleteSetAside());
      }
      case LEAVE -> {
        return new ShutOffVms(ledger).apply(command.getLeave(), new EventEntries(ledger, epochMs));
      }
      case SET_SCHEDULE -> evacuations.schedule(command.getSetSchedule());
      case SET_BUDGET -> budget(command.getSetBudget());
      case ALLOW_STAGING -> allowStaging(command.getAllowStaging());
      case CORDON -> cordon(command.getCordon());
      case SET_VM_LIMITS -> limit(command.getSetVmLimits());
      case RESOLVE_HOST_OFF -> powerOff(command.getResolveHostOff(), command.getAnyway());
      case RESOLVE_VM -> resolve(command.getResolveVm(), entry.getResolves(), command.getUser());
      case RESOLVE_GONE ->
          hosts.presences().confirmGone(requests().lookUp(command.getResolveGone()));
      case REVOKE -> revoke(command.getRevoke(), command.getUser());
      case DRAIN -> {
        return withPause(drains.ask(command.getDrain()));
      }
      case STEER_DRAIN -> {
        SteerDrain change = command.getSteerDrain();
        if (change.getSendBack()) {
          return withPause(
              new DrainReturns(ledger, epochMs).ask(change, Set.copyOf(entry.getNotEmptyList())));
        } else if (change.getEnd() && change.getName().equals(Goal.EVACUATION)) {
          return requests().endEvacuation();
        }
        if (change.getName().equals(Goal.EVACUATION) && (change.getResume() || change.hasPause())) {
          drains.pauseEvacuation(change.getPause());
        } else if (change.hasProgramStarts()) {
          new ProgramRuns(ledger).start(change.getName(), change.getProgramStarts());
        } else if (change.hasProgramEnded()) {
          new ProgramRuns(ledger).end(change.getProgramEnded());
        } else if (change.hasRetry()) {
          drains.retry(requests().lookUp(change.getRetry()), change.getName());
        } else {
          return Reply.newBuilder()
              .setMessage(drains.steer(change, Set.copyOf(entry.getNotEmptyList())));
        }
      }
      case BODY_NOT_SET -> throw new Refusal("the command is empty");
    }
    return Reply.newBuilder();
  }

  private Reply.Builder cancel(Cancel asked, DrainCommands drains) throws Refusal {
    List<String> paused = new ArrayList<>();
    if (asked.getEverything()) {
      for (var drain : ledger.fleet().hostDrains().open()) {
        drains.pause(
            drain, DrainPauses.by(DrainPause.Owner.CANCEL_OF_ALL, "all moves were cancelled"));
        paused.add(Problems.quote(drain.getName()));
      }
    }
    Reply.Builder reply = requests().cancel(asked);
    if (!paused.isEmpty()) {
      addNote(
          reply,
          Ascii.truncate(
              "these drains are paused until `waves drain --resume NAME`: "
                  + String.join(", ", paused),
              MOST_REASON_CHARS,
              "..."));
    }
    return reply;
  }

  /** A host that the files lack may be declared off too, since it could stand in any rack. */
  private void powerOff(String host, boolean anyway) throws Refusal {
    hosts.powerOff(ledger.agent(host).getIncarnation() > 0 ? host : knownHost(host), anyway);
  }

  private void budget(SetBudget change) throws Refusal {
    // A budget outlasts an inventory that leaves its link out, and can still be reset.
    if (!change.hasBytesPerS() && ledger.controls().budgets().containsKey(change.getLink())) {
      ledger.changeSettings(s -> s.removeBudgets(change.getLink()));
      return;
    }
    Link link =
        ledger.fleet().site().links().stream()
            .filter(candidate -> candidate.name().equals(change.getLink()))
            .findAny()
            .orElseThrow(() -> new Refusal("the inventory has no link " + change.getLink()));
    if (!change.hasBytesPerS()) {
      return;
    } else if (change.getBytesPerS() >= 0 && change.getBytesPerS() <= link.bytesPerS()) {
      SplitCheck.requireBudget(ledger, link, change.getBytesPerS(), epochMs);
      ledger.changeSettings(s -> s.putBudgets(link.name(), change.getBytesPerS()));
    } else {
      throw new Refusal(
          "a budget for %s must be from 0 to its capacity of %s Gbps"
              .formatted(link.name(), link.bytesPerS() / Units.GBPS));
    }
  }

  private void allowStaging(AllowStaging change) throws Refusal {
    if (!change.getEverything()) {
      requests().members(change.getGroup());
    } else if (!change.getGroup().isEmpty()) {
      throw new Refusal("name one group, or all of them, but not both");
    }
    boolean ahead = change.getAllowed() && ledger.isBetweenEvacuations();
    if (!change.getAllowed() && ledger.fleet().site().limits().allowStaging()) {
      throw new Refusal(
          "the inventory allows staging for every group; `waves survey` a site without"
              + " allow_staging first");
    } else if (change.getEverything()) {

      ledger.changeSettings(s -> s.setStagingAll(change.getAllowed()).setStagingAhead(ahead));
      return;
    } else if (!change.getAllowed() && ledger.controls().stagingAll()) {
      throw new Refusal("every group may be staged; run `waves staging --all --undo` first");
    }
    Set<String> groups =
        toggled(ledger.controls().stagingGroups(), change.getGroup(), change.getAllowed());
    Set<String> groupsAhead =
        toggled(ledger.settings().getStagingGroupsAheadList(), change.getGroup(), ahead);
    ledger.changeSettings(s ->
        s.clearStagingGroups()
            .addAllStagingGroups(groups)
            .clearStagingGroupsAhead()
            .addAllStagingGroupsAhead(groupsAhead));
  }

  private void reopenHall(Cordon change) throws Refusal {
    if (change.getCordoned() || !change.getHost().isEmpty()) {
      throw new Refusal(
          "a hall can only be opened, and with no host; run `%s`"
              .formatted(Shell.option("waves cordon --undo --hall", change.getHall())));
    } else if (ledger.fleet().files().hostsOf(change.getHall()).isEmpty()) {
      throw new Refusal("the inventory has no host in a hall named " + change.getHall());
    }
    ledger.reopenHalls(change.getHall()::equals);
    ledger.revise();
  }

  private void cordon(Cordon change) throws Refusal {
    if (!change.getHall().isEmpty()) {
      reopenHall(change);
      return;
    }
    Set<String> before = ledger.controls().cordoned();
    // A cordon outlasts an inventory that leaves its host out, and can still be lifted.
    String host =
        before.contains(change.getHost()) ? change.getHost() : knownHost(change.getHost());
    String group = ledger.fleet().groups().waysBack().get(host);
    // While all that run are in one hall, the group needs no way back unless a member returns.
    if (group != null
        && ledger.fleet().isSplit(group)
        && change.getCordoned()
        && !before.contains(host)
        && !ledger.agent(host).getOff()) {
      throw new Refusal(
          "group %s is split, and needs %s to turn back; cordon it once the group is whole"
              .formatted(group, host));
    }
    Set<String> cordoned = toggled(before, host, change.getCordoned());
    ledger.changeSettings(s -> s.clearCordoned().addAllCordoned(cordoned));
    if (!change.getCordoned() && ledger.fleet().scopes().keptEmpty().contains(host)) {
      ledger.fleet().reopen(host::equals);
      ledger.revise();
    }
  }

  private void revoke(String identity, String user) throws Refusal {
    if (!REVOCABLE.matcher(identity).matches()) {
      throw new Refusal("name agent:HOST, scheduler:ID, operator:NAME or viewer:NAME");
    } else if (identity.equals("operator:" + user) && !knowsOtherOperatorThan(user)) {
      throw new Refusal(
          "%s is the only operator that the cluster knows, so nobody might be left to steer it; make another with `waves certs operator:NAME`, and give this command with `--as operator:NAME`"
              .formatted(Problems.quote(user)));
    } else if (ledger.settings().getRevokedEpochMsCount() >= MOST_REVOKED
        || revokedBytes() >= MOST_REVOKED_BYTES) {
      throw new Refusal("too many are revoked already; give the cluster new credentials");
    }
    long atMs = Math.max(epochMs, ledger.settings().getRevokedEpochMsOrDefault(identity, 0));
    ledger.changeSettings(s -> s.putRevokedEpochMs(identity, atMs));
    ledger.hostKeys().revoked(identity);
  }

  /** No list has all who hold certificates, so only a command shows that an operator exists. */
  private boolean knowsOtherOperatorThan(String user) {
    return ledger.history().actions().stream()
        .filter(action -> !action.getUser().equals(user))
        .anyMatch(action ->
            action.getReply().getEpochMs()
                > ledger.settings().getRevokedEpochMsOrDefault("operator:" + action.getUser(), 0));
  }

  private int revokedBytes() {
    return ledger.settings().getRevokedEpochMsMap().keySet().stream()
        .mapToInt(Utf8::encodedLength)
        .sum();
  }

  private static Set<String> toggled(Collection<String> names, String name, boolean on) {
    Set<String> next = new TreeSet<>(names);
    FleetIndex.list(next, name, on);
    return next;
  }

  private void limit(SetVmLimits change) throws Refusal {
    VmState named = requests().lookUp(change.getVm());
    boolean all = change.getWithGroup() && !named.group().isEmpty();
    double downtimeS = change.getMaxDowntimeS();
    if (change.hasMaxDowntimeS() && !(downtimeS > 0 && Double.isFinite(downtimeS))) {
      throw new Refusal("a pause limit must be above 0");
    }
    if (!(change.getMaxThrottle() >= 0 && change.getMaxThrottle() <= MOST_THROTTLE)) {
      throw new Refusal("a throttle limit must be from 0 to 99%");
    }
    List<String> vms = all ? ledger.fleet().members(named.group()) : List.of(named.name());
    for (String vm : change.hasMaxDowntimeS() ? vms : List.<String>of()) {
      SplitCheck.requireKeepable(ledger.fleet(), ledger.fleet().get(vm), downtimeS);
    }
    for (String vm : vms) {
      if (change.hasMaxDowntimeS()) {
        ledger.fleet().request(vm, row -> row.setMaxDowntimeS(downtimeS));
      }
      if (change.hasMaxThrottle()) {
        ledger.fleet().request(vm, row -> row.setMaxThrottle(change.getMaxThrottle()));
      }
    }
  }

  private void resolve(String vm, Revert doubted, String user) throws Refusal {
    if (ledger.attempts().find(doubted.getAttempt()) instanceof Attempt aborted
        && aborted.getDoubted()
        && aborted.getOutcome() == Outcome.ABORTED) {
      moves.rule(Ruling.newBuilder().setAttempt(aborted.getId()).build());
      return;
    }
    Attempt attempt =
        ledger.attempts().ofVm(vm).stream()
            .filter(candidate -> candidate.getOutcome() == Outcome.COMMITTED)
            .findAny()
            .orElseThrow(() -> new Refusal(vm + " has no switchover in doubt"));
    if (!attempt.equals(moves.revertible(doubted))) {
      throw new Refusal(
          "the switchover of %s has changed meanwhile; see `waves status`".formatted(vm));
    }
    moves.giveUp(
        attempt,
        doubted,
        "%s lost the guest; resolved by %s".formatted(attempt.getDestination(), user));
  }

  private String knownHost(String host) throws Refusal {
    if (ledger.fleet().findHost(host) == null) {
      throw new Refusal("the inventory has no host " + host);
    }
    return host;
  }

  private MoveCommands requests() {
    return new MoveCommands(ledger, ledger.fleet(), epochMs);
  }
}
