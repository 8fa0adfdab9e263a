package waves.released.format3;

import java.util.Map;
import java.util.Set;
import waves.released.site.Link;
import waves.released.site.Site;

/**
 * What the operator has set.
 *
 * @param startEpochMs when moves may begin, or 0 for at once
 * @param deadlineEpochMs 0 where there is none yet
 * @param budgets bytes a second, for the links whose budget was changed
 * @param cordoned hosts that take no new VMs
 * @param off hosts that were declared off, which take none either
 * @param stagingGroups declared groups that may be staged though the site does not allow it
 * @param stagingAll so may all the others
 * @param acknowledgedEpochMs what windows in seconds count from, or 0 before an evacuation
 */
record Controls(
    boolean paused,
    long startEpochMs,
    long deadlineEpochMs,
    Map<String, Double> budgets,
    Set<String> cordoned,
    Set<String> stagingGroups,
    Set<String> off,
    boolean stagingAll,
    long acknowledgedEpochMs) {

  public static final Controls NONE = new Controls(false, 0, 0, Map.of(), Set.of(), Set.of());

  /** With no host off. */
  public Controls(
      boolean paused,
      long startEpochMs,
      long deadlineEpochMs,
      Map<String, Double> budgets,
      Set<String> cordoned,
      Set<String> stagingGroups) {
    this(
        paused,
        startEpochMs,
        deadlineEpochMs,
        budgets,
        cordoned,
        stagingGroups,
        Set.of(),
        false,
        0);
  }

  public Controls withOff(Set<String> hosts) {
    return new Controls(
        paused,
        startEpochMs,
        deadlineEpochMs,
        budgets,
        cordoned,
        stagingGroups,
        hosts,
        stagingAll,
        acknowledgedEpochMs);
  }

  public boolean takesVms(String host) {
    return !cordoned.contains(host) && !off.contains(host);
  }

  public double budgetBytesPerS(Site site, Link link) {
    // Later files may lower a link's capacity.
    return Math.min(
        budgets.getOrDefault(link.name(), site.budgetBytesPerS(link)), link.bytesPerS());
  }

  public boolean allowsStaging(Site site, String group) {
    return site.limits().allowStaging() || stagingAll || stagingGroups.contains(group);
  }

  /** Whether only groups that are already split may move. */
  public boolean holds(long epochMs) {
    return paused || epochMs < startEpochMs;
  }
}
