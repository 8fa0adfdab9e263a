package waves.planner.assessment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import waves.planner.Forecast;
import waves.planner.Forecast.Bound;
import waves.planner.Plan;
import waves.planner.Rehearsal;
import waves.planner.cost.CrossingTime;
import waves.planner.cost.Impediments;
import waves.planner.cost.PlannedLinks;
import waves.planner.model.PauseBudget;
import waves.planner.order.Ordering;
import waves.planner.work.Blocked;
import waves.planner.work.Blocked.Cause;
import waves.planner.work.Controls;
import waves.planner.work.Unit;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Shell;
import waves.site.Site;
import waves.site.SwitchWindow;
import waves.site.Times;
import waves.site.Units;
import waves.site.Vm;

/** What holds a plan back, and what would make it fit, in sentences. */
public final class Advice {
  private static final int MOST_GUESTS_NAMED = 5;

  /** Chatter is named once it takes this share of the room. */
  private static final double NOTABLE_LOSS = 0.03;

  /** A move that waits for others may wait this share longer. */
  private static final double WAIT_DOUBT = 0.5;

  private final Plan plan;
  private final Forecast forecast;
  private final Site site;
  private final PlannedLinks links;
  private final Set<HallPair> pairs;
  private final double deadlineS;

  public Advice(Plan plan, PlannedLinks links, double deadlineS) {
    this.plan = plan;
    this.forecast = plan.forecast();
    this.site = plan.backlog().site();
    this.links = links;
    pairs = plan.choices();
    this.deadlineS = deadlineS;
  }

  public List<String> binds() {
    List<String> binds = new ArrayList<>();
    int homeless = blocked(Cause.NO_ROOM).size();
    if (homeless > 0) {
      binds.add("destination room: no host for %s".formatted(vms(homeless)));
    }
    int tooFast = blocked(Cause.WRITES_TOO_FAST).size();
    if (tooFast > 0) {
      binds.add("guests: %s held back by writes too fast to copy".formatted(vms(tooFast)));
    }
    int strict = blocked(Cause.PAUSE_TOO_SHORT).size();
    if (strict > 0) {
      binds.add("guests: %s held back by a pause limit that cannot be kept".formatted(vms(strict)));
    }
    if (!chancy().isEmpty()) {
      binds.add(
          "guests: %s with a pause limit so short that switchovers are often given up, and may never succeed"
              .formatted(vms(chancy().size())));
    }
    Set<String> contested = Set.copyOf(plan.contested());
    int crowdedOut = Sets.intersection(plan.missedWindows(), contested).size();
    int late = blocked(Cause.WINDOW).size() - crowdedOut;
    if (late > 0) {
      binds.add("windows: those of %s cannot be kept".formatted(vms(late)));
    }
    if (crowdedOut > 0) {
      binds.add(
          "windows: about %,d of the %s that compete for the same time will miss them, though the night may leave other ones than are named"
              .formatted(crowdedOut, vms(contested.size())));
    }
    if (!nearlyLate().isEmpty()) {
      binds.add(
          "windows: that of %s has too little in hand, behind the moves that come first"
              .formatted(nearlyLate().getFirst().name()));
    }
    for (Unit unit : splitTooLong()) {
      binds.add(
          "group %s: it starts split, and stays so for %s, past the max_split_s of %.0f"
              .formatted(
                  unit.name(), Times.words(heldS(unit) + splitS(unit)), site.limits().maxSplitS()));
    }
    for (Unit unit : wholeAfterWindow()) {
      binds.add(
          "group %s: it starts split, and may turn back, or be made whole after its window has closed"
              .formatted(unit.name()));
    }
    int stuck = blocked(Cause.CANNOT_MOVE_LIVE).size();
    if (stuck > 0) {
      binds.add("guests: %s cannot move live".formatted(vms(stuck)));
    }
    if (Double.isInfinite(forecast.timeS())) {
      binds.add(
          shut().isEmpty()
              ? "the links: they are down, or tenants leave no room on them"
              : "the links: those with room have a budget of 0");
    } else if (!forecast.bounds().isEmpty()
        && forecast.bounds().getFirst().kind() == Forecast.Kind.WINDOW) {
      Bound bound = forecast.bounds().getFirst();
      binds.add(
          "%s: it allows a switchover only after %s"
              .formatted(subject(bound), Times.words(bound.timeS())));
    } else if (!forecast.bounds().isEmpty()) {
      Bound bound = forecast.bounds().getFirst();
      binds.add(
          "%s: %,.0f GiB at %.1f Gbps take %s"
              .formatted(
                  subject(bound),
                  bound.bytes() / Units.GIB,
                  bound.bytes() / bound.timeS() / Units.GBPS,
                  Times.words(bound.timeS())));
      if (forecast.uncompressedBytes() > NOTABLE_LOSS * forecast.wireBytes()) {
        binds.add(
            "cores: more migration_cores would spare the links %,.0f GiB"
                .formatted(forecast.uncompressedBytes() / Units.GIB));
      }
      if (chatterLoss() > NOTABLE_LOSS) {
        binds.add(
            "chatter: traffic between VMs in different halls peaks at %.1f Gbps and takes %.0f%% of the room"
                .formatted(forecast.peakChatterBytesPerS() / Units.GBPS, 100 * chatterLoss()));
      }
    }
    if (forecast.timeS() <= deadlineS && forecast.neededS() > deadlineS) {
      binds.add(
          "the deadline: a night like this can take %s longer than forecast"
              .formatted(Times.words(Math.ceil(forecast.doubtS()))));
    }
    for (String link : blind()) {
      binds.add("%s: with no fresh counters, it gets half its room".formatted(link));
    }
    return binds;
  }

  List<String> remedies() {
    List<String> remedies = new ArrayList<>();
    room(remedies);
    List<Unit> split = splitTooLong();
    if (!split.isEmpty()) {
      remedies.add(
          "raise max_split_s to %.0f, or make %s whole beforehand, or give the rest of it a faster path"
              .formatted(
                  Math.ceil(heldS(split.getFirst()) + splitS(split.getFirst())),
                  "group " + split.getFirst().name()));
    }
    int late =
        blocked(Cause.WINDOW).size()
            + Stream.concat(nearlyLate().stream(), wholeAfterWindow().stream())
                .mapToInt(unit -> unit.vms().size())
                .sum();
    if (late > 0) {
      remedies.add(
          "widen the windows of %s, or those of others that must move in them"
              .formatted(vms(late)));
    }
    int stuck = blocked(Cause.CANNOT_MOVE_LIVE).size();
    if (stuck > 0) {
      remedies.add("move %s cold, or remove the causes".formatted(vms(stuck)));
    }
    Stream.concat(blocked(Cause.WRITES_TOO_FAST).stream(), blocked(Cause.PAUSE_TOO_SHORT).stream())
        .map(Blocked::reason)
        .distinct()
        .limit(MOST_GUESTS_NAMED)
        .forEach(remedies::add);
    String longer =
        "waves limits --max-downtime-ms %.0f"
            .formatted(
                1000
                    * PauseBudget.easyLimitS(
                        pairs.stream().mapToDouble(plan.backlog()::roundTripS).max().orElse(0)));
    chancy().stream()
        .limit(MOST_GUESTS_NAMED)
        .forEach(vm -> remedies.add("allow a longer pause: " + Shell.command(longer, vm.name())));
    if (Double.isInfinite(forecast.timeS())) {
      remedies.add(
          shut()
              .map(link ->
                  "give a link a budget: waves budget %s --reset".formatted(Shell.word(link)))
              .orElse("bring a link up, or move tenants' traffic off the links"));
    } else if (forecast.chokedS() > 0) {
      remedies.add(
          "chatter would fill the links and stop the evacuation: add %.0f Gbps of links, or quieten the VMs that talk most, or give them one affinity_group"
              .formatted(Math.ceil(forecast.peakChatterBytesPerS() / Units.GBPS)));
    } else if (forecast.neededS() > deadlineS && !forecast.bounds().isEmpty()) {
      time(remedies);
    }
    return remedies;
  }

  /** The groups that start split and cannot be whole within the limit, the longest first. */
  private List<Unit> splitTooLong() {
    return plan.units().stream()
        .filter(unit -> unit.split() && heldS(unit) + splitS(unit) > site.limits().maxSplitS())
        .filter(unit -> Double.isFinite(forecast.timeS()))
        .sorted(Comparator.comparingDouble(unit -> -unit.endS()))
        .limit(MOST_GUESTS_NAMED)
        .toList();
  }

  /** How long the unit waits for a start that lies ahead, from when it was asked for. */
  private double heldS(Unit unit) {
    Controls controls = plan.backlog().controls();
    long startMs = controls.termsOf(unit.drain()).startEpochMs();
    return controls.acknowledgedEpochMs() == 0 || startMs != plan.backlog().beginsEpochMs()
        ? 0
        : Math.max(0, (double) (startMs - controls.acknowledgedEpochMs()) / 1e3);
  }

  /** How long a group that starts split may stay so, once the plan has begun. */
  private static double splitS(Unit unit) {
    // In a window the night allows it a margin, and turns it back or calls it blocked without.
    double marginS =
        unit.window().equals(SwitchWindow.ALWAYS) ? 0 : (CrossingTime.MARGIN - 1) * unit.timeS();
    return unit.endS() + Math.max(marginS, Rehearsal.flowDoubtS(unit.timeS()));
  }

  /** The groups that start split, and may pass their windows to be whole, or turn back. */
  private List<Unit> wholeAfterWindow() {
    long zeroEpochMs = plan.backlog().beginsEpochMs();
    return plan.units().stream()
        .filter(unit -> unit.split() && splitS(unit) > unit.window().closesInS(zeroEpochMs))
        .filter(unit -> Double.isFinite(forecast.timeS()))
        .limit(MOST_GUESTS_NAMED)
        .toList();
  }

  /** Whether only the deadline could keep the hall from fitting. */
  public boolean isSound() {
    return plan.blocked().isEmpty() && isSoundButForRoom();
  }

  /** The same, if the VMs that found no host are left aside. */
  boolean isSoundButForRoom() {
    return Double.isFinite(forecast.timeS())
        && forecast.chokedS() == 0
        && plan.blocked().size() == blocked(Cause.NO_ROOM).size()
        && splitTooLong().isEmpty()
        && wholeAfterWindow().isEmpty()
        && chancy().isEmpty()
        && nearlyLate().isEmpty();
  }

  /** The VMs that will be tried, though their pause limits leave too much to luck. */
  private List<Vm> chancy() {
    return plan.units().stream()
        .flatMap(unit ->
            unit.vms().stream()
                .filter(vm ->
                    PauseBudget.isChancy(
                        vm.maxDowntimeS(), plan.backlog().roundTripS(unit.halls()))))
        .toList();
  }

  /** The units that others' moves put so near the close of their windows that they may miss it. */
  private List<Unit> nearlyLate() {
    long zeroEpochMs = plan.backlog().beginsEpochMs();
    Set<String> blocked = plan.blocked().stream().map(Blocked::vm).collect(Collectors.toSet());
    return plan.units().stream()
        .filter(unit -> !unit.staged() && !blocked.contains(unit.vms().getFirst().name()))
        .filter(unit -> Double.isFinite(forecast.timeS()))
        .filter(unit -> {
          double opensS = Math.max(0, unit.window().opensInS(zeroEpochMs));
          double closesS = unit.window().closesInS(zeroEpochMs);
          double waitS = unit.endS() - Math.max(opensS, unit.timeS());
          double doubtS =
              Math.min(
                  forecast.doubtS(),
                  Math.min(WAIT_DOUBT * waitS, Ordering.WINDOW_IN_HAND * (closesS - opensS)));
          return unit.endS() + doubtS > closesS;
        })
        .toList();
  }

  /** A link that would have room, but for its budget. */
  private Optional<String> shut() {
    return members()
        .filter(member -> member.budget() <= 0 && member.spare() > 0)
        .map(member -> member.link().name())
        .findFirst();
  }

  private void room(List<String> remedies) {
    Set<String> names =
        blocked(Cause.NO_ROOM).stream().map(Blocked::vm).collect(Collectors.toSet());
    List<Vm> homeless = site.vms().stream().filter(vm -> names.contains(vm.name())).toList();
    if (!homeless.isEmpty()) {
      plan.backlog().failing().stream()
          .map(host -> requireNonNull(plan.backlog().impediments().closing(host.name())).words())
          .limit(MOST_GUESTS_NAMED)
          .forEach(remedies::add);
      String needs =
          Impediments.words(
              homeless.stream()
                  .flatMap(vm -> vm.rules().needs().stream())
                  .distinct()
                  .limit(MOST_GUESTS_NAMED)
                  .toList());
      List<String> halls =
          names.stream()
              .flatMap(vm -> requireNonNull(plan.backlog().goals().get(vm)).halls().stream())
              .distinct()
              .sorted()
              .toList();
      List<String> cordoned =
          plan.backlog().cordoned().stream()
              .filter(host -> halls.contains(host.hall()))
              .map(Host::name)
              .toList();
      if (!cordoned.isEmpty()) {
        remedies.add(
            "lift cordons in %s, which has %,d: %s"
                .formatted(
                    String.join(" or ", halls),
                    cordoned.size(),
                    Shell.command("waves cordon --undo", cordoned.getFirst())));
      }
      remedies.add(
          "%sadd hosts to %s%s for %,.0f GiB and %,.0f vCPUs%s; the largest of those VMs has %,.0f GiB"
              .formatted(
                  cordoned.isEmpty() ? "" : "or ",
                  String.join(" or ", halls),
                  needs.isEmpty() ? "" : ", with " + needs + ",",
                  Math.ceil(homeless.stream().mapToDouble(Vm::roomBytes).sum() / Units.GIB),
                  Math.ceil(homeless.stream().mapToDouble(Vm::vcpus).sum()),
                  localDisks(homeless),
                  Math.ceil(
                      homeless.stream().mapToDouble(Vm::roomBytes).max().orElseThrow()
                          / Units.GIB)));
    }
  }

  /** The space that these VMs' local disks need, to follow their memory and vCPUs, or nothing. */
  private static String localDisks(List<Vm> vms) {
    List<Vm> largestFirst =
        vms.stream()
            .filter(vm -> vm.disks().localBytes() > 0)
            .sorted(Comparator.comparingLong(vm -> -vm.disks().localBytes()))
            .toList();
    if (largestFirst.isEmpty()) {
      return "";
    }
    int others = largestFirst.size() - 1;
    return ", with %,.0f GiB free for the local disks of %s%s"
        .formatted(
            Math.ceil(
                vms.stream().mapToDouble(vm -> (double) vm.disks().localBytes()).sum() / Units.GIB),
            largestFirst.getFirst().name(),
            others == 0 ? "" : " and %,d more".formatted(others));
  }

  private List<String> blind() {
    return members()
        .filter(member -> member.state().blind())
        .map(member -> member.link().name())
        .distinct()
        .toList();
  }

  private Stream<PlannedLinks.Member> members() {
    return plan.hops(links.topology()).stream().map(links::member);
  }

  private void time(List<String> remedies) {
    if (plan.backlog().disks().values().stream()
        .anyMatch(disks -> !disks.seeded() && disks.obstacle() == null)) {
      remedies.add(
          "seed the disks for %s beforehand: waves prepare SITE"
              .formatted(Times.words(forecast.seeding().timeS())));
    }
    if (!blind().isEmpty()) {
      remedies.add("give the schedulers the links' counters, with --counters or --prometheus");
    }
    if (site.limits().compression()
        && site.moving().stream().noneMatch(plan.backlog()::knowsCompression)) {
      remedies.add("measure how far the guests' memory compresses, with waves survey");
    } else if (!site.limits().compression()) {
      remedies.add("set compression: true, if its sizes may be seen (docs/compression.md)");
    }
    double safeS = new Slack(plan).safeDeadlineS();
    double allowedS = Double.isFinite(safeS) ? safeS : forecast.neededS();
    remedies.add("allow %s in all".formatted(Times.words(Math.ceil(allowedS / 60) * 60)));
    double usableS = deadlineS - forecast.doubtS();
    if (usableS <= 0) {
      return;
    }
    // Nothing is busy from the first second to the last, so each must beat the deadline by as much.
    double busyS = usableS * forecast.bounds().getFirst().timeS() / forecast.timeS();
    List<String> all = new ArrayList<>();
    for (Bound bound : forecast.bounds()) {
      if (bound.timeS() > busyS) {
        all.add(speedUp(bound, busyS));
      }
    }
    remedies.add("or " + String.join("; and ", all));
  }

  private String speedUp(Bound bound, double busyS) {
    double gbps = Math.ceil(10 * bound.bytes() / busyS / Units.GBPS) / 10;
    double excessGib = Math.ceil(bound.bytes() * (1 - busyS / bound.timeS()) / Units.GIB);
    return switch (bound.kind()) {
      case LINKS -> moreLinks(bound.bytes() / busyS - bound.bytes() / bound.timeS(), excessGib);
      case RACK, HOST ->
          "give %s %.1f Gbps for migration, or spare it %,.0f GiB"
              .formatted(subject(bound), gbps, excessGib);
      case DISKS ->
          "let %s carry %,.0f MB/s"
              .formatted(bound.name(), Math.ceil(bound.bytes() / busyS / Units.MB));
      case WINDOW -> "open %s sooner".formatted(subject(bound));
      case GUEST -> "let %s move at %.1f Gbps".formatted(bound.name(), gbps);
    };
  }

  private String moreLinks(double moreBytesPerS, double excessGib) {
    double share = site.limits().migrationShare();
    List<PlannedLinks.Member> narrowest =
        pairs.stream()
            .flatMap(halls -> links.topology().bottlenecks(halls).stream())
            .distinct()
            .map(links::member)
            .toList();
    double capacity = narrowest.stream().mapToDouble(PlannedLinks.Member::capacity).sum();
    double spare = narrowest.stream().mapToDouble(PlannedLinks.Member::spare).sum();
    double moreRoom = moreBytesPerS * links.room().together(pairs) / links.usable().together(pairs);
    double budget = narrowest.stream().mapToDouble(PlannedLinks.Member::budget).sum();
    // A budget that the operator has set does not follow migration_share.
    boolean steered = !plan.backlog().controls().budgets().isEmpty();
    double wanted =
        steered
            ? (budget + moreRoom) / capacity
            : Math.ceil(100 * (share + moreRoom / capacity)) / 100;
    String raise =
        steered
            ? "raise the links' budgets by %.1f Gbps in all with waves budget, "
                .formatted(Math.ceil(10 * moreRoom / Units.GBPS) / 10)
            : "raise migration_share to %.2f, ".formatted(wanted);
    boolean free = wanted * capacity <= spare - forecast.chatterBytes() / forecast.timeS();
    return "%sadd %.0f Gbps of links, or move or shut down %,.0f GiB beforehand"
        .formatted(free ? raise : "", Math.ceil(moreRoom / share / Units.GBPS), excessGib);
  }

  private double chatterLoss() {
    Set<String> blocked = plan.blocked().stream().map(Blocked::vm).collect(Collectors.toSet());
    Map<HallPair, Double> bytes = new LinkedHashMap<>();
    plan.units().stream()
        .filter(unit -> !blocked.contains(unit.vms().getFirst().name()) && !unit.halls().isLocal())
        .forEach(unit -> bytes.merge(unit.halls(), unit.bytes(), Double::sum));
    double quietBytesPerS =
        bytes.values().stream().mapToDouble(Double::doubleValue).sum()
            / links.usable().timeS(bytes);
    return forecast.bounds().stream()
        .filter(bound -> bound.kind() == Forecast.Kind.LINKS)
        .mapToDouble(bound ->
            (bound.bytes() - forecast.seeding().wireBytes())
                / (bound.timeS() - forecast.seeding().linksS()))
        .map(bytesPerS ->
            Math.min(quietBytesPerS - bytesPerS, forecast.peakChatterBytesPerS()) / quietBytesPerS)
        .sum();
  }

  private static String subject(Bound bound) {
    return switch (bound.kind()) {
      case LINKS -> "the links";
      case RACK -> "rack " + bound.name();
      case HOST -> "host " + bound.name();
      case WINDOW -> "the window of " + bound.name();
      case GUEST -> "guest " + bound.name();
      case DISKS -> bound.name();
    };
  }

  private static String vms(int count) {
    return count == 1 ? "1 VM" : "%,d VMs".formatted(count);
  }

  private List<Blocked> blocked(Cause cause) {
    return plan.blocked().stream().filter(blocked -> blocked.cause() == cause).toList();
  }
}
