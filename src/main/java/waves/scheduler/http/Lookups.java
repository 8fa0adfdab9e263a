package waves.scheduler.http;

import io.javalin.http.Context;
import java.util.Arrays;
import java.util.List;
import waves.report.Report;
import waves.scheduler.api.VmStatus;
import waves.site.BadInput;

/** The reads that take a query. */
final class Lookups {
  private final Leading leader;

  Lookups(Leading leader) {
    this.leader = leader;
  }

  VmStatus vm(Context context) {
    String name = context.queryParam("name");
    if (name == null) {
      throw new BadInput("Name the VM: /v1/vm?name=...");
    }
    return leader.vm(name);
  }

  List<VmStatus> vms(Context context) {
    String wanted = context.queryParam("state");
    if (wanted == null) {
      return leader.picture().vms();
    }
    for (VmStatus.State state : VmStatus.State.values()) {
      if (state.name().equalsIgnoreCase(wanted)) {
        return leader.picture().vms(state);
      }
    }
    throw new BadInput("The states are " + Arrays.toString(VmStatus.State.values()) + ".");
  }

  Report report(Context context) {
    Report report = leader.picture().report();
    return Boolean.parseBoolean(context.queryParam("vms")) ? report : report.withoutVms();
  }
}
