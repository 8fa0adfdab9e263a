package waves.simulation;

import java.util.List;

/**
 * Freezes agents for slices of 50 ms, as busy hypervisors do and as {@code bench/lab-night --stall}
 * does to real ones. No fault is recorded, so the audit excuses nothing for it.
 */
final class Stalls {
  static final double SLICE_S = 0.05;

  private final Halls halls;
  private final double share;
  private final boolean together;

  /** Each agent is frozen for this share of the slices, and if {@code together} for the same. */
  Stalls(Halls halls, double share, boolean together) {
    this.halls = halls;
    this.share = share;
    this.together = together;
  }

  void run(double untilS) {
    nextSlice(List.of(), untilS);
  }

  private void nextSlice(List<SimulatedProcess> frozen, double untilS) {
    Scene scene = halls.scene;
    boolean goesOn = scene.nowS() < untilS;
    halls.stalling = goesOn;
    double common = scene.random.nextDouble();
    List<SimulatedProcess> next =
        halls.hosts.values().stream()
            .map(host -> host.node)
            .filter(_ -> goesOn && (together ? common : scene.random.nextDouble()) < share)
            .toList();
    next.forEach(SimulatedProcess::freeze);
    frozen.forEach(SimulatedProcess::thaw);
    halls.hosts.values().forEach(host -> host.lines.forEach(SimulatedConnection::review));
    halls.refreshStreams();
    if (goesOn) {
      scene.agenda.after(SLICE_S, () -> nextSlice(next, untilS));
    }
  }
}
