package waves.net;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * The one account of a scheduler's file descriptors. Every socket that an agent or a client causes
 * is taken from it, so that neither can take the descriptors without which the log cannot vote. See
 * journal/bugs/woken-leader-runs-out-of-descriptors-and-exits.md.
 */
public final class DescriptorBudget {
  /** Who a descriptor is for. */
  public enum Use {
    AGENT,
    /** A connection to the API, or one that the scheduler opens to answer a request. */
    CLIENT
  }

  /** The budget of this process, by its {@code ulimit -n}. */
  public static final DescriptorBudget PROCESS =
      new DescriptorBudget(
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount());

  /** Agents leave this many, or a quarter of them all, to the log and the clients. */
  private static final int KEPT_FROM_AGENTS = 1_024;

  /** The part of those that is for the log, the JVM's own files and the selectors. */
  private static final double UNCOUNTED_SHARE = 3.0 / 8;

  private static final Duration RETRY_AFTER = Duration.ofMillis(50);

  private final long forAgents;
  private final long forClients;
  private long agents;
  private long clients;

  public DescriptorBudget(long descriptors) {
    long kept = Math.min(KEPT_FROM_AGENTS, descriptors / 4);
    forAgents = descriptors - kept;
    forClients = Math.round(kept * (1 - UNCOUNTED_SHARE));
  }

  /** How many more may be taken now. Clients may borrow half of what the agents do not use. */
  public synchronized long free(Use use) {
    long unused = forAgents - agents;
    long free =
        switch (use) {
          case AGENT -> unused - Math.max(0, clients - forClients);
          case CLIENT -> forClients + unused / 2 - clients;
        };
    return Math.max(0, free);
  }

  /** Takes one if there is one. Give it back only once the kernel has closed it. */
  public synchronized boolean tryTake(Use use) {
    boolean taken = free(use) > 0;
    count(use, taken ? 1 : 0);
    return taken;
  }

  /** Takes one, and waits for it if it must. */
  public void take(Use use) {
    while (!tryTake(use)) {
      Uninterruptibles.sleepUninterruptibly(RETRY_AFTER);
    }
  }

  public synchronized void give(Use use) {
    count(use, -1);
  }

  private void count(Use use, int change) {
    switch (use) {
      case AGENT -> agents += change;
      case CLIENT -> clients += change;
    }
  }
}
