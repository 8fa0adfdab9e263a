package waves.scheduler.scale;

import static waves.scheduler.scale.ScaleBench.show;
import static waves.scheduler.scale.ScaleBench.sleep;
import static waves.scheduler.scale.ScaleBench.untilS;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import waves.net.ClusterFile;
import waves.net.Identity;
import waves.scheduler.api.ApiClient;
import waves.site.Site;

/** Kills every scheduler over a stopped guest, and times how soon after their start it runs. */
public final class PowerCutBench {
  private static final int CUTS = Integer.getInteger("cuts", 5);
  private static final double OFF_S = 3;

  private PowerCutBench() {}

  /** Arguments: a scratch folder, the launcher, the number of VMs, and the shrink. */
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> ScaleBench.fail(e));
    var hall = new BigHall(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    Site site = hall.world().site();
    int hosts = site.hosts().size();
    Ground ground = Ground.onLoopback(Path.of(args[0]));
    ground.issue(site.hosts().stream().map(host -> Identity.agent(host.name())).toList());
    List<Keeper> keepers = new ArrayList<>();
    for (ClusterFile.Scheduler one : ground.cluster().schedulers()) {
      keepers.add(new Keeper(one.id(), ground, args[1], site.links()));
    }
    ApiClient client = ground.client();
    client.survey(site);
    var crowds = new Crowds(ground, hall, hosts);
    untilS(() -> sleep(1) && client.status().hosts().connected() == hosts);
    client.evacuate(site);
    for (int cut = 0; cut < CUTS; cut++) {
      sleep(Timetable.PHASE_S);
      long index = client.replica(client.status().leader()).appliedIndex();
      crowds.awaitStoppedGuest(false);
      crowds.awaitStoppedGuest(true);
      keepers.forEach(Keeper::cutPower);
      sleep(OFF_S);
      boolean caught = crowds.hasStoppedGuest();
      long term = crowds.term();
      for (Keeper keeper : keepers) {
        keeper.restorePower();
      }
      System.out.printf("started at %s, after %,d entries%n", Instant.now(), index);
      double ranS = untilS(() -> !crowds.hasStoppedGuest());
      show("  until the stopped guest runs", caught ? ranS : Double.NaN, "s");
      show("  until bytes are leased", ranS + untilS(() -> crowds.term() > term), "s");
    }
    System.exit(0);
  }
}
