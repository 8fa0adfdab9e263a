package waves.agent;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.GuestDefinitions;
import waves.control.proto.GuestDefinition;
import waves.control.proto.ToScheduler;
import waves.net.Connection;
import waves.net.PackedDefinitions;

/**
 * Keeps every scheduler supplied with the definitions of this host's guests, for {@code waves
 * definition}. It reads a new guest's at once, and the others' now and then.
 */
final class DefinitionWatch {
  private static final Logger LOG = LoggerFactory.getLogger(DefinitionWatch.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

  /** An edit of a known guest is seen within this many looks. */
  static final int LOOKS_BETWEEN_READS = 15;

  private final GuestDefinitions hypervisor;
  private final LongSupplier epochMs;
  private final Map<String, GuestDefinition> known = new TreeMap<>();
  private final Set<String> fresh = new HashSet<>();
  private @Nullable ToScheduler report;
  private boolean changed;
  private int looks;

  DefinitionWatch(GuestDefinitions hypervisor, LongSupplier epochMs) {
    this.hypervisor = hypervisor;
    this.epochMs = epochMs;
  }

  /** It goes on until the thread is interrupted. */
  Thread start(Uplink schedulers) {
    return Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Thread.sleep(BETWEEN_LOOKS);
          if (look() instanceof ToScheduler latest) {
            schedulers.publish(latest);
          }
        }
      } catch (InterruptedException over) {
        Thread.currentThread().interrupt();
      }
    });
  }

  /** Returns the latest report, which is the same object for as long as nothing changes. */
  @Nullable ToScheduler look() {
    if (looks++ % LOOKS_BETWEEN_READS == 0) {
      fresh.clear();
    }
    try {
      Set<String> names = hypervisor.defined();
      changed |= known.keySet().retainAll(names);
      fresh.retainAll(names);
      names.stream().filter(vm -> !fresh.contains(vm)).forEach(this::read);
      if (changed) {
        changed = false;
        pack();
      }
    } catch (IOException e) {
      LOG.debug("cannot list the guests' definitions", e);
    }
    return report;
  }

  /** A guest that cannot be read keeps its last definition. */
  private void read(String vm) {
    try {
      if (hypervisor.definitionOf(vm).orElse(null) instanceof GuestDefinition now) {
        fresh.add(vm);
        if (!(known.get(vm) instanceof GuestDefinition last
            && last.getXml().equals(now.getXml()))) {
          known.put(vm, now.toBuilder().setSeenEpochMs(epochMs.getAsLong()).build());
          changed = true;
        }
      }
    } catch (IOException e) {
      LOG.debug("cannot read the definition of vm={}", vm, e);
    }
  }

  private void pack() throws IOException {
    var next =
        ToScheduler.newBuilder().setDefinitions(PackedDefinitions.pack(known.values())).build();
    if (next.getSerializedSize() > Connection.MAX_FRAME_BYTES) {
      LOG.warn(
          "the definitions of this host's {} guests take over 1 MiB when compressed, so they are"
              + " not reported and `waves definition` is out of date. Keep your own copies of them",
          known.size());
    } else {
      report = next;
    }
  }
}
