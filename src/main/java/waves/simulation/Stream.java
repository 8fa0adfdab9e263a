package waves.simulation;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.control.proto.Attempt;
import waves.control.proto.GuestState;
import waves.control.proto.Lane;
import waves.control.proto.LaneReading;
import waves.control.proto.Progress;
import waves.world.Fault;
import waves.world.GuestMemory;
import waves.world.Steps;
import waves.world.World;

/** One attempt's stream: its lanes, the copy that flows through them, and the confirmation. */
final class Stream {
  private enum Phase {
    STANDBY,
    COPYING,
    /** The last byte has been sent. */
    SENT,
    /** The destination has the full state, and has yet to say so. */
    CHECKED,
    CONFIRMED,
    CLOSED
  }

  private static final double NEVER_HEARD_S = -1e6;

  /** The most of its rate that a running guest's disk takes from its memory. */
  private static final double DISK_SHARE = 0.5;

  final Attempt attempt;
  final long id;
  final SimulatedHost source;
  final SimulatedHost destination;

  private final Halls halls;
  private final Scene scene;
  private final Alarm alarm;
  private final SimulatedCompressor compressor;
  private final List<SimulatedLane> lanes = new ArrayList<>();
  private final Map<String, Double> closedLanesBytes = new HashMap<>();
  private double closedLanesLeasedBytes;
  private double closedLanesCarriedBytes;
  private Phase phase = Phase.STANDBY;
  private @Nullable MemoryCopy copy;
  private boolean idle;

  /** The disk that it carries, beside memory or alone. Null once it is closed. */
  private @Nullable DiskCopyFlow disk;

  private final double openedS;
  private double diskSentBytes;
  private double diskWireBytes;

  /** The part of its rate that the disk may have, in bytes of the disk. */
  private double diskBytesPerS;

  private double diskShare;
  private double mostDiskBytesPerS = Double.POSITIVE_INFINITY;

  private SimulatedHypervisor.@Nullable State lastState;
  private double leasedUntilClockS = Double.NEGATIVE_INFINITY;
  private double memoryBytesPerS;

  /** The part of its rate that the copy has bytes for. */
  private double use;

  /** The memory that bursts have carried since it was last brought up to date. */
  private double caughtUpBytes;

  private double pace = 1;
  private double passedS;

  /** Up to when the destination's reads are on record, and what they came to. */
  private double recordedS;

  private double recordedReadBytes;
  private double heardAtS = NEVER_HEARD_S;

  /** As of the last refresh. */
  private boolean leased;

  private boolean hearing;
  private boolean admitted;
  private List<Lane> leases = List.of();

  Stream(Halls halls, Attempt attempt, SimulatedHost source) {
    this.halls = halls;
    this.attempt = attempt;
    this.source = source;
    scene = halls.scene;
    destination = halls.host(attempt.getDestination());
    alarm = new Alarm(scene.agenda, this::refresh);
    id = attempt.getId();
    openedS = scene.nowS();
    passedS = openedS;
    disk = attempt.hasDisks() ? halls.diskCopy(attempt.getDisks()) : null;
    Steps<GuestMemory> cargo = scene.world.memory(attempt.getVm());
    if (disk != null && isSeeding()) {
      phase = Phase.COPYING;
      cargo = Steps.constant(new GuestMemory(disk.packed(), cargo.initial().coreBytesPerS()));
    }
    compressor = new SimulatedCompressor(cargo);
    halls.streams.add(this);
    source.brake.add(this);
    destination.brake.add(this);
    checkAdmission();
  }

  /** Notes whether the destination's agent takes it. */
  void checkAdmission() {
    admitted = destination.admits(attempt);
  }

  /** Whether it is a transfer's own stream, which carries no memory. */
  private boolean isSeeding() {
    return attempt.getDisks().getId() == id;
  }

  /** Whether it is sending data of a disk that has never been sent. */
  boolean isOnItsFirstPass() {
    return disk != null && !disk.isSeeded() && diskBytesPerS > 0;
  }

  boolean copying() {
    return copy != null && phase != Phase.CLOSED;
  }

  boolean flowsWithinAHall() {
    return source.node.hall.equals(destination.node.hall) && memoryBytesPerS > 0;
  }

  double throttle() {
    return copy == null ? 0 : copy.throttle();
  }

  boolean guestStopped() {
    return copy != null && copy.stopped();
  }

  void compress(boolean compress) {
    if (phase != Phase.CLOSED && compress != compressor.isOn()) {
      pass();
      turnCompressor(compress);
      if (copy != null) {
        halls.schedule.compress(attempt.getVm(), compress);
      }
      refresh();
    }
  }

  void limitReads(double bytesPerS) {
    pass();
    mostDiskBytesPerS = bytesPerS > 0 ? bytesPerS : Double.POSITIVE_INFINITY;
    refresh();
  }

  void refer(double bytesPerS) {
    pass();
    compressor.allowReferences(halls.indexed.contains(attempt.getVm()) ? bytesPerS : 0);
    refresh();
  }

  /** References last for round one, and never into a pause. */
  private void chooseReferences() {
    boolean before = compressor.refers();
    compressor.choose(
        copy != null && copy.round == 1 && !copy.stopped(),
        offeredBytesPerS(),
        scene.world.site().limits().streamBytesPerS());
    if (compressor.refers() && !before) {
      halls.schedule.refer(attempt.getVm());
    } else if (before && !compressor.refers()) {
      halls.schedule.compress(attempt.getVm(), compressor.isOn());
    }
    if (before != compressor.refers()) {
      recordReads();
    }
  }

  private void recordReads() {
    double bytes = compressor.referredBytes() - recordedReadBytes;
    if (bytes > 0) {
      String vm = attempt.getVm();
      String store =
          attempt.hasDisks() ? attempt.getDisks().getDisks(0).getStore() : halls.images.storeOf(vm);
      scene.record(
          new Event.DiskRead(
              scene.nowS(), recordedS, vm, destination.node.name, store, bytes, true));
    }
    recordedReadBytes = compressor.referredBytes();
    recordedS = scene.nowS();
  }

  private void turnCompressor(boolean compress) {
    compressor.turn(compress);
    for (SimulatedCores cores : List.of(source.cores, destination.cores)) {
      if (compress) {
        cores.add(this);
      } else {
        cores.remove(this);
      }
    }
  }

  void lease(List<Lane> next, double untilClockS) {
    if (phase == Phase.CLOSED) {
      return;
    }
    boolean same = next.equals(leases);
    if (same && source.node.nowS() < leasedUntilClockS && untilClockS >= leasedUntilClockS) {
      // No rate changes. The alarm finds the later end when it rings.
      leasedUntilClockS = untilClockS;
      return;
    }
    pass();
    leasedUntilClockS = untilClockS;
    if (!same) {
      leases = next;
      List<SimulatedLane> dropped = new ArrayList<>(lanes);
      for (int i = 0; i < next.size(); i++) {
        SimulatedLane lane = laneOn(next.get(i).getLink());
        lane.renew(next.get(i), untilClockS);
        dropped.remove(lane);
      }
      close(dropped);
    }
    refresh();
  }

  void start() {
    if (phase == Phase.STANDBY) {
      pass();
      String vm = attempt.getVm();
      copy =
          new MemoryCopy(
              attempt.getShutOff() ? World.IDLE : scene.world.guest(vm),
              (double) attempt.getMemoryBytes(),
              scene.nightS());
      idle = attempt.getShutOff() || source.hypervisor.isPaused(vm);
      phase = Phase.COPYING;
      scene.record(new Event.Sending(scene.nowS(), vm, attempt.getSource()));
      halls.schedule.start(vm, attempt.getDestination());
      if (compressor.isOn()) {
        halls.schedule.compress(vm, true);
      }
      refresh();
    }
  }

  void throttle(double throttle) {
    if (copy != null && throttle != copy.throttle()) {
      pass();
      copy.throttle(throttle);
      scene.record(
          new Event.Throttled(scene.nowS(), attempt.getVm(), attempt.getSource(), throttle));
      halls.schedule.throttle(attempt.getVm(), throttle);
      refresh();
    }
  }

  /** Stops the guest and sends the rest. Returns false if there is no such copy under way. */
  boolean stop() {
    if (copy == null || phase != Phase.COPYING || copy.stopped()) {
      return false;
    }
    pass();
    lastState = source.hypervisor.stop(attempt);
    if (lastState != null) {
      copy.stop();
      if (disk != null) {
        disk.setStopped(true);
      }
      refresh();
    }
    return lastState != null;
  }

  Progress progress() {
    pass();
    // Every other cause of a change refreshes the stream when it happens.
    if (copy != null && (copy.stopped() || useNow() != use)) {
      refresh();
    } else if (isSeeding() && useNow() != use) {
      refresh();
    }
    var progress = halls.progress.clear().setPeerSilentS(scene.nowS() - heardAtS + roundTripS());
    if (copy != null) {
      progress
          .setSentBytes(copy.sentBytes)
          .setRemainingBytes(copy.remainingBytes())
          .setRound(copy.round)
          .setIdle(idle)
          .setDirtyBytesPerS(copy.dirtyBytesPerS);
    }
    if (disk != null && phase != Phase.STANDBY) {
      disk.addTo(progress, diskSentBytes);
    }
    double leasedBytes = closedLanesLeasedBytes;
    double carriedBytes = closedLanesCarriedBytes;
    boolean backedUp = mostBytesPerS(destination) < mostBytesPerS(source);
    if (compressor.isOn()) {
      progress.setShortOfCores(use == 1 && source.cores.share(this) < 1);
    }
    compressor.report(progress);
    for (SimulatedLane lane : lanes) {
      progress.addLanes(lane.use(scene.nowS()));
      leasedBytes += lane.leasedBytes();
      carriedBytes += lane.carriedBytes();
      backedUp |= lane.waitsForAnswers();
    }
    return progress
        .setLeasedBytes(leasedBytes)
        .setCarriedBytes(carriedBytes)
        .setBackedUp(backedUp)
        .build();
  }

  /** One of its lanes has sent this much payload at once. */
  void caughtUp(double payloadBytes) {
    caughtUpBytes += halls.stalling ? payloadBytes / compressor.packed() : 0;
  }

  List<LaneReading> readLanes() {
    pass();
    return lanes.stream().map(lane -> lane.read(scene.nowS())).toList();
  }

  /** Ends the stream and resets its lanes. */
  void close() {
    pass();
    close(List.copyOf(lanes));
    if (copy != null && phase != Phase.CLOSED) {
      String vm = attempt.getVm();
      scene.record(new Event.Sent(scene.nowS(), vm, attempt.getSource(), copy.sentBytes));
      if (source.hypervisor.condition(vm) == GuestState.RUNNING) {
        halls.schedule.end(vm, false);
      }
    }
    if (disk != null && diskWireBytes > 0) {
      disk.setStopped(false);
      scene.record(
          new Event.DiskSent(
              scene.nowS(), openedS, source.node.name, destination.node.name, diskWireBytes));
    }
    disk = null;
    copy = null;
    phase = Phase.CLOSED;
    turnCompressor(false);
    leasedUntilClockS = Double.NEGATIVE_INFINITY;
    refresh();
  }

  /** Brings the stream up to now, and sets its rates by how things now stand. */
  void refresh() {
    pass();
    double nowS = scene.nowS();
    compressor.follow(scene.nightS());
    if (copy != null
        && phase == Phase.COPYING
        && copy.stopped()
        && copy.remainingBytes() < 1
        && (disk == null || disk.remainingBytes() < 1)) {
      phase = Phase.SENT;
      source.node.after(Delays.COMMAND_S, () -> source.sentAll(this));
      destination.node.after(Delays.FULL_STATE_CHECK_S + roundTripS() / 2, this::check);
    }
    leased = source.node.nowS() < leasedUntilClockS;
    boolean through = halls.network.joins(source.node, destination.node);
    boolean answered = false;
    for (SimulatedLane lane : lanes) {
      lane.offer(nowS, leased, admitted, through, phase == Phase.COPYING);
      answered |= lane.answered();
    }
    chooseReferences();
    hearing = answered && leased;
    heardAtS = hearing ? nowS : heardAtS;
    for (int i = 0; i < lanes.size(); i++) {
      lanes.get(i).reshare();
    }
    flow();
    if (phase == Phase.CHECKED && answered) {
      phase = Phase.CONFIRMED;
      source.node.after(halls.network.delayS() + roundTripS() / 2, () -> source.confirmed(this));
    }
    if (phase == Phase.CLOSED && lanes.stream().noneMatch(SimulatedLane::stuck)) {
      close(List.copyOf(lanes));
      halls.streams.remove(this);
      source.brake.remove(this);
      destination.brake.remove(this);
    }
    alarm.set(nextChangeS());
    for (Stream other : Iterables.concat(source.brake.held(), destination.brake.held())) {
      other.adjust();
    }
    repace(source.cores.streams());
    repace(destination.cores.streams());
  }

  /** Adjusts those whose share of the cores has changed. */
  private void repace(List<Stream> neighbours) {
    for (int i = 0; i < neighbours.size(); i++) {
      Stream other = neighbours.get(i);
      if (!other.equals(this) && other.paceNow() != other.pace) {
        other.adjust();
      }
    }
  }

  private void adjust() {
    pass();
    flow();
    alarm.set(nextChangeS());
  }

  double unansweredBytes(String path) {
    return lanes.stream()
        .filter(lane -> lane.path.equals(path))
        .mapToDouble(lane -> lane.unansweredBytes(scene.nowS()))
        .sum();
  }

  List<PortPeaks.Port> ports() {
    return halls.ports.between(source.listed, destination.listed);
  }

  /** What is added between its hosts. */
  double roundTripS() {
    return 2 * halls.network.travelS(source.node, destination.node);
  }

  /** What its lanes would carry, were its hosts quick enough. */
  double offeredBytesPerS() {
    double sum = 0;
    for (SimulatedLane lane : lanes) {
      sum += lane.offeredBytesPerS();
    }
    return sum;
  }

  /** The part of that which its hosts manage. */
  double pace() {
    return pace;
  }

  /** The rate on the wire at which its hypervisor hands over memory as fast as it can. */
  double topBytesPerS() {
    return compressor.topBytesPerS(scene.world.site().limits().streamBytesPerS());
  }

  /** The cores that it would use on one of its hosts, if they were free. */
  double coresNeededAt(SimulatedHost host) {
    return compressor.cores(
        Math.min(offeredBytesPerS(), topBytesPerS()),
        host.equals(source) ? 1 : GuestMemory.DECOMPRESSION_SPEEDUP);
  }

  /** What one of its hosts gets through of what its lanes offer. */
  private double mostBytesPerS(SimulatedHost host) {
    double offered = offeredBytesPerS();
    if (compressor.isOn()) {
      offered = Math.min(offered, topBytesPerS()) * host.cores.share(this);
    }
    return Math.min(offered, host.brake.mostBytesPerS(this));
  }

  private double paceNow() {
    double offered = offeredBytesPerS();
    return offered == 0 ? 1 : Math.min(mostBytesPerS(source), mostBytesPerS(destination)) / offered;
  }

  private void flow() {
    pace = paceNow();
    double payloadBytesPerS = 0;
    for (SimulatedLane lane : lanes) {
      payloadBytesPerS += lane.payloadBytesPerS();
      show(lane);
    }
    if (compressor.refers() && memoryBytesPerS != payloadBytesPerS / compressor.packed()) {
      recordReads();
    }
    memoryBytesPerS = payloadBytesPerS / compressor.packed();
    diskShare = diskShare();
    if (!guestStopped() && payloadBytesPerS > 0) {
      diskShare = Math.min(diskShare, mostDiskBytesPerS * diskPacked() / payloadBytesPerS);
    }
    diskBytesPerS = diskShare * payloadBytesPerS / diskPacked();
    use = useNow();
    boolean pathClear = halls.network.passes(source.node, destination.node);
    for (SimulatedLane lane : lanes) {
      lane.flow(scene.nowS(), use, pathClear);
    }
  }

  /** A stopped guest's disk goes first. Memory that has caught up keeps only twice its writes. */
  private double diskShare() {
    if (disk == null || phase != Phase.COPYING) {
      return 0;
    } else if (copy != null && !copy.stopped()) {
      return 1 - (1 - DISK_SHARE) * Math.min(1, 2 * copy.use((1 - DISK_SHARE) * memoryBytesPerS));
    }
    return copy != null && disk.remainingBytes() < 1 ? 0 : 1;
  }

  private double diskPacked() {
    return disk != null && compressor.isOn() ? disk.packed() : 1;
  }

  private double useNow() {
    double byDisk = disk == null ? 0 : diskShare * disk.use(diskBytesPerS);
    return copy == null ? byDisk : byDisk + (1 - byDisk) * copy.use((1 - byDisk) * memoryBytesPerS);
  }

  /** Plays the disk's part of a span, and returns the share of the rate that it left. */
  private double passDisk(double spanS) {
    if (disk == null || diskBytesPerS == 0) {
      return 1;
    }
    double bytes = disk.advance(passedS - spanS, passedS, diskBytesPerS);
    diskSentBytes += bytes;
    diskWireBytes += bytes * diskPacked();
    compressor.sent(isSeeding() ? bytes : 0);
    if (disk.isSeeded()) {
      halls.indexed.add(attempt.getVm());
    }
    halls.images.reached(
        attempt.getDisks(), disk.isSeeded() ? Event.ImageState.SEEDED : Event.ImageState.PARTIAL);
    return Math.max(0, 1 - diskShare * bytes / (diskBytesPerS * spanS));
  }

  private double nextChangeS() {
    double nextS = leased ? source.node.trueS(leasedUntilClockS) : Double.POSITIVE_INFINITY;
    for (SimulatedLane lane : lanes) {
      nextS = Math.min(nextS, lane.nextChangeS(scene.nowS()));
    }
    if (disk != null && guestStopped() && diskBytesPerS > 0) {
      nextS = Math.min(nextS, scene.nowS() + disk.remainingBytes() / diskBytesPerS + 1e-6);
    } else if (copy != null && copy.stopped() && memoryBytesPerS > 0) {
      nextS = Math.min(nextS, scene.nowS() + copy.remainingBytes() / memoryBytesPerS + 1e-6);
    } else if (copy != null && compressor.refers() && memoryBytesPerS > 0) {
      nextS = Math.min(nextS, scene.nowS() + copy.unsentBytes() / memoryBytesPerS + 1e-6);
    }
    return Math.min(nextS, scene.whenNightIs(compressor.nextChangeS(scene.nightS())));
  }

  private void check() {
    if (lastState != null && destination.admits(attempt)) {
      if (attempt.hasDisks()) {
        halls.images.reached(attempt.getDisks(), Event.ImageState.FLUSHED);
      }
      destination.hypervisor.fill(attempt.getVm(), lastState);
      destination.arrived(attempt);
      halls.reached(Fault.Step.RECEIVED, attempt);
      if (phase == Phase.SENT) {
        phase = Phase.CHECKED;
        refresh();
      }
    }
  }

  private void pass() {
    double spanS = scene.nowS() - passedS;
    if (spanS > 0) {
      passedS = scene.nowS();
      heardAtS = hearing ? passedS : heardAtS;
      for (SimulatedLane lane : lanes) {
        lane.pass(spanS, passedS);
      }
      double leftShare = passDisk(spanS);
      if (copy != null) {
        double beforeBytes = copy.sentBytes;
        copy.advance(scene.nightS(), leftShare * (memoryBytesPerS + caughtUpBytes / spanS));
        compressor.sent(copy.sentBytes - beforeBytes);
      }
      caughtUpBytes = 0;
    }
  }

  private SimulatedLane laneOn(String path) {
    for (SimulatedLane lane : lanes) {
      if (lane.path.equals(path)) {
        return lane;
      }
    }
    List<SimulatedWire> wires = halls.links.wires(path, source.node.hall, destination.node.hall);
    lanes.add(
        new SimulatedLane(
            this,
            wires,
            path,
            halls.scale,
            closedLanesBytes.getOrDefault(path, 0.0),
            scene.nowS()));
    return lanes.getLast();
  }

  private void close(List<SimulatedLane> dropped) {
    for (SimulatedLane lane : dropped) {
      lanes.remove(lane);
      lane.close(scene.nowS());
      closedLanesLeasedBytes += lane.leasedBytes();
      closedLanesCarriedBytes += lane.carriedBytes();
      if (lane.carriedBytes() > 0) {
        scene.record(
            new Event.Relayed(
                scene.nowS(),
                lane.madeAtS,
                source.node.name,
                destination.node.name,
                lane.carriedBytes()));
      }
      closedLanesBytes.merge(lane.path, lane.carriedBytes(), Double::sum);
      show(lane);
    }
    dropped.forEach(SimulatedLane::reshare);
  }

  private void show(SimulatedLane lane) {
    if (lane.bytesPerS() != lane.shownBytesPerS) {
      lane.shownBytesPerS = lane.bytesPerS();
      halls.schedule.rate(attempt.getVm(), lane.path, lane.shownBytesPerS);
    }
  }
}
