package waves.lab.client;

import static waves.audit.evidence.EvidenceWriter.nowS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.lab.cluster.GuestLocations;
import waves.site.Site;
import waves.site.Vm;

/**
 * A restless operator, drawn from a seed, who in the end wants the whole hall emptied after all.
 */
public final class Churn {
  private static final double MEAN_GAP_S = 0.5;
  private static final double LONGEST_PAUSE_S = 1.5;

  private final Client client;
  private final GuestLocations guests;
  private final List<Vm> vms;
  private final SplittableRandom random;
  private final Deque<String> cancelled = new ArrayDeque<>();

  public Churn(Client client, GuestLocations guests, Site site, long seed) {
    this.client = client;
    this.guests = guests;
    vms = site.moving();
    random = new SplittableRandom(seed);
  }

  /** Makes requests one after another until the given time, on the evidence's clock. */
  public void until(double endS) throws IOException, InterruptedException {
    while (!vms.isEmpty() && nowS() < endS) {
      sleep(random.nextExponential() * MEAN_GAP_S);
      int roll = random.nextInt(100);
      if (roll < 10) {
        List<GuestLocations.Copy> busy = guests.busy();
        cancel(busy.isEmpty() ? anyVm() : busy.get(random.nextInt(busy.size())).vm());
      } else if (roll < 35) {
        cancel(anyVm());
      } else if (roll < 90) {
        move(cancelled.isEmpty() ? anyVm() : cancelled.poll());
      } else if (roll < 97) {
        var again = Command.newBuilder().setEvacuate(Evacuate.newBuilder().setAnyway(true));
        client.request(again);
      } else {
        client.request(Command.newBuilder().setSetPaused(true));
        sleep(random.nextDouble(LONGEST_PAUSE_S));
        client.request(Command.newBuilder().setSetPaused(false));
      }
    }
    while (!cancelled.isEmpty()) {
      move(cancelled.poll());
    }
  }

  private void cancel(String vm) throws IOException {
    cancelled.add(vm);
    var command = Command.newBuilder().setCancel(Cancel.newBuilder().addVms(vm));
    client.request(command);
  }

  private void move(String vm) throws IOException {
    var move = MoveVms.newBuilder().addVms(vm).setFirst(random.nextInt(4) == 0);
    client.request(Command.newBuilder().setMove(move));
  }

  private String anyVm() {
    return vms.get(random.nextInt(vms.size())).name();
  }

  private static void sleep(double seconds) throws InterruptedException {
    Thread.sleep(Duration.ofMillis(Math.round(seconds * 1000)));
  }
}
