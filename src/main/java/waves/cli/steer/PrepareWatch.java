package waves.cli.steer;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import waves.cli.common.ProgressLine;
import waves.cli.common.Watch;
import waves.cli.status.DisksCommand;
import waves.cli.status.StatusText;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.Status;

/**
 * Follows a preparation until it is complete or has been ended. It rides out the loss of the
 * leader.
 */
final class PrepareWatch {
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  private final ApiClient client;

  /** Agents may list disks that the files lack, so no count is final before they all have. */
  private boolean listed;

  PrepareWatch(ApiClient client) {
    this.client = client;
  }

  DiskStatus follow() throws IOException, InterruptedException {
    try (var progress = new ProgressLine()) {
      for (; ; Thread.sleep(LOOK_EVERY)) {
        try {
          Status status = client.status();
          if (status.disks().preparingSinceEpochMs() == null
              || (listed && isComplete(status.disks(), progress))) {
            return status.disks();
          }
          listed = listed || haveListed(status.fromHall(), progress);
        } catch (IOException e) {
          Watch.rideOut(e);
        }
      }
    }
  }

  private boolean haveListed(String hall, ProgressLine progress) throws IOException {
    List<String> unheard =
        client.hosts().stream()
            .filter(host -> host.hall().equals(hall) && host.vms() > 0)
            .filter(host -> !host.connected() || host.overdue())
            .map(HostStatus::host)
            .toList();
    if (!unheard.isEmpty()) {
      progress.update(0, "no answer from " + StatusText.names(unheard) + "; see `waves status`");
    }
    return unheard.isEmpty() && client.measurements().uncheckedHosts() == 0;
  }

  private static boolean isComplete(DiskStatus disks, ProgressLine progress) {
    if (disks.seeded() + disks.blocked() != disks.vms()) {
      progress.update(1 - disks.leftBytes() / Math.max(1, disks.bytes()), DisksCommand.line(disks));
      return false;
    } else if (disks.indexes() instanceof DiskStatus.Indexes indexes
        && indexes.indexed() + indexes.failed() != indexes.vms()) {
      progress.update((double) indexes.indexed() / indexes.vms(), indexes.words());
      return false;
    }
    return true;
  }
}
