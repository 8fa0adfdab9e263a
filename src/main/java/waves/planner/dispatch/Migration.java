package waves.planner.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import waves.planner.api.AttemptView;
import waves.planner.api.AttemptView.Stage;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.ResourceCosts;
import waves.planner.model.Compression;
import waves.planner.model.Encoding;
import waves.planner.model.MemoryBytes;
import waves.planner.model.MemoryRate;
import waves.planner.model.PauseBudget;
import waves.planner.model.Price;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.OnDisk;
import waves.site.Vm;

/**
 * One VM of a {@link CommitGroup}, from before its admission until it has crossed. Its plain bytes
 * and rates are on the wire; memory has its own types.
 */
final class Migration {
  /** What a move that waits for its window may have left, as a time at its top rate. */
  private static final double CAUGHT_UP_S = 0.25;

  /** What a migration needs until a plan has found it a destination. It can be given no rate. */
  private static final ResourceCosts UNPLACED = ResourceCosts.stream(0);

  private static final double ADMIT_AGAIN_S = 0.5;

  /** A move asks for at least this share of the reads that its sample calls for. */
  private static final double SAMPLE_WEIGHT = 0.8;

  /** What a price was worked out from, but for the rate. */
  private record Basis(
      double heardAtS,
      boolean pastRoundOne,
      Writes writes,
      RemainingPreCopy.Terms terms,
      ResourceCosts ports,
      ResourceCosts later) {}

  private final CommitGroup group;
  private final DirtyRateEstimator estimator;
  private Host from;
  private HallPair halls;
  private final Bandwidth bandwidth;
  private final MemberSchedule schedule = new MemberSchedule(this);

  private Vm vm;
  private @Nullable Host to;

  /** What its ports were worked out from. */
  private Compression compression = Compression.RAW;

  /** Its ports without and with the links, compressed if they can be. */
  private ResourceCosts ports = UNPLACED;

  private ResourceCosts needs = UNPLACED;
  private boolean heldCompressed = true;

  /** Whether compression is the cheaper way to send the present round, given its guest's writes. */
  private boolean prefersCompression = true;

  /** Whether its source's cores are better spent on other guests. */
  private boolean leavesCores;

  /** The same for round one, with references if it can have any. */
  private ResourceCosts referringPorts = UNPLACED;

  private ResourceCosts referringNeeds = UNPLACED;

  /** Whether it sends references just now. */
  private boolean refers;

  private boolean referred;

  /** Whether it is sent compressed just now, if it can be. */
  private boolean compressed;

  /** Null before its admission, and between attempts. */
  private @Nullable CopyProgress attempt;

  private int failures;
  private boolean due;
  private double admitAtS = Double.NEGATIVE_INFINITY;

  private boolean begun;
  private double bytesPerS;
  private double throttle;

  private @Nullable Price price;
  private @Nullable Basis pricedOn;
  private double pricedBytesPerS;

  Migration(
      CommitGroup group,
      Vm vm,
      Host from,
      String hall,
      DirtyRateEstimator estimator,
      Bandwidth bandwidth) {
    this.group = group;
    this.vm = vm;
    this.from = from;
    halls = new HallPair(from.hall(), hall);
    this.estimator = estimator;
    this.bandwidth = bandwidth;
  }

  CommitGroup group() {
    return group;
  }

  MemberSchedule schedule() {
    return schedule;
  }

  Vm vm() {
    return vm;
  }

  DirtyRateEstimator estimator() {
    return estimator;
  }

  /**
   * Until it has begun, its hosts count at their rated speed: only a copy can measure them anew.
   */
  Member member() {
    return group.isBegun()
        ? new Member(
            vm,
            estimator.writes,
            compression,
            bandwidth.measured(from),
            to == null ? null : bandwidth.measured(to))
        : new Member(vm, estimator.writes, compression, from, to);
  }

  @Nullable Host to() {
    return to;
  }

  /** Its hosts and racks. */
  ResourceCosts ports() {
    return refers ? referringPorts : pages();
  }

  /** See {@link WireBacklogs#hasScarceCores}. */
  boolean hasScarceCores() {
    return paths().backlogs.hasScarceCores(ports());
  }

  /** The same for the pages that it sends as they are, as all that its guest writes. */
  private ResourceCosts pages() {
    return compressed ? ports : ports.raw();
  }

  /** The same for catching up. */
  ResourceCosts later() {
    return heldCompressed && !leavesCores ? ports : ports.raw();
  }

  /** Its hosts and racks if cores and links were plentiful. */
  ResourceCosts compressedPorts() {
    return refers ? referringPorts : prefersCompression ? ports : ports.raw();
  }

  /** Its hosts and racks, and the links. */
  ResourceCosts needs() {
    return refers ? referringNeeds : pageNeeds();
  }

  /** The same without references. */
  ResourceCosts pageNeeds() {
    return compressed ? needs : needs.raw();
  }

  /** Sets its destination, and takes in any change to the VM's limits. */
  void route(Vm now, @Nullable Host destination) {
    vm = now;
    from = move() instanceof AttemptView move ? move.source() : from;
    to = destination;
    halls = destination == null ? halls : HallPair.of(from, destination);
    compression = known();
    leavesCores = paths().backlogs.goesRaw(vm.name());
    ports = destination == null ? UNPLACED : bandwidth.ports(from, destination, compression);
    needs = ports.withLinks();
    referringPorts =
        destination == null || gainPerRead() == 0
            ? ports
            : bandwidth.referring(vm.name(), from, destination, compression);
    referringNeeds = referringPorts.refers() ? referringPorts.withLinks() : needs;
    refers &= referringPorts.refers() && !isStopping();
    compressed =
        isStopping() ? requireNonNull(move()).pace().compress() : heldCompressed && !leavesCores;
  }

  private Compression known() {
    AttemptView move = move();
    if (move != null && stage() != Stage.PREPARING && !move.mayCompress()) {
      return Compression.RAW;
    } else if (move != null && move.compression() instanceof Compression lately) {
      Compression sample = estimator.compression;
      if (lately.onDisk() == null) {
        estimator.hasShrunk |= !Compression.of(vm, sample).equals(Compression.RAW);
        estimator.compression = lately.with(sample == null ? null : sample.onDisk());
      } else if (sample != null) {
        // The pages that references leave say little of those that will be sent again.
        return new Compression(sample.packed(), lately.coreBytesPerS(), lately.onDisk());
      }
    }
    return Compression.of(vm, estimator.compression);
  }

  /** Takes in what has been measured of its compression, before its group is judged. */
  void learn() {
    if (!group.isStopping() && !known().isCloseTo(compression)) {
      route(vm, to);
      group.convergence().judgeSoon();
    }
  }

  /** Takes its group's verdict on how it is to be held ready. */
  void holdCompressed(boolean wanted) {
    heldCompressed = wanted;
  }

  /** One that is to be held raw still compresses round one, if that is cheaper. */
  void chooseEncoding() {
    leavesCores = paths().backlogs.goesRaw(vm.name());
    prefersCompression =
        heldCompressed
            || (ports.isCompressed()
                && !isPastRoundOne()
                && paths().costs().first(copy(), ports, later(), room()).isCompressed());
    compressed = prefersCompression && !leavesCores;
    referred = refers;
    refers = referringPorts.refers() && !isPastRoundOne() && gainsByReferences();
  }

  /** Memory comes in stretches, so one that finds less than its sample did goes on looking. */
  private boolean gainsByReferences() {
    return share(compression) < share(estimator.compression) / 2
        || paths().costs().gains(vm, estimator.writes, referringPorts, pages(), room());
  }

  private static double share(@Nullable Compression figures) {
    return figures != null && figures.onDisk() instanceof OnDisk onDisk ? onDisk.share() : 0;
  }

  boolean refers() {
    return refers;
  }

  /** Whether it did before its encoding was last chosen. */
  boolean referred() {
    return referred;
  }

  /** By the sample of all its memory. See {@link Compression#gainPerRead}. */
  double gainPerRead() {
    return estimator.compression instanceof Compression sample ? sample.gainPerRead() : 0;
  }

  /**
   * What its references may make its destination read at its present rate. A stream finds no more
   * than it may read, so what its sample promises counts too.
   */
  double readBytesPerS() {
    return refers
        ? Math.max(
            readBytesPerS(compression),
            SAMPLE_WEIGHT * readBytesPerS(requireNonNullElse(estimator.compression, compression)))
        : 0;
  }

  private double readBytesPerS(Compression figures) {
    double mostMemoryPerS = referringPorts.streamPerS() / referringPorts.packed();
    return share(figures) * Math.min(bytesPerS / figures.firstRoundShare(), mostMemoryPerS);
  }

  /** Sends no references until its encoding is next chosen. */
  void sendPages() {
    refers = false;
  }

  /** Sends it raw until its encoding is next chosen. */
  void sendRaw() {
    refers = false;
    compressed = false;
  }

  /** Whether its source is to compress. Where nothing is known of its memory, that finds out. */
  boolean compresses() {
    return ports().isCompressed()
        || (!ports.isCompressed() && (estimator.compression == null || mayShrinkAgain()));
  }

  /**
   * Memory comes in stretches, and only a stream that goes on trying finds the end of one that does
   * not compress. That is worth a core. But a group's members may send little but their disks'
   * writes after round one, and all their streams would then wait for the same few cores.
   */
  private boolean mayShrinkAgain() {
    Compression lately = estimator.compression;
    boolean sendsDisk = !group.isLone() && isPastRoundOne() && vm.disks().mayMove();
    return estimator.hasShrunk
        && !sendsDisk
        && lately != null
        && bytesPerS <= lately.coreBytesPerS();
  }

  /** Says whether it should be admitted, so that its lanes are open when its rate comes. */
  void setDue(boolean soon) {
    due = soon;
  }

  boolean isDue() {
    return due;
  }

  /** Whether to ask for its admission now. A request that is refused is repeated after a while. */
  boolean askAdmission(double nowS) {
    if (attempt != null || !due || nowS < admitAtS) {
      return false;
    }
    admitAtS = nowS + ADMIT_AGAIN_S;
    return true;
  }

  @Nullable AttemptView move() {
    return attempt == null ? null : attempt.move();
  }

  /** Follows its attempt, and returns whether rates must be handed out again. */
  boolean follow(AttemptView live, double nowS) {
    CopyProgress known = attempt;
    boolean admitted = known == null || !known.move().equals(live);
    CopyProgress progress =
        known == null || admitted ? new CopyProgress(live, estimator, nowS) : known;
    attempt = progress;
    vm = live.vm();
    begun |= live.round() > 0;
    return switch (progress.follow(encoding(), nowS)) {
      case STATE -> true;
      case MILESTONE -> admitted || (!group.isLone() && !schedule.isCatchingUp());
      case NONE -> admitted;
    };
  }

  /** Its attempt has ended without a commit. */
  void failed(double nowS) {
    attempt = null;
    begun = false;
    price = null;
    schedule.suspend();
    failures++;
    admitAtS = nowS + failures * ADMIT_AGAIN_S / 2;
  }

  int failures() {
    return failures;
  }

  Stage stage() {
    return attempt == null ? Stage.PREPARING : attempt.stage();
  }

  /** Whether it has been given a rate in this attempt. */
  boolean isBegun() {
    return begun;
  }

  boolean isStalled() {
    return attempt != null && attempt.isStalled();
  }

  /** Whether every lane that it tries stalls. It is able in between, to try again. */
  boolean isUnanswered() {
    return move() instanceof AttemptView move && move.unanswered();
  }

  boolean isStuck() {
    return !isAble() || isUnanswered();
  }

  /** So much of a rate as it should have, which is a trickle while it is unanswered. */
  double usable(double bytesPerS) {
    return move() instanceof AttemptView move
        ? Math.min(bytesPerS, move.probeBytesPerS())
        : bytesPerS;
  }

  /** Whether a rate would be of use to it now. */
  boolean isAble() {
    return !isStalled() && (stage() == Stage.STANDBY || stage() == Stage.COPYING);
  }

  boolean isPastRoundOne() {
    return attempt != null && attempt.isPastRoundOne();
  }

  boolean isReady() {
    return attempt != null && attempt.isReady();
  }

  /** Whether it commits alone, and has caught up before its window opens. */
  boolean awaitsWindow() {
    return group().isEarly()
        && group().isLone()
        && isPastRoundOne()
        && leftBytes() < CAUGHT_UP_S * topBytesPerS();
  }

  boolean isIdling() {
    return attempt != null && attempt.isIdling();
  }

  boolean isStopping() {
    return stage() == Stage.SWITCHING || stage() == Stage.READY;
  }

  /** See {@link CopyProgress#cutShortToWait}. */
  void expectWait(double waitS) {
    if (attempt != null) {
      attempt.cutShortToWait(waitS, encoding().memory(new WireRate(topBytesPerS())));
    }
  }

  double bytesPerS() {
    return bytesPerS;
  }

  void setRate(double granted) {
    bytesPerS = granted;
    begun |= granted > 0;
  }

  /** The fastest that it could go with the links to itself. */
  double topBytesPerS() {
    return Math.min(ports().topPerS(), room().bytesPerS());
  }

  HallPair halls() {
    return halls;
  }

  PairRoom paths() {
    return bandwidth.of(halls);
  }

  /** That of the paths between its halls. */
  WireRate room() {
    return paths().now();
  }

  /** The throttle that it needs to converge. */
  double throttle() {
    return throttle;
  }

  void setThrottle(double needed) {
    throttle = Math.min(needed, vm.maxThrottle());
  }

  /** Its writes under that throttle. */
  Writes slowed() {
    return estimator.writes.throttled(throttle);
  }

  MemoryBytes left() {
    return new MemoryBytes(
        attempt == null ? (double) vm.memoryBytes() : attempt.move().remainingBytes());
  }

  MemoryBytes sent() {
    return new MemoryBytes(attempt == null ? 0 : attempt.move().sentBytes());
  }

  double leftBytes() {
    double bytes = encoding().wire(left()).bytes();
    double referredShare =
        refers ? Math.min(1, copy().unsent().bytes() / Math.max(1, left().bytes())) : 0;
    return bytes * (1 - referredShare * (1 - ports().packed() / pages().packed()));
  }

  /** What it would take to carry all its writes. */
  double writesBytesPerS() {
    return wireBytesPerS(estimator.writes.bytesPerS());
  }

  double wireBytesPerS(double memoryBytesPerS) {
    return encoding().wire(new MemoryRate(memoryBytesPerS)).bytesPerS();
  }

  /** What it needs just to stay ready. */
  double holdBytesPerS() {
    return group.convergence().finalCopy().holdRate(slowed(), encoding()).bytesPerS();
  }

  /** See {@link PauseBudget#leastMemberRate}. */
  double leastBytesPerS() {
    return PauseBudget.leastMemberRate(vm, new WireRate(topBytesPerS()), group.size(), encoding())
        .bytesPerS();
  }

  /** What is left beyond what its hold rate will send in the final copy. */
  double excessBytes() {
    return Math.max(0, leftBytes() - holdBytesPerS() * group.convergence().finalCopy().heldS() / 2);
  }

  /** With how much left it may stop, at its present rate. */
  MemoryBytes stopBelow() {
    return group
        .convergence()
        .finalCopy()
        .stopBelow(vm, slowed(), encoding().memory(new WireRate(bytesPerS)), group.size());
  }

  /** What is left of its copy. */
  RemainingPreCopy copy() {
    RemainingPreCopy whole = RemainingPreCopy.of(vm, estimator.writes).on(terms());
    return attempt != null
        ? attempt.rest(whole)
        : whole.inFirstRound(
            new MemoryBytes(estimator.emptyPages.unsentBytes(vm, whole.unsent().bytes(), 0)),
            MemoryBytes.NONE);
  }

  private RemainingPreCopy.Terms terms() {
    Convergence convergence = group.convergence();
    return new RemainingPreCopy.Terms(
        group.size(), convergence.finalCopy().windowS(), throttle, convergence.throttlesEarly());
  }

  /** Prices the rest at its top rate, if anything has changed. */
  void reprice() {
    double top = topBytesPerS();
    double heardAtS = attempt != null && begun ? attempt.heardAtS() : 0;
    var basis = new Basis(heardAtS, isPastRoundOne(), estimator.writes, terms(), ports(), later());
    if (top > 0
        && (price == null
            || !basis.equals(pricedOn)
            || Math.abs(top - pricedBytesPerS) > 0.01 * top)) {
      price = paths().costs().price(copy(), ports(), later(), room());
      pricedOn = basis;
      pricedBytesPerS = top;
    }
  }

  /** How long it has to go, as last priced. */
  double toGoS() {
    return price == null ? 0 : price.timeS();
  }

  double toGoBytes() {
    return price == null ? 0 : price.wire().bytes();
  }

  /** That of its {@link #pages}. */
  Encoding encoding() {
    return paths().costs().on(pages()).encoding();
  }
}
