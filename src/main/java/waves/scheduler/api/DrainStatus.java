package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.report.Notice;

/**
 * One drain. All that {@code evacuate} or {@code return} asked for is the drain {@code evacuation},
 * and all that {@code move} did is {@code moves}. Those two list no hosts.
 *
 * @param id tells it from other requests that have had its name. It is 0 for those two, and for the
 *     moves back
 * @param reason why it is paused or blocked, or what it left undone when it ended
 * @param moved its switchovers that stand
 * @param left the VMs that it has yet to move
 * @param blocked those of them that cannot move as things are
 * @param givenUp the VMs that it had never moved when it gave their hosts back
 * @param lost the VMs that died with their host or in a switchover before it had moved them
 * @param endEpochMs when its last host was found empty, or it was given up. Only a drain of hosts
 *     has one
 * @param firstMoveEpochMs when its first move was admitted
 * @param forecastEpochMs when the VMs that can move now will have. A rolling drain's waiting hosts
 *     are reckoned by their guests' memory, and by how long its last hosts took to empty and were
 *     kept
 * @param late its deadline is missed, or will be as things stand
 * @param toHalls empty if each guest stays in its hall
 * @param atOnce the most hosts that it has out, or 0 for all
 * @param hall the hall that it empties whole and at once, if it does
 */
public record DrainStatus(
    long id,
    String name,
    State state,
    @Nullable String reason,
    int moved,
    int left,
    int blocked,
    int givenUp,
    int lost,
    int priority,
    long askedEpochMs,
    @Nullable Long firstMoveEpochMs,
    @Nullable Long lastSwitchoverEpochMs,
    @Nullable Long endEpochMs,
    @Nullable Long forecastEpochMs,
    @Nullable Long deadlineEpochMs,
    boolean late,
    List<String> toHalls,
    int atOnce,
    @Nullable String hall,
    List<DrainedHost> hosts) {

  /** The reason of a drain that only the whole cluster's pause holds. */
  public static final String ALL_PAUSED = "all moves wait for `waves resume`";

  /** Whether it is that request. A restored log may give an id again, but not at the same time. */
  public boolean is(long request, long askedAtEpochMs) {
    return id == request && askedEpochMs == askedAtEpochMs;
  }

  /** Whether it is paused itself, and not only with all other moves. */
  public boolean hasOwnPause() {
    return state == State.PAUSED && !ALL_PAUSED.equals(reason);
  }

  /** Where a drain stands. */
  public enum State {
    /** Its start is still to come. */
    SCHEDULED,
    RUNNING,
    PAUSED,
    /** It can do no more until something is changed. */
    BLOCKED,
    /** Nothing is left to move. Its hosts are kept empty until they are given back. */
    DONE,
    /** It has given all its hosts back. */
    ENDED,
    /** Never sent. A client reads as this any value of a later release. */
    @JsonEnumDefaultValue
    UNRECOGNIZED
  }

  /**
   * A host of a drain.
   *
   * @param reason what keeps a host that is being emptied from being empty, or one that is back
   *     from taking guests
   * @param shutOff while it is out, the VMs that are defined on it and do not run. They are not
   *     moved
   * @param programRun the id of the run of this drain's program that may be working on it
   * @param programFailed the drain is paused since its program failed here
   */
  public record DrainedHost(
      String host,
      Stage stage,
      @Nullable String reason,
      List<String> shutOff,
      @Nullable String programRun,
      boolean programFailed) {
    public DrainedHost(String host, Stage stage, @Nullable String reason, List<String> shutOff) {
      this(host, stage, reason, shutOff, null, false);
    }
  }

  /** Where a host of a drain stands. */
  public enum Stage {
    /** Its turn has not come. It may still be given guests that fit nowhere else. */
    WAITING,
    @JsonEnumDefaultValue
    EMPTYING,
    /** It holds no guest, and gets none until the drain gives it back. */
    EMPTY,
    BACK
  }

  /** Whether it will not finish its work in time by itself, or is open and has lost a VM. */
  public boolean needsAttention() {
    return state == State.PAUSED
        || state == State.BLOCKED
        || (lost > 0 && state != State.ENDED)
        || hosts.stream().anyMatch(one -> one.stage() == Stage.BACK && one.programRun() != null)
        || (state == State.RUNNING && (late || blocked > 0));
  }

  /** What to call it. A move to a target, a way back and a rebalancing empty no host. */
  public String noun() {
    return hosts.isEmpty() ? "request" : "drain";
  }

  /** Its state in a word or two. */
  public String stateWords() {
    return state.name().toLowerCase(Locale.ROOT) + (late ? ", late" : "");
  }

  /** Its hosts by stage, and the VMs that are shut off on them, in one line. */
  public String hostWords() {
    List<String> shutOff =
        hosts.stream()
            .flatMap(one -> one.shutOff().stream().map(vm -> vm + " on " + one.host()))
            .toList();
    return Stream.of(Stage.values())
            .filter(stage -> !hostsAt(stage).isEmpty())
            .map(stage ->
                stage.name().toLowerCase(Locale.ROOT) + ": " + Notice.names(hostsAt(stage)))
            .collect(Collectors.joining("; "))
        + (shutOff.isEmpty() ? "" : "; shut off, and so left behind: " + Notice.names(shutOff));
  }

  /** The names of the hosts at this stage. */
  public List<String> hostsAt(Stage stage) {
    return hosts.stream().filter(one -> one.stage() == stage).map(DrainedHost::host).toList();
  }
}
