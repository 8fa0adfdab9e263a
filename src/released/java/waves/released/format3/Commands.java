package waves.released.format3;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.Action;
import waves.released.format3.proto.AllowStaging;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Command;
import waves.released.format3.proto.Cordon;
import waves.released.format3.proto.Entry;
import waves.released.format3.proto.Outcome;
import waves.released.format3.proto.Reply;
import waves.released.format3.proto.Revert;
import waves.released.format3.proto.SetBudget;
import waves.released.format3.proto.SetVmLimits;
import waves.released.site.Link;
import waves.released.site.Units;

/** Applies an operator's command once, and keeps who gave it, when, and the reply. */
final class Commands {
  private static final double MOST_THROTTLE = 0.99;
  private static final int MOST_REVOKED = 10_000;
  private static final int MOST_REASON_CHARS = 4_000;
  private static final Pattern REVOCABLE =
      Pattern.compile("(agent|operator|scheduler|viewer):.{1,255}");

  private final Ledger ledger;
  private final MoveRecords moves;
  private final HostRecords hosts;
  private final Requests requests;
  private final Evacuations evacuations;
  private final long epochMs;

  Commands(Ledger ledger, MoveRecords moves, HostRecords hosts, long epochMs) {
    this.ledger = ledger;
    this.moves = moves;
    this.hosts = hosts;
    this.epochMs = epochMs;
    requests = new Requests(ledger);
    evacuations = new Evacuations(ledger, requests, hosts, epochMs);
  }

  Reply apply(Entry entry, @Nullable Intake intake) {
    Command command = entry.getCommand();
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
          !earlier.hasOptions() || earlier.getOptions() == Details.options(command);
      return repeat && sameOptions ? earlier.getReply() : idTaken(earlier);
    }
    Reply.Builder reply;
    try {
      if (!entry.getVeto().isEmpty()) {
        throw new Refusal(entry.getVeto());
      }
      Fleet before = ledger.hasInventory() ? ledger.fleet() : null;
      reply = carryOut(entry, intake).setResult(Reply.Result.ACCEPTED);
      if (ledger.format().atLeast(Format.V3) && before != null && !before.equals(ledger.fleet())) {
        addNote(
            reply,
            new OffHosts(ledger, moves, hosts)
                .follow(before, intake != null && !command.getEvacuate().getBack()));
      }
      moves.abortUnwanted("%s by %s".formatted(kind, command.getUser()));
    } catch (Refusal refusal) {
      // It may quote the command, and the history keeps it.
      String why = Ascii.truncate(String.valueOf(refusal.getMessage()), MOST_REASON_CHARS, "...");
      reply =
          Reply.newBuilder()
              .setResult(Reply.Result.REFUSED)
              .setMessage(why)
              .setDoesNotFit(entry.getDoesNotFit());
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
    if (ledger.format().atLeast(Format.V2) && entry.getVeto().isEmpty()) {
      action.setOptions(Details.options(command));
    }
    ledger.history().add(action.build());
    if (ledger.format().atLeast(Format.V3)) {
      ledger.history().shortenReplies();
    } else if (ledger.format().atLeast(Format.V2)) {
      ledger.history().trim();
    }
    return action.getReply();
  }

  /** The answer to a command on which the ledger itself failed. */
  static Reply failed(Entry entry) {
    return Reply.newBuilder()
        .setResult(Reply.Result.REFUSED)
        .setMessage(
            "the schedulers failed on this command, and it changed nothing; their logs have the"
                + " fault")
        .setEpochMs(entry.getEpochMs())
        .build();
  }

  /** Says why moves that were accepted will not begin now. */
  private Reply.Builder withHoldUp(Reply.Builder reply) {
    Controls controls = ledger.controls();
    if (reply.getVms() > 0 && controls.holds(epochMs) && ledger.format().atLeast(Format.V2)) {
      String holdUp =
          controls.paused()
              ? "nothing moves until `waves resume`"
              : "nothing moves before " + Details.time(controls.startEpochMs());
      addNote(reply, holdUp);
    }
    return reply;
  }

  private static void addNote(Reply.Builder reply, String note) {
    if (!note.isEmpty()) {
      reply.setMessage(reply.getMessage().isEmpty() ? note : reply.getMessage() + "; " + note);
    }
  }

  private Reply idTaken(Action earlier) {
    String why =
        "the id %s was used for `%s`; give each command an id of its own"
            .formatted(earlier.getId(), earlier.getDetail());
    return Reply.newBuilder()
        .setResult(Reply.Result.REFUSED)
        .setMessage(why)
        .setEpochMs(epochMs)
        .build();
  }

  private Reply.Builder carryOut(Entry entry, @Nullable Intake intake) throws Refusal {
    Command command = entry.getCommand();
    if (!ledger.hasInventory() && intake == null && !command.hasRevoke()) {
      throw new Refusal("the cluster has no inventory yet; give it one with `waves survey SITE`");
    }
    switch (command.getBodyCase()) {
      case EVACUATE -> {
        return withHoldUp(evacuations.evacuate(command.getEvacuate(), intake));
      }
      case MOVE -> {
        return withHoldUp(requests.move(command.getMove()));
      }
      case CANCEL -> {
        return requests.cancel(command.getCancel(), entry.getCancelsExcluded());
      }
      case EXCLUDE -> {
        return exclude(command);
      }
      case SURVEY -> {
        var change = new InventoryChange(ledger, Objects.requireNonNull(intake), epochMs);
        return Reply.newBuilder().setMessage(change.apply(hosts));
      }
      case SET_PAUSED -> ledger.changeSettings(s -> s.setPaused(command.getSetPaused()));
      case SET_SCHEDULE -> evacuations.schedule(command.getSetSchedule());
      case SET_BUDGET -> budget(command.getSetBudget());
      case ALLOW_STAGING -> allowStaging(command.getAllowStaging());
      case CORDON -> cordon(command.getCordon());
      case SET_VM_LIMITS -> limit(command.getSetVmLimits());
      case RESOLVE_HOST_OFF -> hosts.powerOff(knownHost(command.getResolveHostOff()));
      case RESOLVE_VM -> resolve(command.getResolveVm(), entry.getResolves(), command.getUser());
      case RESOLVE_GONE ->
          hosts.confirmGone(requests.lookUp(List.of(command.getResolveGone())).getFirst());
      case REVOKE -> revoke(command.getRevoke());
      case BODY_NOT_SET -> throw new Refusal("the command is empty");
    }
    return Reply.newBuilder();
  }

  private Reply.Builder exclude(Command command) throws Refusal {
    Reply.Builder reply = requests.exclude(command.getExclude());
    if (!command.getExclude().getExcluded()) {
      List<Tracked> named = requests.lookUp(command.getExclude().getVmsList());
      if (ledger.format().atLeast(Format.V3)) {
        Newcomers.takeIn(ledger, requests.withAllMates(named).stream().map(Tracked::name).toList());
      } else {
        named.forEach(hosts::requestIfLeaving);
      }
    }
    return reply;
  }

  private void budget(SetBudget change) throws Refusal {
    // A budget outlasts an inventory that leaves its link out, and can still be reset.
    if (!change.hasBytesPerS()
        && ledger.controls().budgets().containsKey(change.getLink())
        && ledger.format().atLeast(Format.V3)) {
      ledger.changeSettings(s -> s.removeBudgets(change.getLink()));
      return;
    }
    Link link =
        ledger.fleet().site().links().stream()
            .filter(candidate -> candidate.name().equals(change.getLink()))
            .findAny()
            .orElseThrow(() -> new Refusal("the inventory has no link " + change.getLink()));
    if (!change.hasBytesPerS()) {
      ledger.changeSettings(s -> s.removeBudgets(link.name()));
    } else if (change.getBytesPerS() >= 0 && change.getBytesPerS() <= link.bytesPerS()) {
      if (ledger.format().atLeast(Format.V3)) {
        SplitCheck.requireBudget(ledger, link, change.getBytesPerS(), epochMs);
      }
      ledger.changeSettings(s -> s.putBudgets(link.name(), change.getBytesPerS()));
    } else {
      throw new Refusal(
          "a budget for %s must be from 0 to its capacity of %s Gbps"
              .formatted(link.name(), link.bytesPerS() / Units.GBPS));
    }
  }

  private void allowStaging(AllowStaging change) throws Refusal {
    if (!change.getEverything()) {
      requests.members(change.getGroup());
    } else if (!change.getGroup().isEmpty()) {
      throw new Refusal("name one group, or all of them, but not both");
    }
    if (!change.getAllowed()
        && ledger.fleet().site().limits().allowStaging()
        && ledger.format().atLeast(Format.V2)) {
      throw new Refusal(
          "the inventory allows staging for every group; `waves survey` a site without"
              + " allow_staging first");
    } else if (change.getEverything()) {
      boolean ahead =
          change.getAllowed()
              && (ledger.fleet().vmsLeft() == 0 || ledger.clock().acknowledgedEpochMs() == 0)
              && ledger.format().atLeast(Format.V3);
      ledger.changeSettings(s -> s.setStagingAll(change.getAllowed()).setStagingAhead(ahead));
      return;
    } else if (!change.getAllowed() && ledger.controls().stagingAll()) {
      throw new Refusal("every group may be staged; run `waves staging --all --undo` first");
    }
    Set<String> groups =
        toggled(ledger.controls().stagingGroups(), change.getGroup(), change.getAllowed());
    ledger.changeSettings(s -> s.clearStagingGroups().addAllStagingGroups(groups));
  }

  private void cordon(Cordon change) throws Refusal {
    Set<String> before = ledger.controls().cordoned();
    // A cordon outlasts an inventory that leaves its host out, and can still be lifted.
    String host =
        before.contains(change.getHost()) ? change.getHost() : knownHost(change.getHost());
    String group = ledger.fleet().waysBack().get(host);
    if (group != null
        && change.getCordoned()
        && !before.contains(host)
        && !ledger.agent(host).getOff()
        && ledger.format().atLeast(Format.V2)) {
      throw new Refusal(
          "group %s is split, and needs %s to turn back; cordon it once the group is whole"
              .formatted(group, host));
    }
    Set<String> cordoned = toggled(before, host, change.getCordoned());
    ledger.changeSettings(s -> s.clearCordoned().addAllCordoned(cordoned));
  }

  private void revoke(String identity) throws Refusal {
    boolean schedulersToo = ledger.format().atLeast(Format.V3);
    if (!schedulersToo && identity.startsWith("scheduler:")) {
      throw new Refusal("a scheduler cannot be revoked; give the cluster new credentials");
    } else if (!REVOCABLE.matcher(identity).matches()) {
      throw new Refusal(
          "name agent:HOST, %soperator:NAME or viewer:NAME"
              .formatted(schedulersToo ? "scheduler:ID, " : ""));
    } else if (ledger.settings().getRevokedEpochMsCount() >= MOST_REVOKED) {
      throw new Refusal("too many are revoked already; give the cluster new credentials");
    }
    long atMs = Math.max(epochMs, ledger.settings().getRevokedEpochMsOrDefault(identity, 0));
    ledger.changeSettings(s -> s.putRevokedEpochMs(identity, atMs));
  }

  private static Set<String> toggled(Set<String> names, String name, boolean on) {
    Set<String> next = new TreeSet<>(names);
    if (on) {
      next.add(name);
    } else {
      next.remove(name);
    }
    return next;
  }

  private void limit(SetVmLimits change) throws Refusal {
    Tracked named = requests.lookUp(List.of(change.getVm())).getFirst();
    boolean all = change.getWithGroup() && !named.group().isEmpty();
    double downtimeS = change.getMaxDowntimeS();
    if (change.hasMaxDowntimeS() && !(downtimeS > 0 && Double.isFinite(downtimeS))) {
      throw new Refusal("a pause limit must be above 0");
    }
    if (!(change.getMaxThrottle() >= 0 && change.getMaxThrottle() <= MOST_THROTTLE)) {
      throw new Refusal("a throttle limit must be from 0 to 99%");
    }
    List<String> vms = all ? ledger.fleet().members(named.group()) : List.of(named.name());
    if (change.hasMaxDowntimeS() && ledger.format().atLeast(Format.V3)) {
      for (String vm : vms) {
        SplitCheck.requireKeepable(ledger.fleet(), ledger.fleet().get(vm), downtimeS);
      }
    }
    for (String vm : vms) {
      if (change.hasMaxDowntimeS()) {
        ledger.fleet().update(vm, state -> state.setMaxDowntimeS(downtimeS));
      }
      if (change.hasMaxThrottle()) {
        ledger.fleet().update(vm, state -> state.setMaxThrottle(change.getMaxThrottle()));
      }
    }
  }

  private void resolve(String vm, Revert doubted, String user) throws Refusal {
    Attempt attempt =
        ledger.attempts().ofVm(vm).stream()
            .filter(candidate -> candidate.getOutcome() == Outcome.COMMITTED)
            .findAny()
            .orElseThrow(() -> new Refusal(vm + " has no switchover in doubt"));
    if (ledger.format().atLeast(Format.V3) && !attempt.equals(moves.revertible(doubted))) {
      throw new Refusal(
          "the switchover of %s has changed meanwhile; see `waves status`".formatted(vm));
    }
    moves.revert(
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
}
