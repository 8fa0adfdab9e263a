package waves.lab.fault;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.lab.cluster.ChildProcesses;
import waves.lab.cluster.Cluster;
import waves.lab.relay.Cut;
import waves.site.Host;
import waves.site.Site;

/**
 * What is wrong with each node now. Faults overlap, so a node recovers from a harm only once every
 * fault that does it has ended, and a process that is started again is given the others back.
 */
final class Damage {
  /** Ends one fault. */
  interface Repair {
    void run() throws IOException;
  }

  private record Skew(double offsetS, double gain) {}

  private final Cluster cluster;
  private final ChildProcesses processes;
  private final Multiset<String> dead = HashMultiset.create();
  private final Multiset<String> withoutLibvirt = HashMultiset.create();
  private final Multiset<String> frozen = HashMultiset.create();
  private final Multiset<String> full = HashMultiset.create();
  private final List<Cut> cuts = new ArrayList<>();
  private final ListMultimap<String, Double> speedShares = ArrayListMultimap.create();
  private final Map<String, Skew> skews = new HashMap<>();

  Damage(Cluster cluster) {
    this.cluster = cluster;
    processes = cluster.processes();
  }

  synchronized Repair kill(List<String> nodes) {
    dead.addAll(nodes);
    processes.kill(nodes);
    return locked(() -> revive(release(dead, nodes)));
  }

  synchronized Repair killLibvirt(List<String> hosts) {
    withoutLibvirt.addAll(hosts);
    hosts.forEach(host -> cluster.consoles().tellAll("kill-libvirt", host));
    return locked(() ->
        release(withoutLibvirt, hosts)
            .forEach(host -> cluster.consoles().tellAll("start-libvirt", host)));
  }

  synchronized Repair freeze(List<String> nodes) throws IOException {
    frozen.addAll(nodes);
    processes.signal("STOP", nodes);
    return locked(() -> processes.signal("CONT", release(frozen, nodes)));
  }

  /** A process that gives up over its disk is started again, as a service manager would. */
  synchronized Repair fillDisk(List<String> nodes) throws IOException {
    full.addAll(nodes);
    cluster.mayExit().addAll(nodes);
    processes.failWrites(true, nodes);
    return locked(() -> {
      List<String> freed = release(full, nodes);
      processes.failWrites(false, freed);
      revive(freed);
    });
  }

  synchronized Repair cut(List<Cut> more) {
    cuts.addAll(more);
    cluster.cut(List.copyOf(cuts));
    return locked(() -> {
      more.forEach(cuts::remove);
      cluster.cut(List.copyOf(cuts));
    });
  }

  /** A jump stays, since a monotonic clock cannot be put back. A drift ends. */
  synchronized Repair skew(List<String> nodes, double jumpS, double gain) throws IOException {
    adjust(nodes, jumpS, gain);
    return locked(() -> adjust(nodes, 0, -gain));
  }

  /** A host goes at the least share that any fault leaves it. */
  synchronized Repair slow(List<String> hosts, double share) {
    hosts.forEach(host -> speedShares.put(host, share));
    tellSpeeds(hosts);
    return locked(() -> {
      hosts.forEach(host -> speedShares.remove(host, share));
      tellSpeeds(hosts);
    });
  }

  private void tellSpeeds(List<String> hosts) {
    Site site = cluster.plan().world().site();
    for (Host host : site.hosts()) {
      if (speedShares.containsKey(host.name()) && hosts.contains(host.name())) {
        double share = Collections.min(speedShares.get(host.name()));
        cluster
            .consoles()
            .tellAll(
                "slow",
                host.name(),
                share * site.limits().streamBytesPerS(),
                share * host.migrationBytesPerS());
      } else if (hosts.contains(host.name())) {
        cluster.consoles().tellAll("quick", host.name());
      }
    }
  }

  /** Starts those that gave up over a full disk only after it had room again. */
  synchronized void reviveStragglers() throws IOException {
    for (String node : cluster.mayExit()) {
      if (!full.contains(node) && !dead.contains(node) && !processes.isRunning(node)) {
        revive(List.of(node));
      }
    }
  }

  private void revive(List<String> nodes) throws IOException {
    List<String> due = nodes.stream().filter(node -> !dead.contains(node)).toList();
    for (String node : due) {
      if (processes.restart(node) && !full.contains(node)) {
        cluster.mayExit().remove(node);
      }
    }
    processes.failWrites(true, due.stream().filter(full::contains).toList());
    processes.signal("STOP", due.stream().filter(frozen::contains).toList());
    cluster.publish();
  }

  private void adjust(List<String> nodes, double jumpS, double gain) throws IOException {
    for (String node : nodes) {
      Skew old = skews.getOrDefault(node, new Skew(0, 0));
      var skew = new Skew(old.offsetS() + jumpS, old.gain() + gain);
      skews.put(node, skew);
      Path file = cluster.plan().folder().clock(node);
      Path next = file.resolveSibling(file.getFileName() + ".next");
      Files.writeString(next, "offset_s=%s%nrate=%s%n".formatted(skew.offsetS(), 1 + skew.gain()));
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** The nodes that no other fault still harms in this way. */
  private static List<String> release(Multiset<String> harmed, List<String> nodes) {
    nodes.forEach(harmed::remove);
    return nodes.stream().filter(node -> !harmed.contains(node)).toList();
  }

  private Repair locked(Repair repair) {
    return () -> {
      synchronized (this) {
        repair.run();
      }
    };
  }
}
