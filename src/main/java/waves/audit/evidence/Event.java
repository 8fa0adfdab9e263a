package waves.audit.evidence;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;

/**
 * One thing that a witness saw. No scheduler or agent is a witness.
 *
 * <p>Bytes are modelled bytes. Times are seconds on one clock that all witnesses of a run share,
 * with any origin: the night starts at the first acknowledged {@link Action#EVACUATE} or {@link
 * Action#MOVE}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @Type(Event.Opened.class),
  @Type(Event.Closed.class),
  @Type(Event.Run.class),
  @Type(Event.Running.class),
  @Type(Event.Resumed.class),
  @Type(Event.ShutOff.class),
  @Type(Event.Stopped.class),
  @Type(Event.Destroyed.class),
  @Type(Event.Crashed.class),
  @Type(Event.Created.class),
  @Type(Event.Deleted.class),
  @Type(Event.Throttled.class),
  @Type(Event.Receiving.class),
  @Type(Event.Sending.class),
  @Type(Event.Sent.class),
  @Type(Event.Compared.class),
  @Type(Event.Attached.class),
  @Type(Event.Image.class),
  @Type(Event.DiskSent.class),
  @Type(Event.DiskRead.class),
  @Type(Event.Indexed.class),
  @Type(Event.Arrived.class),
  @Type(Event.Flowing.class),
  @Type(Event.Relayed.class),
  @Type(Event.PortPeak.class),
  @Type(Event.LinkLoad.class),
  @Type(Event.Request.class),
  @Type(Event.Unwitnessed.class),
  @Type(Event.StatusRead.class),
  @Type(Event.RacksRead.class),
  @Type(Event.DrainsRead.class),
  @Type(Event.FaultBegan.class),
  @Type(Event.FaultEnded.class)
})
public sealed interface Event {
  /**
   * The run number of a guest whose hypervisor cannot count runs. They are ordered by the clock.
   */
  long UNCOUNTED = -1;

  double atS();

  /** A witness starts to record. A restarted one opens a new record under the same name. */
  record Opened(double atS, String witness, int version) implements Event {}

  /** A witness has recorded all that it saw: this many events since it opened. */
  record Closed(double atS, String witness, long events) implements Event {}

  /**
   * How the run was set up, from whoever launched it.
   *
   * @param witnesses every witness that must leave a record
   * @param bytesPerRealByte the lab's scale, or 0 in a simulation
   * @param roundTripS what the lab or the simulator added between the halls
   * @param spareShare the share of each budget that the schedulers were told to leave unused
   */
  record Run(
      double atS,
      List<String> witnesses,
      double shrink,
      boolean allowStaging,
      double bytesPerRealByte,
      double roundTripS,
      double spareShare)
      implements Event {}

  /**
   * A hypervisor is about to let a guest run: at boot, again at its source, or at a destination.
   *
   * @param run 0 at boot, and one more at each resume. The count is part of the guest's state and
   *     travels in its final copy, so two copies that resume from one stop give the same number.
   * @param state a checksum of the memory that it starts from
   * @param paused it is in its owner's hands here, but does not execute until it is {@link Resumed}
   */
  record Running(
      double atS,
      String vm,
      String host,
      long run,
      long state,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean paused)
      implements Event {
    public Running(double atS, String vm, String host, long run, long state) {
      this(atS, vm, host, run, state, false);
    }
  }

  /**
   * The guest stays defined on this host, with no process and no memory, until it is {@link
   * Resumed}. It moves as a paused guest does: a stop bars its start, and a run lifts the bar.
   */
  record ShutOff(double atS, String vm, String host) implements Event {}

  /** The owner of a paused or shut-off guest has resumed or started it. */
  record Resumed(double atS, String vm, String host) implements Event {}

  /** A hypervisor has stopped a guest, which ends that run with memory of this checksum. */
  record Stopped(double atS, String vm, String host, long run, long state) implements Event {}

  /** A hypervisor dropped its copy of a guest, whether partial, stopped or running. */
  record Destroyed(double atS, String vm, String host) implements Event {}

  /** A fault killed one copy of a guest. */
  record Crashed(double atS, String vm, String host) implements Event {}

  /** A tenant is about to boot a guest that is not the site's, or no longer runs. */
  record Created(
      double atS, String vm, String host, long memoryBytes, double vcpus, double dirtyBytesPerS)
      implements Event {}

  /** A tenant shut down or deleted one copy of a guest. */
  record Deleted(double atS, String vm, String host) implements Event {}

  /** A guest's throttle on this host from now on, from 0 to 1. */
  record Throttled(double atS, String vm, String host, double throttle) implements Event {}

  /**
   * A destination hypervisor made a place for an incoming guest.
   *
   * @param shutOff the place is only a definition, and takes no memory
   */
  record Receiving(
      double atS,
      String vm,
      String host,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean shutOff)
      implements Event {
    public Receiving(double atS, String vm, String host) {
      this(atS, vm, host, false);
    }
  }

  /** A source hypervisor gave out the first memory of an attempt. */
  record Sending(double atS, String vm, String host) implements Event {}

  /** That attempt's copy ended, complete or not, after this much memory. */
  record Sent(double atS, String vm, String host, double bytes) implements Event {}

  /**
   * A guest has a disk beside the one that the site gives it.
   *
   * @param store empty for its host's local disks
   */
  record Attached(double atS, String vm, String disk, String store, long bytes) implements Event {}

  /**
   * A disk image has been made, or has come to this state.
   *
   * @param disk as in {@link Attached}, or empty for the one that the site gives the guest
   * @param store empty for the host's local disks
   * @param transfer the one that made it, or 0 for the image that the guest began with
   */
  record Image(
      double atS,
      String vm,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String disk,
      String host,
      String store,
      long transfer,
      ImageState state)
      implements Event {}

  /**
   * A host has read a guest's disk, evenly since {@code fromS}.
   *
   * @param store the one that it read, or empty for its own disks
   * @param referred it read for references, and not for an index
   */
  record DiskRead(
      double atS,
      double fromS,
      String vm,
      String host,
      String store,
      double bytes,
      boolean referred)
      implements Event {}

  /** A guest's disk has been read through for its index. */
  record Indexed(double atS, String vm) implements Event {}

  /** A stream has closed, after so many bytes of a disk, as compression left them. */
  record DiskSent(double atS, double openedS, String from, String to, double wireBytes)
      implements Event {}

  /**
   * A real guest's move from this host has landed, and was compared.
   *
   * @param stalePages those whose last copy in the stream that left the source's hypervisor is not
   *     what it held at the stop, or {@link #UNCOUNTED} if the stream could not be read
   * @param sameStream that stream is the one that entered the destination's hypervisor
   */
  record Compared(double atS, String vm, String host, long stalePages, boolean sameStream)
      implements Event {}

  /**
   * A batch of migration bytes on a link, packet headers included. Entry {@code i} arrived at some
   * time from {@code earliestUs[i]} to {@code latestUs[i]} microseconds after {@code atS}.
   *
   * @param back whether they flowed against the link's outward direction
   */
  record Arrived(
      double atS, String link, boolean back, int[] earliestUs, int[] latestUs, long[] bytes)
      implements Event {}

  /**
   * From a simulated link, which knows exactly: a burst of migration bytes now, and an even flow
   * from now until its next such event. Packet headers are included.
   */
  record Flowing(double atS, String link, boolean back, double burstBytes, double bytesPerS)
      implements Event {}

  /**
   * A connection between two hosts has closed, after this many bytes from the host that opened it.
   *
   * @param from empty if the link cannot tell
   */
  record Relayed(double atS, double openedS, String from, String to, double bytes)
      implements Event {}

  /**
   * From the simulator: the highest rate of migration into or out of a host, or else a rack, which
   * began then.
   */
  record PortPeak(double atS, String host, String rack, boolean in, double bytesPerS)
      implements Event {}

  /** A link's capacity from now on, and what else flows in each direction. */
  record LinkLoad(
      double atS,
      String link,
      double capacityBytesPerS,
      double tenantBytesPerS,
      double chatterBytesPerS)
      implements Event {}

  /**
   * A client's request, sent at {@code sentS} and answered or given up at {@code atS}.
   *
   * @param names what {@link Action} says; empty for everything
   * @param value what {@link Action} says, or 0
   */
  record Request(
      double sentS, double atS, Action action, List<String> names, double value, Outcome outcome)
      implements Event {}

  /**
   * The cluster's history has a command that no client recorded. That is the schedulers' word, so
   * it serves only to cast doubt.
   *
   * @param mayBe those of the actions on which a checker or a figure rests that it may have been
   */
  record Unwitnessed(double atS, String command, List<Action> mayBe) implements Event {}

  /**
   * What status said of one VM, asked at {@code sentS}. A run ends with a read of every VM due to
   * move.
   *
   * @param host where status says it lives
   */
  record StatusRead(
      double sentS, double atS, String vm, String host, Standing standing, String reason)
      implements Event {}

  /**
   * The racks that status called safe to power off, asked at {@code sentS}.
   *
   * @param hall the one that status said was being emptied
   * @param onWord those that it called safe only on the word that a host is off
   */
  record RacksRead(
      double sentS,
      double atS,
      String hall,
      List<String> safe,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> onWord)
      implements Event {}

  /** What status said of the drains of hosts, asked at {@code sentS}. */
  record DrainsRead(double sentS, double atS, List<DrainShown> drains) implements Event {}

  /**
   * One drain's hosts in a read, with why each that it is emptying is not empty. It has given back
   * all others.
   */
  record DrainShown(
      String name, List<String> waiting, Map<String, String> emptying, List<String> empty) {}

  /**
   * The injector is about to apply a fault.
   *
   * @param action such as {@code kill}, for people to read
   * @param names the hosts, links or schedulers that it really hit
   * @param killedWitnesses those that it leaves no time to close their records
   */
  record FaultBegan(
      double atS,
      int id,
      String action,
      Scope scope,
      List<String> names,
      List<String> killedWitnesses)
      implements Event {}

  /** The fault is over: what it cut is joined, and what it killed is up again. */
  record FaultEnded(double atS, int id) implements Event {}

  /** What a client asked for. */
  enum Action {
    /** Move the named VMs out of the hall, or all of them. */
    EVACUATE,
    /** Move the named VMs, with their declared groups. */
    MOVE,
    /** Move the named VMs back to the hall that they came from. */
    MOVE_BACK,
    /**
     * Move the VM of the first name to one of the hosts that follow, and to another hall with its
     * group. With the value 1, a rebalance has chosen that, and may drop it.
     */
    MOVE_TO,
    /** Even out the named hall, or every hall, by moves that the client does not know. */
    REBALANCE,
    /** Cancel the named VMs, with their declared groups, or all of them. */
    CANCEL,
    /** The same, and for later evacuations too. */
    EXCLUDE,
    /** Cancel the evacuation's own VMs, and leave the moves that were asked for beside it. */
    END_EVACUATION,
    PAUSE,
    RESUME,
    /** Set the named links' budget to the value, in bytes a second. */
    BUDGET,
    /** Set the named VMs' pause limit to the value, in seconds. */
    MAX_DOWNTIME,
    /** Set the named VMs' throttle limit to the value, from 0 to 1. */
    MAX_THROTTLE,
    /** Let the named declared groups cross in several commits. */
    ALLOW_STAGING,
    /** Take the named hosts out of service as destinations. */
    CORDON,
    UNCORDON,
    /** Move out of the hall whatever runs on the named hosts, now or later. */
    EVACUATE_HOSTS,
    /** End the exclusion of the named VMs, which are then due if they would have been. */
    INCLUDE,
    /** Give up the guests of the named hosts, which are said to be off. */
    HOST_OFF,
    /** Begin no move before the value, a time. */
    START,
    /** Set the deadline to the value, a time. */
    DEADLINE,
    /** From now on, empty the first of the named halls into the others. */
    HALLS,
    /** Swap the halls, unless the last change was such a swap, and move back the VMs that left. */
    RETURN,
    /** The inventory that came with {@link #HALLS} leaves out the named hosts. */
    LEAVE_OUT,
    /** It lists the named hosts, which do not exist. */
    INVENT,
    /** It puts a VM, the second name, in the declared group of the first. An empty one is none. */
    REGROUP,
    /** Seed the disks of the evacuation ahead of it. */
    PREPARE,
    /** Delete the set-aside disks of the named VMs, or of all. */
    DELETE_DISKS,
    /** Wait no longer for the named VM, which is said to be deleted. */
    GONE,
    /**
     * Open the drain of the first name, which empties the hosts that follow. At most the value of
     * them are out at a time, or all for 0.
     */
    DRAIN,
    /** It comes with {@link #DRAIN}, whose guests are to go to the halls after the first name. */
    DRAIN_TO,
    /**
     * It comes with {@link #DRAIN}, which named only racks, or with the value 1 a whole hall, and
     * so their stores too.
     */
    DRAIN_WHOLE,
    /**
     * It comes with {@link #DRAIN}, whose guests are to return to their hosts once those are back.
     */
    PUT_BACK,
    /** End the named drain, which gives all its hosts back. */
    END_DRAIN,
    /**
     * It comes with {@link #END_DRAIN}, and moves back the VMs that have left that drain's hall.
     */
    RETURN_DRAIN,
    PAUSE_DRAIN,
    RESUME_DRAIN,
    /**
     * The drain of the first name, or each for an empty one, may move the VM of the second again.
     */
    RETRY,
    /** The drain of the first name, or any for an empty one, gives back the host of the second. */
    GIVE_BACK,
    /** The operator's program is about to work on the named host. */
    PROGRAM_STARTS,
    PROGRAM_ENDED
  }

  /** What has become of a disk image. */
  enum ImageState {
    PARTIAL,
    /** It lacks only what its guest has written lately. */
    SEEDED,
    /** It has all that its guest wrote before it stopped. */
    FLUSHED,
    SET_ASIDE,
    DELETED
  }

  /** An unanswered request may or may not have taken effect. */
  enum Outcome {
    ACKNOWLEDGED,
    REFUSED,
    UNANSWERED
  }

  /** Where a VM's request stands. */
  enum Standing {
    /** Never asked for, cancelled or excluded. */
    UNREQUESTED,
    WAITING,
    MOVING,
    BLOCKED,
    MOVED
  }

  /** What a fault hit. Agents and hypervisors are named by their hosts. */
  enum Scope {
    /** Any of them, so perhaps the leader. */
    SCHEDULERS,
    /** One scheduler, while another was seen to lead. */
    FOLLOWERS,
    AGENTS,
    /** Any copy that dies of it is recorded as {@link Crashed}, or its witness is killed. */
    HYPERVISORS,
    /** The paths of the named hosts, or any path between the nodes if no host is named. */
    NETWORK
  }
}
