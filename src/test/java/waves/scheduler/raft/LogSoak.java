package waves.scheduler.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Harms a minority of replicas at a time, in ways drawn from a seed, while writes and snapshots go
 * on. It fails if an acknowledged write is lost or two replicas differ. {@code bench/log} runs it.
 */
final class LogSoak {
  private static final int SNAPSHOT_EVERY = 40;

  private enum Harm {
    RESTART,
    REBOOT,
    WIPE,
    REWIND,
    REWIND_AND_REBOOT,
    LONG_TAIL
  }

  private LogSoak() {}

  /** Takes a scratch folder, the number of replicas, the number of rounds and a seed. */
  public static void main(String[] args) throws IOException {
    int size = Integer.parseInt(args[1]);
    int rounds = Integer.parseInt(args[2]);
    var random = new Random(Long.parseLong(args[3]));
    Path root = Files.createTempDirectory(Path.of(args[0]), "soak");
    try (var cluster = new Cluster(root, size, SNAPSHOT_EVERY)) {
      cluster.start(cluster.ids);
      for (int i = 0; i < rounds; i++) {
        cluster.awaitAgreement();
        round(cluster, random);
      }
      cluster.awaitAgreement();
      System.out.printf(
          "%d rounds on %d replicas kept all %,d writes%n",
          rounds, size, cluster.acknowledged.size());
    }
    System.exit(0);
  }

  private static void round(Cluster cluster, Random random) throws IOException {
    List<String> ids = new ArrayList<>(cluster.ids);
    Collections.shuffle(ids, random);
    List<String> victims = ids.subList(0, 1 + random.nextInt(ids.size() / 2));
    List<Harm> harms =
        victims.stream().map(_ -> Harm.values()[random.nextInt(Harm.values().length)]).toList();
    for (int i = 0; i < victims.size(); i++) {
      if (harms.get(i) == Harm.REWIND || harms.get(i) == Harm.REWIND_AND_REBOOT) {
        cluster.stop(victims.get(i));
        cluster.network.backUp(victims.get(i));
        cluster.start(victims.get(i));
      }
    }
    cluster.write(random.nextInt(2 * SNAPSHOT_EVERY));
    for (int i = 0; i < victims.size(); i++) {
      harm(cluster, victims.get(i), harms.get(i), random);
    }
    cluster.write(random.nextInt(3 * SNAPSHOT_EVERY));
    for (String victim : victims) {
      cluster.network.cut(victim, false);
      cluster.start(victim);
    }
    // Another goes down and up while they are being repaired.
    cluster.stop(ids.getLast());
    cluster.start(ids.getLast());
    cluster.write(random.nextInt(SNAPSHOT_EVERY));
  }

  private static void harm(Cluster cluster, String victim, Harm harm, Random random)
      throws IOException {
    // A leader is left with entries that nobody else has.
    cluster.network.cut(victim, true);
    long term = cluster.journal(victim).leadingTerm();
    for (int i = random.nextInt(harm == Harm.LONG_TAIL ? 300 : 10); i > 0; i--) {
      cluster.log(victim).submit(term, new byte[1]);
    }
    cluster.stop(victim);
    switch (harm) {
      case WIPE -> cluster.network.wipe(victim);
      case REWIND, REWIND_AND_REBOOT -> cluster.network.rewind(victim);
      default -> {}
    }
    if (harm == Harm.REBOOT || harm == Harm.REWIND_AND_REBOOT) {
      cluster.network.reboot(victim);
    }
  }
}
