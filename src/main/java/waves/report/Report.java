package waves.report;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the page shows. Times are seconds from the start of the evacuation.
 *
 * @param figures the run in a few numbers
 * @param promises the audit's verdicts, where there was an audit
 * @param notices what needs a person, the most urgent first
 * @param copies the moves in flight
 * @param log commands and faults, the oldest first
 */
public record Report(
    Heading heading,
    List<Figure> figures,
    List<Promise> promises,
    List<Notice> notices,
    List<Remainder> burnDown,
    List<LinkUse> links,
    List<Rack> racks,
    List<Wave> waves,
    List<Copying> copies,
    List<Happening> log,
    List<VmRow> vms,
    List<Drain> drains,
    List<Seed> seeds) {

  /** The copies of one VM's disks. */
  public record Seed(
      String vm,
      String state,
      Tone tone,
      String to,
      long bytes,
      double leftBytes,
      double bytesPerS,
      String note) {}

  /** One drain of hosts. */
  public record Drain(
      String name,
      String state,
      Tone tone,
      int moved,
      int left,
      @Nullable Double finishS,
      @Nullable Double deadlineS,
      String note) {}

  /** Where the facts come from. */
  public enum Source {
    PLAN,
    SIMULATION,
    LAB,
    @JsonEnumDefaultValue
    CLUSTER
  }

  /** How much a statement should worry its reader, the least first. */
  public enum Tone {
    GOOD,
    PLAIN,
    @JsonEnumDefaultValue
    WARNING,
    ALARM
  }

  /**
   * The evacuation in one glance.
   *
   * @param zeroEpochMs the start by the wall clock; null in a plan or a simulation
   * @param nowS null once nothing more is due, and in all but a cluster's report
   * @param startS when moves may begin, while that lies ahead in a cluster's report
   * @param finishS of the last switchover, past or forecast
   * @param earliestFinishS the same if every silent agent answered at once, in a cluster's report
   * @param leader the scheduler that answered, in a cluster's report
   * @param detail how the work stands, where the verdict speaks of a trouble or of a later drain
   */
  public record Heading(
      Source source,
      String fromHall,
      String toHall,
      Tone tone,
      String verdict,
      long madeEpochMs,
      @Nullable Long zeroEpochMs,
      @Nullable Double nowS,
      @Nullable Double startS,
      @Nullable Double finishS,
      @Nullable Double earliestFinishS,
      @Nullable Double deadlineS,
      int dueVms,
      int movedVms,
      int blockedVms,
      double blockedBytes,
      @Nullable String leader,
      @Nullable String detail) {}

  /** A number in words. */
  public record Figure(String label, String value) {}

  /** One verdict of the audit. */
  public record Promise(String name, String verdict, Tone tone) {}

  /** The work that was left at one time. */
  public record Remainder(double atS, int vms, long bytes) {}

  /** One move in flight. */
  public record Copying(
      String vm,
      String destination,
      int round,
      double remainingBytes,
      double bytesPerS,
      double throttle) {}

  /** A command or a fault. */
  public record Happening(double atS, String who, String what, boolean fault) {}

  /** The same without its largest part, for a page that asks every few seconds. */
  public Report withoutVms() {
    return new Report(
        heading, figures, promises, notices, burnDown, links, racks, waves, copies, log, List.of(),
        drains, seeds);
  }
}
