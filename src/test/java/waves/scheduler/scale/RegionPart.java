package waves.scheduler.scale;

import static waves.scheduler.scale.ScaleBench.show;
import static waves.scheduler.scale.ScaleBench.sleep;
import static waves.scheduler.scale.ScaleBench.untilS;
import static waves.scheduler.scale.Timetable.PHASE_S;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import waves.scheduler.api.ApiClient;
import waves.site.Host;
import waves.site.Site;

/**
 * The schedulers and agents of a region that one machine holds, and what befalls them. Across
 * machines each follows the same timetable, so none takes orders from another.
 */
record RegionPart(Site site, Map<String, Keeper> keepers, Crowds crowds) {
  private static final int CHURN_A_SECOND = 30;
  private static final int BURST = 500;
  private static final int BURST_EVERY_S = 50;
  private static final int MOST_CUT_OFF = 5_000;

  /** The faults, each with its seconds after the first. On one machine none waits for its time. */
  enum Step {
    CUT(0),
    HEAL(5),
    RESTART_ONE(25),
    RESTART_OTHER(60),
    FREEZE(105),
    KILL(150),
    REFILL(175),
    END(270);

    private final double afterS;

    Step(double afterS) {
      this.afterS = afterS;
    }

    /** Waits until {@code earlyS} before this step, and says so if that time has passed. */
    void await(long acknowledgedEpochMs, double earlyS) throws InterruptedException {
      Instant at =
          Timetable.plus(
              Instant.ofEpochMilli(acknowledgedEpochMs), 80 + 3 * PHASE_S + afterS - earlyS);
      double leftS = Duration.between(Instant.now(), at).toMillis() / 1e3;
      if (leftS < -0.1) {
        show("  LATE for " + this, -leftS, "s");
      }
      sleep(leftS);
    }
  }

  /** The hosts that take no part in the night. */
  List<Host> others() {
    return site.hosts().stream()
        .filter(host ->
            !host.hall().equals(site.evacuation().from())
                && !site.evacuation().targets().contains(host.hall()))
        .toList();
  }

  List<Host> cutOff() {
    List<Host> others = others();
    return others.subList(0, Math.min(MOST_CUT_OFF, others.size() / 2));
  }

  /** Plays the part of a machine that does not measure. */
  void followTimetable(ApiClient client) throws Exception {
    untilS(() -> sleep(2) && !client.status().drains().isEmpty());
    RegionBench.keep(this::churn);
    untilS(() -> sleep(5) && client.status().acknowledgedEpochMs() != null);
    long acknowledgedEpochMs = Objects.requireNonNull(client.status().acknowledgedEpochMs());
    String leader = "";
    for (Step step : Step.values()) {
      step.await(acknowledgedEpochMs, 3);
      // The empty disk is for the leader that was killed, not for its successor.
      if (!keepers.isEmpty() && step.compareTo(Step.KILL) <= 0) {
        leader = client.status().leader();
      }
      step.await(acknowledgedEpochMs, 0);
      take(step, leader);
    }
  }

  /** Does what the step asks of this machine. */
  void take(Step step, String leader) throws Exception {
    if (step == Step.CUT || step == Step.HEAL) {
      for (Host host : cutOff()) {
        crowds.order(step == Step.CUT ? "cut" : "heal", host.name());
      }
    }
    List<String> followers = Stream.of("s0", "s1", "s2").filter(id -> !id.equals(leader)).toList();
    String id =
        switch (step) {
          case RESTART_ONE -> followers.getFirst();
          case RESTART_OTHER -> followers.getLast();
          default -> leader;
        };
    if (keepers.get(id) instanceof Keeper keeper) {
      switch (step) {
        case CUT -> show("the leader's memory", keeper.residentMib() / 1024, "GiB");
        case RESTART_ONE, RESTART_OTHER -> {
          show("a follower's memory", keeper.residentMib() / 1024, "GiB");
          keeper.restart("first");
        }
        case FREEZE -> {
          keeper.signal("STOP");
          sleep(5);
          keeper.signal("CONT");
        }
        case KILL -> keeper.cutPower();
        case REFILL -> keeper.restart("second");
        case HEAL, END -> {}
      }
    }
  }

  /** A third of it comes in bursts, and a tenth of the hosts have half of it. */
  Void churn() throws Exception {
    var random = new Random(1);
    List<Host> hosts = new ArrayList<>(site.hosts());
    Collections.shuffle(hosts, random);
    int steady = CHURN_A_SECOND * BURST_EVERY_S - BURST;
    while (true) {
      for (int i = 0; i < steady + BURST; i++) {
        crowds.order(
            "churn", hosts.get((int) (hosts.size() * Math.pow(random.nextDouble(), 3.3))).name());
        sleep(i < steady ? (double) BURST_EVERY_S / steady : 0);
      }
    }
  }
}
