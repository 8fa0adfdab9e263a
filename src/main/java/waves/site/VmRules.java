package waves.site;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where and when one VM may move.
 *
 * @param needs the labels that its destination must have
 * @param spreadByRack whether it keeps off the racks of its spread group, and not only their hosts
 * @param softSpreadGroup the VMs that it keeps apart from as far as there is room, or empty
 * @param notBefore the earliest time for its switchover
 * @param notAfter the latest time for its switchover
 * @param ownHosts those that it began an evacuation on, and has left. It ran there, whatever their
 *     labels say
 * @param emptiedHosts those that were asked to be empty after it was asked back
 * @param dedicated what it must have to itself on its host
 * @param claims the things of which a host has one, such as a fixed port, that both it and another
 *     VM would take. Only the leader knows them, and they are never logged
 * @param target the hosts to which its present request limits it
 * @param reservedBytes the memory that its cloud reserves for it while it is shut off, together
 *     with its vCPUs. It is 0 for any other VM
 */
public record VmRules(
    List<String> needs,
    boolean spreadByRack,
    String softSpreadGroup,
    @Nullable Moment notBefore,
    @Nullable Moment notAfter,
    List<String> ownHosts,
    List<String> emptiedHosts,
    Dedicated dedicated,
    List<String> claims,
    @JsonIgnore Target target,
    @JsonIgnore long reservedBytes) {
  public static final VmRules NONE = new VmRules(List.of(), false, "", null, null);

  public VmRules {
    // A site in JSON has none.
    target = Objects.requireNonNullElse(target, Target.ANY);
  }

  /** As the operator's files give them. */
  public VmRules(
      List<String> needs,
      boolean spreadByRack,
      String softSpreadGroup,
      @Nullable Moment notBefore,
      @Nullable Moment notAfter) {
    this(
        needs,
        spreadByRack,
        softSpreadGroup,
        notBefore,
        notAfter,
        List.of(),
        List.of(),
        Dedicated.NONE,
        List.of(),
        Target.ANY,
        0);
  }

  public boolean hasWindow() {
    return notBefore != null || notAfter != null;
  }

  public VmRules withPlacement(List<String> labels, boolean byRack, String softGroup) {
    return new VmRules(
        labels,
        byRack,
        softGroup,
        notBefore,
        notAfter,
        ownHosts,
        emptiedHosts,
        dedicated,
        claims,
        target,
        reservedBytes);
  }

  public VmRules withWindow(@Nullable Moment opens, @Nullable Moment closes) {
    return new VmRules(
        needs,
        spreadByRack,
        softSpreadGroup,
        opens,
        closes,
        ownHosts,
        emptiedHosts,
        dedicated,
        claims,
        target,
        reservedBytes);
  }

  VmRules withOwnHosts(List<String> hosts) {
    return new VmRules(
        needs,
        spreadByRack,
        softSpreadGroup,
        notBefore,
        notAfter,
        hosts,
        emptiedHosts,
        dedicated,
        claims,
        target,
        reservedBytes);
  }

  public VmRules withDedicated(Dedicated own) {
    return new VmRules(
        needs,
        spreadByRack,
        softSpreadGroup,
        notBefore,
        notAfter,
        ownHosts,
        emptiedHosts,
        own,
        claims,
        target,
        reservedBytes);
  }

  public VmRules withClaims(List<String> things) {
    return new VmRules(
        needs,
        spreadByRack,
        softSpreadGroup,
        notBefore,
        notAfter,
        ownHosts,
        emptiedHosts,
        dedicated,
        things,
        target,
        reservedBytes);
  }

  public VmRules withEmptiedHosts(List<String> hosts) {
    return new VmRules(
        needs,
        spreadByRack,
        softSpreadGroup,
        notBefore,
        notAfter,
        ownHosts,
        hosts,
        dedicated,
        claims,
        target,
        reservedBytes);
  }

  public VmRules withTarget(Target hosts) {
    return hosts.equals(target)
        ? this
        : new VmRules(
            needs,
            spreadByRack,
            softSpreadGroup,
            notBefore,
            notAfter,
            ownHosts,
            emptiedHosts,
            dedicated,
            claims,
            hosts,
            reservedBytes);
  }

  public VmRules withReservedBytes(long bytes) {
    return new VmRules(
        needs,
        spreadByRack,
        softSpreadGroup,
        notBefore,
        notAfter,
        ownHosts,
        emptiedHosts,
        dedicated,
        claims,
        target,
        bytes);
  }

  /** Whether its window ends at a date and time that has passed. */
  public boolean closedBefore(long epochMs) {
    return notAfter != null && notAfter.atEpochMs() instanceof Long closes && closes < epochMs;
  }

  /** The same, with its window in dates and times, for an evacuation acknowledged at that time. */
  public VmRules onTheClock(long acknowledgedEpochMs) {
    return withWindow(
        notBefore == null ? null : Moment.at(notBefore.epochMs(acknowledgedEpochMs)),
        notAfter == null ? null : Moment.at(notAfter.epochMs(acknowledgedEpochMs)));
  }

  /** With the part of its window that lies in the other's, where seconds count from that time. */
  public VmRules within(VmRules other, long epochMs) {
    return withWindow(
        Moment.at(epochsMs(notBefore, other.notBefore, epochMs).max(Long::compare).orElse(epochMs)),
        epochsMs(notAfter, other.notAfter, epochMs)
            .min(Long::compare)
            .map(Moment::at)
            .orElse(null));
  }

  /** With the latest opening of all these, as they compare where seconds count from that time. */
  public VmRules openingWith(Collection<VmRules> others, long epochMs) {
    return withWindow(
        Stream.concat(Stream.of(this), others.stream())
            .flatMap(one -> Stream.ofNullable(one.notBefore))
            .max(Comparator.comparingLong(opens -> opens.epochMs(epochMs)))
            .orElse(null),
        notAfter);
  }

  private static Stream<Long> epochsMs(@Nullable Moment one, @Nullable Moment other, long epochMs) {
    return Stream.concat(Stream.ofNullable(one), Stream.ofNullable(other))
        .map(moment -> moment.epochMs(epochMs));
  }

  /** The same for a rehearsal: its window in seconds from that time, on a night so much shorter. */
  public VmRules countedFrom(long epochMs, int shrink) {
    Moment opens = secondsFrom(notBefore, epochMs, shrink);
    return withWindow(
        Moment.after(0).equals(opens) ? null : opens, secondsFrom(notAfter, epochMs, shrink));
  }

  private static @Nullable Moment secondsFrom(@Nullable Moment moment, long epochMs, int shrink) {
    return moment == null
        ? null
        : Moment.after(Math.max(0, moment.epochMs(epochMs) - epochMs) / 1000.0 / shrink);
  }
}
