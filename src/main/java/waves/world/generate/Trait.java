package waves.world.generate;

import waves.world.Fault;

/** A way in which a generated hall is harder than a plain one. */
public enum Trait {
  /** The operator guesses some write rates, and guesses badly. A plain hall has no guesses. */
  WRONG_GUESSES,
  /** A third of {@code traffic.csv} is missing, and the rest is off by up to 30%. */
  STALE_TRAFFIC,
  /** Many app labels are missing, shared by strangers, or another app's. */
  MISLEADING_APPS,
  /** A few shared services talk to most apps. */
  HUBS,
  /** The apps of one tenant talk heavily to each other, and nothing declares it. */
  CHATTY,
  /** Declared groups of up to 200 VMs. */
  HUGE_GROUPS,
  UNLIKE_LINKS,
  /** Hosts of several sizes, some with slow ports. */
  UNLIKE_HOSTS,
  /** Large racks on thin uplinks. */
  TIGHT_RACKS,
  /** The destination ends up to 98% full. */
  FULL_DESTINATION,
  /** Guests that forbid or limit throttling, or have pause limits of their own. */
  STRICT_GUESTS,
  /** Many guests switch between quiet and busy spells. */
  BURSTY,
  WRITE_HEAVY,
  /** A link fails or slows for a while, and the tenants surge. */
  LINK_TROUBLE,
  /** Some VMs already live in the destination hall. */
  RESIDENTS,
  /** Guests write to a small hot set, and to a tail that goes on growing. */
  WRITE_TAILS,
  /** Memory compresses as that of measured Linux guests, in a mix that the seed picks. */
  COMPRESSIBLE,
  /** Hosts spare from 1 to 8 cores for compression, and a few spare none. */
  UNLIKE_CORES,
  /** As {@link #COMPRESSIBLE}, but some guests' memory stops compressing in recurring spells. */
  STOPS_COMPRESSING,
  /** Hosts have labels that VMs need, and groups are spread by rack, or softly. */
  PLACEMENT_RULES,
  /** A third of the apps may switch over only in a part of the night. */
  WINDOWS,
  /** A third hall takes VMs too, and paths to both targets share a link to a junction. */
  MANY_HALLS,
  /** Tenants create and delete VMs during the night. */
  CHURN,
  /** During the night, the operator drains a destination host at once, and then a rack in turn. */
  DRAINS,
  /** Most VMs have disks that move: local ones, or on a store in the hall. */
  DISKS,
  /** As {@link #COMPRESSIBLE}, and much memory is page cache of disks on a store in the target. */
  CACHED,
  /** A fifth of the VMs are paused. The owners of half of them resume them during the night. */
  PAUSED,
  /**
   * A fifth of the VMs are shut off, some with saved memory. During the night, owners start a third
   * of those, and shut off a tenth of the others.
   */
  SHUT_OFF,
  /**
   * As {@link #COMPRESSIBLE}, on links that are ten times as fast, with streams of 25 Gbps. Hosts
   * have ports of 10 to 100 Gbps and few cores for compression, so they bind as much as the links.
   */
  FAST_LINKS,
  /** One VM in 250 is sixteen times its usual size, up to 1 TiB, and a few hosts are large. */
  HUGE_GUESTS,
  /** Tenants fill the links, or nearly, for up to 45 s in every few minutes. */
  RECURRING_DIPS,
  /** A link goes down for up to 20 s, over and over. */
  FLAPPING_LINKS,
  /** Some guests write about as fast as a stream carries, or faster, in recurring spells. */
  BUSY_SPELLS,
  /** Switches serve only total octets, and refresh them every 1 to 10 s. */
  CACHED_COUNTERS,
  /** Apps talk heavily among themselves, and {@code traffic.csv} names the wrong VMs throughout. */
  WRONG_TRAFFIC;

  /**
   * Whether a seed alone may pick it. Later traits are asked for, so that a seed keeps its hall.
   */
  boolean isDrawn() {
    return compareTo(RESIDENTS) <= 0;
  }

  /** Whether it can hold up a night for good. A seed picks those only when asked to. */
  public boolean isTrouble() {
    return compareTo(RECURRING_DIPS) >= 0;
  }

  @Override
  public String toString() {
    return Fault.word(this);
  }
}
