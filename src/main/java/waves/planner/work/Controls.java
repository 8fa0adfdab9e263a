package waves.planner.work;

import java.util.Map;
import java.util.Set;
import waves.site.Link;
import waves.site.Site;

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
 * @param drains by name. One that is not among them has the start and the deadline above
 * @param emptied hosts that a drain is emptying or keeps empty, which take no VMs
 * @param emptiedLater hosts that a drain has yet to begin on, which take only what fits nowhere
 *     else
 * @param closed hosts that an earlier evacuation emptied, and that the operator could open. Each
 *     VM's own rules keep it off them
 */
public record Controls(
    boolean paused,
    long startEpochMs,
    long deadlineEpochMs,
    Map<String, Double> budgets,
    Set<String> cordoned,
    Set<String> stagingGroups,
    Set<String> off,
    boolean stagingAll,
    long acknowledgedEpochMs,
    Map<String, DrainTerms> drains,
    Set<String> emptied,
    Set<String> emptiedLater,
    Set<String> closed) {

  public static final Controls NONE = new Controls(false, 0, 0, Map.of(), Set.of(), Set.of());

  /** With one start and one deadline for all drains. */
  public Controls(
      boolean paused,
      long startEpochMs,
      long deadlineEpochMs,
      Map<String, Double> budgets,
      Set<String> cordoned,
      Set<String> stagingGroups,
      Set<String> off,
      boolean stagingAll,
      long acknowledgedEpochMs) {
    this(
        paused,
        startEpochMs,
        deadlineEpochMs,
        budgets,
        cordoned,
        stagingGroups,
        off,
        stagingAll,
        acknowledgedEpochMs,
        Map.of(),
        Set.of(),
        Set.of(),
        Set.of());
  }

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
        acknowledgedEpochMs,
        drains,
        emptied,
        emptiedLater,
        closed);
  }

  public Controls withDrains(Map<String, DrainTerms> byName, Set<String> now, Set<String> later) {
    return new Controls(
        paused,
        startEpochMs,
        deadlineEpochMs,
        budgets,
        cordoned,
        stagingGroups,
        off,
        stagingAll,
        acknowledgedEpochMs,
        byName,
        now,
        later,
        closed);
  }

  public Controls withClosed(Set<String> hosts) {
    return new Controls(
        paused,
        startEpochMs,
        deadlineEpochMs,
        budgets,
        cordoned,
        stagingGroups,
        off,
        stagingAll,
        acknowledgedEpochMs,
        drains,
        emptied,
        emptiedLater,
        hosts);
  }

  public DrainTerms termsOf(Goal goal) {
    return termsOf(goal.drain());
  }

  public DrainTerms termsOf(String drain) {
    DrainTerms terms = drains.get(drain);
    return terms == null ? new DrainTerms(0, startEpochMs, deadlineEpochMs) : terms;
  }

  public boolean takesVms(String host) {
    return !cordoned.contains(host) && !off.contains(host) && !emptied.contains(host);
  }

  public double budgetBytesPerS(Site site, Link link) {
    // Later files may lower a link's capacity.
    return Math.min(
        budgets.getOrDefault(link.name(), site.budgetBytesPerS(link)), link.bytesPerS());
  }

  public boolean allowsStaging(Site site, String group) {
    return site.limits().allowStaging() || stagingAll || stagingGroups.contains(group);
  }

  /** Whether both lead to the same plan. A pause and the times play no part in one. */
  public boolean plansLike(Controls other) {
    return pacesLike(other)
        && cordoned.equals(other.cordoned)
        && drains.equals(other.drains)
        && emptied.equals(other.emptied)
        && emptiedLater.equals(other.emptiedLater);
  }

  /** Whether both let each move go in the same way, and as fast. */
  public boolean pacesLike(Controls other) {
    return budgets.equals(other.budgets)
        && stagingAll == other.stagingAll
        && stagingGroups.equals(other.stagingGroups);
  }

  public long firstStartEpochMs() {
    return drains.values().stream()
        .mapToLong(DrainTerms::startEpochMs)
        .reduce(startEpochMs, Math::min);
  }

  /** Whether, of such a drain, only groups that are already split may move. */
  public boolean holds(DrainTerms terms, long epochMs) {
    return paused || epochMs < terms.startEpochMs();
  }

  /** The same for the evacuation. */
  public boolean holds(long epochMs) {
    return paused || epochMs < startEpochMs;
  }
}
