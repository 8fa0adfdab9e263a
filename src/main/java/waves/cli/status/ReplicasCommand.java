package waves.cli.status;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.net.Address;
import waves.net.ClusterFile.Scheduler;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Replica;
import waves.scheduler.raft.ReplicaHealth;
import waves.site.BadInput;

@Command(
    name = "replicas",
    description = "Show each scheduler's health, vouch for one, or replace one.")
final class ReplicasCommand extends ClientCommand {
  @Option(
      names = "--vouch",
      paramLabel = "ID",
      description =
          "Give your word that this scheduler's disk was neither lost nor restored. If it was,"
              + " acknowledged requests may be lost.")
  @Nullable String vouch;

  @Option(names = "--replace", paramLabel = "ID", description = "Drop this dead scheduler.")
  @Nullable String dead;

  @Option(
      names = "--with",
      paramLabel = "ID",
      description = "Its replacement: in the cluster file, and running on an empty disk.")
  @Nullable String fresh;

  record Probe(String id, @Nullable Replica replica, @Nullable String error) {}

  @Override
  public int run(ApiClient client) throws IOException {
    if (vouch != null && dead != null) {
      throw new BadInput("Give --vouch, or else --replace.");
    } else if (dead != null && fresh != null) {
      List<String> members = client.replace(dead, fresh, scheduler(fresh).raft());
      print(
          new Replica.Members(members),
          out -> out.println("Done: the members are " + String.join(", ", members) + "."));
      return Exit.OK;
    } else if (dead != null || fresh != null) {
      throw new BadInput("--replace and --with go together.");
    } else if (vouch != null) {
      Replica replica = client.vouch(vouch, locate(client, vouch));
      print(
          replica,
          out ->
              out.println("Done: vouched for " + replica.id() + ". Watch it join: waves replicas"));
      return Exit.OK;
    }
    Map<String, Address> listed = listed();
    Map<String, Probe> found = probeAll(client, listed);
    probeAll(client, elsewhere(found, listed))
        .forEach((id, probe) -> {
          if (probe.replica() != null || !listed.containsKey(id)) {
            found.put(id, probe);
          }
        });
    List<Probe> probes = List.copyOf(found.values());
    print(
        probes,
        out -> {
          probes.forEach(probe -> describe(probe, out));
          noteNewMembers(probes, listed.keySet(), out);
          noteLostMajority(probes, out);
        });
    boolean led =
        probes.stream()
            .anyMatch(
                p -> p.replica() != null && p.replica().state() == ReplicaHealth.State.LEADER);
    return led ? Exit.OK : Exit.FAILED;
  }

  private Map<String, Address> listed() {
    Map<String, Address> listed = new LinkedHashMap<>();
    cluster.cluster().schedulers().forEach(one -> listed.put(one.id(), one.api()));
    return listed;
  }

  private Address locate(ApiClient client, String id) {
    Address given = elsewhere(probeAll(client, listed()), listed()).get(id);
    return given != null ? given : scheduler(id).api();
  }

  private Scheduler scheduler(String id) {
    try {
      return cluster.cluster().scheduler(id);
    } catch (IllegalArgumentException e) {
      throw new BadInput(String.valueOf(e.getMessage()), e);
    }
  }

  private static Map<String, Probe> probeAll(ApiClient client, Map<String, Address> addresses) {
    Map<String, CompletableFuture<Probe>> asked = new LinkedHashMap<>();
    addresses.forEach((id, api) ->
        asked.put(
            id,
            CompletableFuture.supplyAsync(
                () -> probe(client, id, api), Thread::startVirtualThread)));
    return new LinkedHashMap<>(Maps.transformValues(asked, CompletableFuture::join));
  }

  /** Members that have not answered, and that another places elsewhere than the file does. */
  private static Map<String, Address> elsewhere(
      Map<String, Probe> probes, Map<String, Address> listed) {
    Map<String, Address> others = new TreeMap<>();
    for (Probe probe : probes.values()) {
      if (probe.replica() != null && probe.replica().apis() != null) {
        for (Replica.Api given : probe.replica().apis()) {
          String id = given.id();
          Address api = Address.parse(given.address());
          Probe asked = probes.get(id);
          if (asked == null || (asked.replica() == null && !api.equals(listed.get(id)))) {
            others.put(id, api);
          }
        }
      }
    }
    return others;
  }

  private static Probe probe(ApiClient client, String id, Address api) {
    try {
      return new Probe(id, client.replica(id, api), null);
    } catch (IOException e) {
      return new Probe(id, null, e.getMessage());
    }
  }

  private static void noteNewMembers(List<Probe> probes, Set<String> listed, PrintWriter out) {
    Set<String> unlisted = new TreeSet<>();
    for (Probe probe : probes) {
      unlisted.addAll(probe.replica() == null ? List.of() : probe.replica().members());
    }
    unlisted.removeAll(listed);
    unlisted.forEach(id -> out.println(id + ": a member that this cluster file lacks"));
  }

  private static void noteLostMajority(List<Probe> probes, PrintWriter out) {
    List<Replica> running = probes.stream().map(Probe::replica).filter(Objects::nonNull).toList();
    if (2 * running.size() <= probes.size()
        && running.stream().noneMatch(one -> one.state() == ReplicaHealth.State.LEADER)) {
      out.printf(
          "Only %d of %d schedulers answer, which is no majority, so nothing moves. Start the"
              + " others. If they are lost for good, follow \"When most schedulers are lost\" in"
              + " the runbook.%n",
          running.size(), probes.size());
    }
  }

  private static void describe(Probe probe, PrintWriter out) {
    Replica replica = probe.replica();
    if (replica == null) {
      out.println(probe.error());
      return;
    }
    out.printf(
        "%s: %s; term %d, applied %,d, %,d agents%n",
        replica.id(),
        replica.state().name().toLowerCase(Locale.ROOT).replace('_', ' '),
        replica.term(),
        replica.appliedIndex(),
        replica.agents());
    if (replica.state() != ReplicaHealth.State.LEADER
        && replica.state() != ReplicaHealth.State.FOLLOWER) {
      out.println("  " + replica.detail());
    }
    if (replica.state() == ReplicaHealth.State.WAITING) {
      out.println(
          "  Start those, or if you know its disk is intact: waves replicas --vouch "
              + replica.id());
    }
  }
}
