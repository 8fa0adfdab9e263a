package waves.scheduler.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.planner.api.Outlook;
import waves.site.Problems;
import waves.site.Units;

/**
 * The evacuation at one moment, after everything that was committed before it was asked for. Lists
 * of VMs and hosts hold the first {@link #MOST_LISTED}; the counts are whole.
 *
 * @param state how far the moves have come; only the verdict says whether the evacuation is done
 * @param toHall several are joined by commas. Both halls are empty if the site has no evacuation
 * @param evacuation its number, from 1; an inventory with other halls begins the next
 * @param deadlineGiven the operator set the deadline, in place of the site's
 * @param finishEpochMs when the last VM moved, or is forecast to; null where there is no forecast,
 *     as while any VM needs a silent agent
 * @param earliestFinishEpochMs the same if every silent agent answered at once
 * @param late whether the deadline is missed, or will be as things stand
 * @param givenUp how many VMs the evacuation was to move, and a cancel has left in the hall
 * @param coldMovesDue how many that cannot move live are in the way of an evacuation that has begun
 * @param wave the one under way, from 1; 0 before there is a plan
 * @param memoryBytesPerS the memory that all leases are enough for; the links give wire bytes
 * @param assumesMtu agents pay for 1,500-byte packets on links that name no MTU, and forecasts
 *     count that; false in a lab
 * @param stopped guests that have run nowhere for longer than their limit, the longest first
 * @param coldMoves the VMs that cannot move live, whether or not they have been asked to
 * @param waiting why the queued VMs wait, the commonest reason first
 * @param stagingAll the operator has let every group of this evacuation be staged
 * @param stagingAhead that leave also holds for the next evacuate or return
 * @param failedPrograms the first of the guests for which an agent's resume program failed
 * @param warnings what holds up the whole evacuation, each with the way out
 * @param drains the open drains of hosts. The other counts and times are those of the evacuation
 * @param schedulers where each scheduler stands, as far as that is known
 */
public record Status(
    State state,
    Verdict verdict,
    long epochMs,
    String leader,
    String fromHall,
    String toHall,
    int evacuation,
    @Nullable Long acknowledgedEpochMs,
    @Nullable Long startEpochMs,
    @Nullable Long deadlineEpochMs,
    boolean deadlineGiven,
    @Nullable Long finishEpochMs,
    @Nullable Long earliestFinishEpochMs,
    boolean late,
    int givenUp,
    int coldMovesDue,
    int wave,
    int waves,
    Counts vms,
    double bytesMoved,
    double bytesLeft,
    double memoryBytesPerS,
    List<LinkStatus> links,
    Outlook.Chatter chatter,
    boolean assumesMtu,
    List<VmStatus> stopped,
    List<VmStatus> moving,
    List<VmStatus> blocked,
    List<VmStatus> coldMoves,
    List<VmStatus> gone,
    List<VmStatus> unknown,
    List<Waiting> waiting,
    List<Split> splits,
    List<String> stagingGroups,
    boolean stagingAll,
    boolean stagingAhead,
    List<String> warnings,
    int failedProgramCount,
    List<FailedProgram> failedPrograms,
    Hosts hosts,
    Racks racks,
    List<DrainStatus> drains,
    DiskStatus disks,
    List<SchedulerPlace> schedulers) {

  /** Begins the warning that the inventory may be out of date. */
  public static final String CLOUD_TROUBLE = "the cloud's inventory cannot be followed: ";

  public static final int MOST_LISTED = 100;

  /** A stored record may be from before the verdict or chatter was reported. */
  public Status {
    verdict = Objects.requireNonNullElse(verdict, Verdict.NONE);
    drains = Objects.requireNonNullElse(drains, List.of());
    schedulers = Objects.requireNonNullElse(schedulers, List.of());
    disks = Objects.requireNonNullElse(disks, DiskStatus.NONE);
    chatter = Objects.requireNonNullElse(chatter, Outlook.Chatter.NONE);
  }

  /**
   * In sentences, the drain that the verdict speaks of and then the evacuation. It is null if the
   * verdict speaks of the evacuation.
   */
  public @Nullable String drainWords() {
    String evacuation =
        switch (verdict.outcome()) {
          case OPEN -> state == State.SCHEDULED ? " An evacuation is scheduled." : "";
          case DONE -> " The last evacuation is over, with %s.".formatted(vms.words());
          case IN_DOUBT -> " The last evacuation is not confirmed, with %s.".formatted(vms.words());
          case MISSED ->
              " The last evacuation %s, with %s."
                  .formatted(givenUp > 0 ? "was given up" : "ended late", vms.words());
        };
    return drains.stream()
        .filter(drain -> drain.name().equals(verdict.drain()))
        .map(drain ->
            "%s %s has made %,d of %,d moves%s.%s"
                .formatted(
                    drain.noun(),
                    Problems.quote(drain.name()),
                    drain.moved(),
                    drain.moved() + drain.left() + drain.givenUp() + drain.lost(),
                    drains.size() == 1
                        ? ""
                        : ", and is one of %,d that are open".formatted(drains.size()),
                    evacuation))
        .findAny()
        .orElse(null);
  }

  /** The schedulers that stand in the hall which is being emptied, each with its place. */
  public List<String> schedulersInHall() {
    return schedulers.stream()
        .filter(place -> fromHall.equals(place.hall()))
        .map(SchedulerPlace::words)
        .toList();
  }

  /** Where the evacuation stands. */
  public enum State {
    NO_INVENTORY,
    /** No VM is due anywhere, and none has moved. */
    IDLE,
    /** The start time lies ahead. */
    SCHEDULED,
    PAUSED,
    MOVING,
    /** Everything that is left is blocked. */
    BLOCKED,
    /** Every VM that is due somewhere runs there. */
    DONE,
    /** Never sent. A client reads as this any value of a later release. */
    @JsonEnumDefaultValue
    UNRECOGNIZED
  }

  /**
   * VMs by state.
   *
   * @param due moved, moving, waiting and blocked together
   * @param moving admitted and not yet running at the destination, stopped ones included
   * @param staying in the hall that is being emptied, and not due to leave it
   * @param gone those that have just stopped, or were lost with a host or around a move
   * @param lost those of the gone that ended with a host or around a move
   * @param unheard those of the moving and waiting that need a silent agent to answer
   * @param onSilentHosts those in any state whose owner does not answer, so that they may be down
   * @param returning those of the due that have yet to move back into the hall
   * @param returned those of the moved that are back in the hall
   * @param coldMoves those in any state that cannot move live
   */
  public record Counts(
      int due,
      int moved,
      int moving,
      int waiting,
      int blocked,
      int staying,
      int gone,
      int lost,
      int unheard,
      int unknown,
      int onSilentHosts,
      int returning,
      int returned,
      int coldMoves) {
    public String words() {
      return "%,d of %,d VMs moved".formatted(moved, due)
          + (returned == 0 ? "" : " (%,d of them back)".formatted(returned));
    }
  }

  /**
   * One link's load.
   *
   * @param givenBudgetBytesPerS the budget that a command set, which outranks the files
   * @param migrationBytesPerS what is leased on it
   * @param carriedBytesPerS what the moves have put on it in the last three seconds
   * @param roundTripS null until a stream has measured it
   * @param countersAgeS null if its counters have never been read
   */
  public record LinkStatus(
      String link,
      double capacityBytesPerS,
      double budgetBytesPerS,
      @Nullable Double givenBudgetBytesPerS,
      double roomBytesPerS,
      double migrationBytesPerS,
      double carriedBytesPerS,
      @Nullable Double roundTripS,
      double tenantBytesPerS,
      double chatterBytesPerS,
      @Nullable Double countersAgeS) {}

  /**
   * Queued VMs that share a reason.
   *
   * @param example one of them
   * @param fix the command that would free them
   * @param routine the wait will end by itself, and needs no person
   */
  public record Waiting(
      int vms, String example, String reason, @Nullable String fix, boolean routine) {}

  /** A declared group that is in both halls. */
  public record Split(String group, double forS, double limitS, boolean retreating) {}

  /**
   * The hosts of the inventory.
   *
   * @param connected those whose agent has joined and is connected to the leader
   * @param silent the others, but for those declared off
   * @param unlisted hosts that the inventory lacks, and that answer or may hold a guest in the
   *     hall. No rack counts them
   * @param silentGuests what the silent hosts hold
   * @param strays the first of them
   * @param straysInHall how many are in the hall that is being emptied
   * @param unseenInHall the hosts of that hall whose agent or hypervisor does not answer
   */
  public record Hosts(
      int total,
      int connected,
      int silentCount,
      List<String> silent,
      List<String> cordoned,
      List<String> off,
      List<String> unlisted,
      List<Guests> silentGuests,
      List<Stray> strays,
      int straysInHall,
      int unseenInHall,
      List<FailingHost> failing,
      List<SlowHost> slow) {}

  /**
   * A host whose moves carried less than they were leased. It is leased what it carries.
   *
   * @param listedBytesPerS its rate in the inventory
   */
  public record SlowHost(String host, double bytesPerS, double listedBytesPerS) {
    public String words() {
      return "%s (%.1f of %.1f Gbps)"
          .formatted(host, bytesPerS / Units.GBPS, listedBytesPerS / Units.GBPS);
    }
  }

  /**
   * A destination on which guests fail to start or to load. None is sent there, but for a trial.
   *
   * @param retrying it is being given another try
   */
  public record FailingHost(String host, String reason, @Nullable String fix, boolean retrying) {}

  /**
   * The VMs that one host owns, by the log.
   *
   * @param vms how many
   */
  public record Guests(String host, int vms, List<String> names) {}

  /** A guest that has moved and runs, though the resume program failed for it. */
  public record FailedProgram(String vm, String host, String reason) {
    public static final String ADVICE = "To run it again, restart that host's agent.";
  }

  /** A guest that a host holds though the log does not have it there. It is not moved. */
  public record Stray(String guest, String host, String reason) {
    public String words() {
      return "%s on %s: %s".formatted(guest, host, reason);
    }
  }

  /**
   * The racks of the hall that is being emptied.
   *
   * @param safe they hold no guest, and nothing that was already asked for can put one there
   * @param safeOnWord those of them that are safe only if a host that was declared off really is
   * @param unknown none is known to hold a guest, but a host does not answer or a VM is unknown
   * @param reserved they are empty, but a move back may yet put a guest there
   * @param reservedFor the moves back for which they are kept
   * @param shutOff the first of the VMs that are shut off in the hall, each with its host
   */
  public record Racks(
      int total,
      List<String> safe,
      List<String> safeOnWord,
      List<String> unknown,
      List<String> reserved,
      List<String> reservedFor,
      List<String> shutOff,
      int shutOffCount) {
    /** An earlier scheduler names no VM that is shut off. */
    public Racks {
      shutOff = Objects.requireNonNullElse(shutOff, List.of());
    }
  }
}
