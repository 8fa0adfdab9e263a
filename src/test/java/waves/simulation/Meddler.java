package waves.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.control.proto.Exclude;
import waves.control.proto.Inventory;
import waves.control.proto.MoveVms;
import waves.control.proto.ProgramRun;
import waves.control.proto.Rebalance;
import waves.control.proto.Reply;
import waves.control.proto.SetBudget;
import waves.control.proto.SetSchedule;
import waves.control.proto.SetVmLimits;
import waves.control.proto.SteerDrain;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

/** An operator who keeps changing their mind, and in the end wants the hall empty after all. */
final class Meddler {
  /** Longer than any run of faults. */
  private static final double INSISTS_S = 300;

  private static final double WATCH_S = 20;
  private static final int RECENT = 12;
  private static final Pattern REOPEN =
      Pattern.compile("rack was evacuated.*waves cordon --undo (\\S+)");

  final Hearsay hearsay = new Hearsay();

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Site site;
  private final List<String> vms;
  private final SiteFiles files;
  private final Upheavals upheavals;
  private final List<Command.Builder> undo = new ArrayList<>();
  private final Set<String> reopened = new HashSet<>();
  private boolean draining;
  private int unanswered;
  private double watchAtS;

  Meddler(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
    site = simulation.scene.world.site();
    vms = site.moving().stream().map(Vm::name).toList();
    files = new SiteFiles(simulation, random, hearsay);
    upheavals = new Upheavals(simulation, random, files, hearsay);
  }

  void read() {
    simulation.operator.read(List.of(any(vms), any(vms), any(vms)), _ -> {});
  }

  /** Reads every VM now and then, so that the audit knows which were blocked. */
  void keepWatch(double nightS, int vmsLeft) {
    if ((vmsLeft > 0 || draining) && nightS >= watchAtS) {
      watchAtS = nightS + WATCH_S;
      simulation.operator.read(simulation.vms(), this::reopenAsAdvised);
      vouchForDeletedMembers();
    }
  }

  /** A store stays closed to old drains once its rack has been evacuated. */
  private void reopenAsAdvised(List<Event.StatusRead> reads) {
    for (Event.StatusRead read : reads) {
      Matcher advice = REOPEN.matcher(read.reason());
      if (advice.find() && reopened.add(advice.group(1))) {
        ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost(advice.group(1))));
      }
    }
  }

  /**
   * Status asks for this word where a member, or a VM on a drained host, was deleted before any
   * agent had listed it.
   */
  private void vouchForDeletedMembers() {
    if (draining
        && simulation.ledger() instanceof Ledger ledger
        && ledger.fleet().find(SiteFiles.GHOST_VM) instanceof VmState ghost
        && ghost.missing()) {
      ask(Command.newBuilder().setResolveGone(SiteFiles.GHOST_VM));
    }
    for (Vm vm : site.vms()) {
      if (simulation.ledger() instanceof Ledger ledger
          && ledger.fleet().find(vm.name()) instanceof VmState known
          && known.missing()
          && (draining || !known.group().isEmpty())
          && !files.anyCopyOf(vm)) {
        ask(Command.newBuilder().setResolveGone(vm.name()));
      }
    }
  }

  /** Gives one of the commands of an ordinary night. */
  void steer() {
    Command.Builder command = Command.newBuilder();
    switch (random.nextInt(12)) {
      case 0, 1 -> command.setCancel(Cancel.newBuilder().addVms(any(vms)));
      case 2 -> command.setCancel(Cancel.newBuilder().setEverything(true));
      case 3 -> command.setMove(MoveVms.newBuilder().addVms(any(vms)).setFirst(true));
      case 4 -> command.setMove(MoveVms.newBuilder().addVms(any(vms)).setBack(true));
      case 5, 6 -> command.getEvacuateBuilder().setInventory(files.stale());
      case 7 -> command.setSetPaused(true);
      case 8 -> command.setSetPaused(false);
      case 9 -> {
        Link link = any(site.crossings());
        SetBudget.Builder budget = SetBudget.newBuilder().setLink(link.name());
        undo.add(Command.newBuilder().setSetBudget(budget));
        command.setSetBudget(budget.setBytesPerS(link.bytesPerS() * random.nextDouble(0.1, 0.7)));
      }
      case 10 -> {
        Cordon.Builder cordon = Cordon.newBuilder().setHost(any(site.hosts()).name());
        undo.add(Command.newBuilder().setCordon(cordon));
        command.setCordon(cordon.setCordoned(true));
      }
      default ->
          command.setSetVmLimits(
              SetVmLimits.newBuilder()
                  .setVm(any(vms))
                  .setMaxDowntimeS(random.nextDouble(0.1, 0.6))
                  .setMaxThrottle(random.nextDouble(0.5, 0.99)));
    }
    ask(command);
  }

  /** Gives any other command, or has the hall or the cluster change under the operator. */
  void upset() {
    switch (random.nextInt(25)) {
      case 0, 1, 2 -> ask(Command.newBuilder().setSurvey(files.rewritten()));
      case 3, 4 -> evacuate();
      case 5 -> swapHalls();
      case 6, 7 -> upheavals.cutPower();
      case 8, 9 -> tendHostOff();
      case 10, 11 -> upheavals.stopOrBootAGuest();
      case 12 -> upheavals.failOverFromASnapshot();
      case 13 -> exclude();
      case 20 -> upheavals.cutPowerAtNextResume();
      case 21 -> upheavals.cutStorage();
      case 22 -> upheavals.rebootAMovingGuest();
      case 23, 24 -> regroup();
      default -> ask(rareCommand());
    }
  }

  /** Goes back on one of the latest moves or drains, or changes the files under it. */
  void reconsider() {
    Command.Builder command = Command.newBuilder();
    String vm =
        anyRecent(event -> event instanceof Event.Receiving move ? move.vm() : null, any(vms));
    String drain =
        anyRecent(
            event ->
                event instanceof Event.Request asked && asked.action() == Event.Action.DRAIN
                    ? asked.names().getFirst()
                    : null,
            Goal.EVACUATION);
    SteerDrain.Builder steer = SteerDrain.newBuilder().setName(drain);
    switch (random.nextInt(21)) {
      case 16, 17 -> {
        retarget();
        return;
      }
      case 18, 19, 20 -> {
        runAProgram();
        return;
      }
      case 0, 1, 2, 3, 4, 5 -> command.setMove(MoveVms.newBuilder().addVms(vm).setBack(true));
      case 6 -> command.setMove(MoveVms.newBuilder().addVms(vm));
      case 7 -> command.setCancel(Cancel.newBuilder().addVms(vm));
      case 8, 9 -> {
        undo.add(Command.newBuilder().setSteerDrain(steer.setResume(true)));
        command.setSteerDrain(steer.setPause("to think again"));
      }
      case 10, 11 -> command.setSteerDrain(steer.setResume(true));
      case 12 ->
          command.setSteerDrain(random.nextBoolean() ? steer.setEnd(true) : steer.setRetry(vm));
      case 13 -> command.setSetPaused(random.nextInt(3) == 0);
      default -> command.setSurvey(files.rewritten());
    }
    ask(command);
  }

  /** Sends a VM to a host, a rack or a hall, rebalances, or gets in the way of either. */
  void target() {
    Host host = any(site.hosts());
    String vm =
        anyRecent(
            event -> event instanceof Event.Receiving move ? move.vm() : null,
            any(site.vms()).name());
    Command.Builder command = Command.newBuilder();
    switch (random.nextInt(14)) {
      case 0, 1 -> {
        unanswered++;
        simulation.operator.rebalance(
            Rebalance.newBuilder().setHall(random.nextBoolean() ? "" : host.hall()).build(),
            Operator.PATIENCE_S,
            _ -> unanswered--);
        return;
      }
      case 2 -> command.getCancelBuilder().addVms(vm);
      case 3 -> {
        undo.add(Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host.name())));
        command.getCordonBuilder().setHost(host.name()).setCordoned(true);
      }
      default ->
          command
              .getMoveBuilder()
              .addVms(random.nextInt(3) == 0 ? vm : any(site.vms()).name())
              .setFirst(random.nextInt(4) == 0)
              .setTo(
                  any(
                      List.of(
                          "host:" + host.name(),
                          "host:" + host.name(),
                          "rack:" + host.rackKey(),
                          "hall:" + host.hall())));
    }
    ask(command);
  }

  /** Takes back every restriction, and asks for nothing. */
  void liftRestrictions() {
    awaitAnswers();
    undo.forEach(this::insist);
  }

  private void retarget() {
    if (random.nextBoolean()) {
      ask(
          Command.newBuilder()
              .setSteerDrain(SteerDrain.newBuilder().setName(Goal.EVACUATION).setEnd(true)));
    }
    awaitAnswers();
    simulation.pass(random.nextDouble(1));
    List<String> all = site.evacuation().targets();
    files.retarget(random.nextInt(3) == 0 ? all : List.of(any(all)), this::survey);
    if (random.nextBoolean()) {
      evacuate();
    }
  }

  /** On each host that a drain last called empty. It may outlast the drain. */
  private void runAProgram() {
    simulation.evidence().reversed().stream()
        .flatMap(event -> event instanceof Event.DrainsRead read ? Stream.of(read) : Stream.empty())
        .limit(1)
        .flatMap(read -> read.drains().stream())
        .toList()
        .forEach(drain -> drain.empty().forEach(host -> runAProgram(drain.name(), host)));
  }

  private void runAProgram(String drain, String host) {
    ProgramRun run =
        ProgramRun.newBuilder().setHost(host).setId(host).setRunner("operator").build();
    SteerDrain ended = SteerDrain.newBuilder().setProgramEnded(run).build();
    undo.add(Command.newBuilder().setSteerDrain(ended));
    ask(
        Command.newBuilder()
            .setSteerDrain(SteerDrain.newBuilder().setName(drain).setProgramStarts(run)));
    simulation.scene.agenda.after(
        random.nextDouble(WATCH_S), () -> ask(Command.newBuilder().setSteerDrain(ended)));
  }

  /** One of the names that the latest events give, or the other. */
  private String anyRecent(Function<Event, @Nullable String> name, String other) {
    Stream<String> recent =
        simulation.evidence().reversed().stream()
            .flatMap(event -> Stream.ofNullable(name.apply(event)))
            .limit(RECENT);
    return any(Stream.concat(recent, Stream.of(other)).toList());
  }

  /** Files of the old groups must not overtake these, so the operator waits for every answer. */
  private void regroup() {
    awaitAnswers();
    files.regroup(this::survey);
  }

  private boolean survey(Inventory inventory) {
    return insist(Command.newBuilder().setSurvey(inventory));
  }

  private void evacuate() {
    Evacuate.Builder request = Evacuate.newBuilder();
    if (random.nextBoolean()) {
      request.setInventory(files.rewritten());
    }
    switch (random.nextInt(3)) {
      case 0 -> request.addHosts(any(site.hosts()).name());
      case 1 -> request.addRacks(any(site.hosts()).rack());
      default -> {}
    }
    if (random.nextInt(3) == 0) {
      request.setStartEpochMs(inS(random.nextDouble(-5, 30)));
    }
    ask(Command.newBuilder().setEvacuate(request));
  }

  /** Every later inventory depends on the answer, so the operator waits for it. */
  private void swapHalls() {

    if (random.nextBoolean()) {
      ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    }
    awaitAnswers();
    simulation.pass(random.nextDouble(1));
    if (files.halls().targets().size() > 1) {
      insist(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
      return;
    }
    files.swapHalls();
    files.giveUpMisreported();
    Ledger ledger = simulation.ledger();
    boolean idle =
        ledger != null && ledger.fleet().vmsLeft() == 0 && ledger.attempts().all().isEmpty();
    Inventory swapped = random.nextBoolean() ? files.stale() : files.rewritten();
    Command.Builder command = Command.newBuilder().setSurvey(swapped);
    if (idle && random.nextBoolean()) {
      command.getEvacuateBuilder().setInventory(swapped);
    } else if (ledger != null && !ledger.fleet().isReturning() && random.nextBoolean()) {
      command.getEvacuateBuilder().setBack(true);
    }
    if (!insist(command)) {
      files.swapHalls();
    }
  }

  /** The host stays off until the word that it is off has been answered. */
  private void tendHostOff() {
    if (upheavals.hostsOff().isEmpty()) {
      return;
    }
    String host = any(upheavals.hostsOff());
    if (random.nextInt(3) == 0) {
      upheavals.restorePower(host);
    } else if (insist(Command.newBuilder().setResolveHostOff(host)) && random.nextBoolean()) {
      ask(Command.newBuilder().setSurvey(files.without(host)));
    }
  }

  private void exclude() {
    Exclude.Builder exclude = Exclude.newBuilder().addVms(any(site.vms()).name());
    undo.add(Command.newBuilder().setExclude(exclude));
    ask(Command.newBuilder().setExclude(exclude.setExcluded(random.nextInt(4) > 0)));
  }

  private Command.Builder rareCommand() {
    Command.Builder command = Command.newBuilder();
    Vm vm = any(simulation.operator.files.vms());
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        Link link = any(site.crossings());
        SetBudget.Builder budget = SetBudget.newBuilder().setLink(link.name());
        undo.add(Command.newBuilder().setSetBudget(budget));
        command.setSetBudget(
            budget.setBytesPerS(link.bytesPerS() * any(List.of(0.0, 0.02, 0.8, 1.0))));
      }
      case 2 -> command.getSetScheduleBuilder().setStartEpochMs(inS(random.nextDouble(-5, 30)));
      case 3 -> command.getSetScheduleBuilder().setDeadlineEpochMs(inS(random.nextDouble(900)));
      case 4 ->
          command
              .getAllowStagingBuilder()
              .setGroup(vm.affinityGroup())
              .setAllowed(random.nextBoolean());
      case 5 -> command.getCancelBuilder().addGroups(vm.affinityGroup());
      case 6 ->
          command.getSetVmLimitsBuilder().setVm(vm.name()).setWithGroup(true).setMaxDowntimeS(0.5);
      case 7 ->
          command.setResolveVm(
              upheavals.hasOutdatedCopy(vm.name()) ? SiteFiles.GHOST_VM : vm.name());
      case 8 -> command.setResolveGone(SiteFiles.GHOST_VM);
      case 9 -> command.setResolveHostOff(SiteFiles.GHOST_HOST);
      case 10 -> command.setRevoke("viewer:" + vm.name());
      default -> command = undo.isEmpty() ? command.setSetPaused(false) : any(undo).clone();
    }
    return command;
  }

  void restorePower() {
    upheavals.end();
  }

  /** Puts the files right, takes back every restriction, and asks for every VM again. */
  void relent() {
    awaitAnswers();
    insist(Command.newBuilder().setResolveHostOff(SiteFiles.GHOST_HOST));
    Reply reply = answerTo(Command.newBuilder().setSurvey(files.fresh()));
    // Each group may be found crossing once.
    for (int left = site.vms().size(); reply.getResult() != Reply.Result.ACCEPTED; left--) {
      if (left == 0 || !reply.getMessage().contains(" is split, and the files add ")) {
        throw new IllegalStateException("the true inventory was refused: " + reply.getMessage());
      }
      awaitWholeGroups();
      reply = answerTo(Command.newBuilder().setSurvey(files.fresh()));
    }
    undo.forEach(this::ask);
    if (simulation.ledger() instanceof Ledger ledger) {
      // Files can add a host cordoned.
      ledger.controls().cordoned().stream()
          .filter(files::everLeftOut)
          .forEach(host -> ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host))));
    }
    // A VM that joined an excluded group stays excluded when the others have left it.
    if (!files.regrouped().isEmpty()) {
      ask(Command.newBuilder().setExclude(Exclude.newBuilder().addAllVms(files.regrouped())));
    }
    ask(Command.newBuilder().setSetPaused(false));
    SetSchedule.Builder now = SetSchedule.newBuilder().setStartEpochMs(inS(0));
    ask(Command.newBuilder().setSetSchedule(now.setDeadlineEpochMs(inS(3600))));
    awaitAnswers();
    ask(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));
    for (Vm vm : site.vms()) {
      ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms(vm.name())));
    }
    awaitAnswers();
    if (files.anyMisreported()) {
      simulation.pass(Hearsay.CORRECTED_WITHIN_S);
    }
    hearsay.corrected(simulation.scene.nowS());
  }

  /** Has each of these drains go on, with its cancelled VMs too. */
  void resume(List<ScriptedCommand> drains) {
    draining = !drains.isEmpty();
    drains.stream()
        .map(ScriptedCommand::command)
        .filter(Command::hasDrain)
        .forEach(drain ->
            insist(
                Command.newBuilder()
                    .setSteerDrain(
                        SteerDrain.newBuilder()
                            .setName(drain.getDrain().getName())
                            .setResume(true))));
    for (Vm vm : draining ? site.vms() : List.<Vm>of()) {
      // The audit would excuse a VM whose retry had no answer.
      unanswered++;
      simulation.operator.ask(
          Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setRetry(vm.name())),
          INSISTS_S,
          reply -> {
            requireNonNull(reply, "no scheduler answered");
            unanswered--;
          });
    }
    awaitAnswers();
  }

  /** Files may not add to a group that is crossing. Nothing else excuses refusing the true ones. */
  private void awaitWholeGroups() {
    if (!isAnyGroupCrossing()) {
      throw new IllegalStateException("the true inventory was refused");
    }
    undo.forEach(this::ask);
    double untilS = simulation.scene.nowS() + site.limits().maxSplitS();
    while (isAnyGroupCrossing()) {
      if (simulation.scene.nowS() > untilS) {
        throw new IllegalStateException("a group stays split, so the true inventory is refused");
      }
      simulation.pass(0.1);
    }
  }

  private boolean isAnyGroupCrossing() {
    return simulation.ledger() instanceof Ledger ledger
        && simulation.operator.files.vms().stream()
            .anyMatch(vm -> ledger.fleet().isCrossing(vm.affinityGroup()));
  }

  private long inS(double spanS) {
    return Scene.EPOCH_MS + Math.round((simulation.scene.nowS() + spanS) * 1000);
  }

  /** Waits for the answer, and returns whether the command was accepted. */
  private boolean insist(Command.Builder command) {
    return answerTo(command).getResult() == Reply.Result.ACCEPTED;
  }

  private Reply answerTo(Command.Builder command) {
    List<Reply> replies = new ArrayList<>();
    String id =
        simulation.operator.ask(
            command,
            INSISTS_S,
            reply -> replies.add(requireNonNull(reply, "no scheduler answered")));
    double impatientAtS = simulation.scene.nowS() + Operator.PATIENCE_S;
    while (replies.isEmpty()) {
      simulation.pass(0.1);
      if (simulation.scene.nowS() > impatientAtS
          && simulation.operator.heardNotInForce(id)
          && !command.hasResolveHostOff()) {
        // As the answer says, while a budget waits for a host that is off.
        upheavals.hostsOff().forEach(host -> insist(Command.newBuilder().setResolveHostOff(host)));
        impatientAtS = Double.POSITIVE_INFINITY;
      }
    }
    return replies.getFirst();
  }

  private void awaitAnswers() {
    while (unanswered > 0) {
      simulation.pass(0.1);
    }
  }

  private void ask(Command.Builder command) {

    unanswered++;
    simulation.operator.ask(command, _ -> unanswered--);
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
