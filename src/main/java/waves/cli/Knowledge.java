package waves.cli;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Preview;
import waves.scheduler.api.SampledFlows;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.site.Site;

/** What a cluster knows. A command plans from it on its own machine, which spares the leader. */
record Knowledge(
    Status status, List<VmStatus> vms, Measurements measurements, @Nullable SampledFlows traffic) {
  static Knowledge of(ApiClient client) throws IOException {
    // Alone at first, so that only one request looks for the leader.
    Status status = client.status();
    var measurements = new Ahead<>(client::measurements);
    var traffic = Preview.hasSamples(status) ? new Ahead<>(client::traffic) : null;
    List<VmStatus> vms = client.vms();
    return new Knowledge(status, vms, measurements.get(), traffic == null ? null : traffic.get());
  }

  /**
   * For a caller that has just fetched the measurements and the traffic, and so has found the
   * leader.
   */
  static Knowledge of(ApiClient client, Measurements measurements, SampledFlows traffic)
      throws IOException {
    var status = new Ahead<>(client::status);
    List<VmStatus> vms = client.vms();
    return new Knowledge(status.get(), vms, measurements, traffic);
  }

  Preview appliedTo(Site files) {
    return appliedTo(files, 0);
  }

  Preview appliedTo(Site files, double leastRoundTripS) {
    return new Preview(files, status, vms, measurements, traffic, leastRoundTripS);
  }
}
