package waves.scheduler.http;

import io.javalin.http.Context;
import java.util.List;
import waves.control.proto.PastEvacuation;
import waves.report.Report;
import waves.scheduler.api.FleetFilter;
import waves.scheduler.api.Night;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.FleetLists;
import waves.scheduler.view.PastEvacuations;
import waves.scheduler.view.StatusSnapshot;
import waves.site.BadInput;

/** The reads that take a query. */
final class Lookups {
  private final Leading leader;

  Lookups(Leading leader) {
    this.leader = leader;
  }

  static String name(Context context) {
    String name = context.queryParam("name");
    if (name == null) {
      throw new BadInput("Name the VM: " + context.path() + "?name=...");
    }
    return name;
  }

  VmStatus vm(Context context) {
    return leader.vm(name(context));
  }

  FleetLists fleet(Context context) {
    return leader
        .fleet()
        .apply(
            new FleetFilter(
                context.queryParam("hall"),
                context.queryParam("rack"),
                context.queryParam("host"),
                context.queryParam("label"),
                context.queryParam("state"),
                context.queryParam("app"),
                context.queryParam("group")));
  }

  List<VmStatus> vms(Context context) {
    String wanted = context.queryParam("state");
    if (Boolean.parseBoolean(context.queryParam("cold"))) {
      if (wanted != null) {
        throw new BadInput("Ask for a state or for cold, but not for both.");
      }
      return leader.snapshot().coldMoves();
    } else if (wanted == null) {
      return leader.snapshot().vms();
    }
    VmStatus.State state = FleetLists.stateNamed(VmStatus.State.class, wanted);
    return leader.snapshot().vms(state);
  }

  List<RackStatus> racks(Context context) {
    StatusSnapshot snapshot = leader.snapshotOfRacksAndDisks();
    List<RackStatus> racks =
        context.queryParam("hall") instanceof String hall ? snapshot.racks(hall) : snapshot.racks();
    return Boolean.parseBoolean(context.queryParam("storage"))
        ? snapshot.withStorageRacks(racks)
        : racks;
  }

  Night night(Context context) {
    String wanted = context.queryParam("evacuation");
    StatusSnapshot present = leader.snapshotOfRacks();
    if (wanted == null || wanted.equals(Integer.toString(present.status().evacuation()))) {
      return present.night();
    }
    List<PastEvacuation> past = leader.past();
    for (PastEvacuation record : past) {
      if (wanted.equals(Integer.toString(record.getNumber()))) {
        return PastEvacuations.snapshot(present.status().leader(), record).night();
      }
    }
    int last = present.status().evacuation();
    throw new BadInput(
        past.isEmpty()
            ? "The cluster has only evacuation %d.".formatted(last)
            : "The cluster has evacuations %d to %d.".formatted(past.getFirst().getNumber(), last));
  }

  Report report(Context context) {
    StatusSnapshot snapshot = leader.snapshotOfRacks();
    Report report =
        context.queryParam("drain") instanceof String drain
            ? snapshot.reportOfDrain(drain)
            : snapshot.report();
    return Boolean.parseBoolean(context.queryParam("vms")) ? report : report.withoutVms();
  }
}
