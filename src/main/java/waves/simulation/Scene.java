package waves.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import waves.audit.evidence.Event;
import waves.world.Defects;
import waves.world.World;

/** What all parts of one simulation share: the truth, the clock, the dice and the evidence. */
final class Scene {
  /** The wall clock's reading when every simulation begins. */
  static final long EPOCH_MS = 1_800_000_000_000L;

  final World world;
  final Agenda agenda = new Agenda();
  final SplittableRandom random;

  /** Apart from the other dice, so that drawing samples changes nothing else. */
  final SplittableRandom samplingRandom;

  final List<Event> evidence = new ArrayList<>();
  Consumer<Event> listener = _ -> {};
  private double zeroS = Double.POSITIVE_INFINITY;

  Scene(World world, long seed) {
    this.world = world;
    random = new SplittableRandom(seed);
    samplingRandom = new SplittableRandom(seed).split();
  }

  double nowS() {
    return agenda.nowS();
  }

  boolean nightStarted() {
    return zeroS < Double.POSITIVE_INFINITY;
  }

  void startNight() {
    zeroS = nowS();
  }

  /** Seconds since the acknowledgement, as the world counts. Until then it stays at zero. */
  double nightS() {
    return Math.max(0, nowS() - zeroS);
  }

  /** Runs the work once {@link #nightS} has reached the given time. */
  void atNight(double nightS, Runnable work) {
    agenda.at(whenNightIs(nightS), work);
  }

  /** The time by which {@link #nightS} has reached this one. */
  double whenNightIs(double nightS) {
    return Math.nextUp(zeroS + nightS);
  }

  boolean has(Defects.Kind defect, String target) {
    return world.defects().has(defect, target, nightS());
  }

  void record(Event event) {
    evidence.add(event);
    listener.accept(event);
  }

  <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
