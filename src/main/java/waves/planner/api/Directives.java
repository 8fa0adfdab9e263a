package waves.planner.api;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What one call of {@link Dispatcher#steer} decided. */
public final class Directives {
  /** Moves to admit. They begin parked, with their destination and lanes made ready. */
  public final List<Admission> admissions = new ArrayList<>();

  /** By VM, the destination to book it to. */
  public final Map<String, String> bookings = new LinkedHashMap<>();

  /** By VM, the reason to withdraw its booking. */
  public final Map<String, String> withdrawals = new LinkedHashMap<>();

  /** By attempt. A move that is left out keeps its pace. */
  public final Map<Long, Pace> paces = new LinkedHashMap<>();

  /** By attempt, the reason to abort it. Its VM stays queued. */
  public final Map<Long, String> aborts = new LinkedHashMap<>();

  /** Samples to take. Either the order or its answer may be lost. */
  public final List<Sampling> samples = new ArrayList<>();

  /** VMs of which a few pages are to be compressed. Not every hypervisor can answer. */
  public final List<String> compressionSamples = new ArrayList<>();

  /** Split groups that should move back. */
  public final List<String> retreats = new ArrayList<>();

  /** Split groups that are to give up their way back, and go on. */
  public final List<String> advances = new ArrayList<>();

  /**
   * A move to admit.
   *
   * @param staged it commits alone, though it belongs to a declared group
   */
  public record Admission(String vm, String destination, boolean staged) {}

  /** Asks a VM's hypervisor how many distinct bytes it writes in a window. */
  public record Sampling(String vm, double windowS) {}
}
