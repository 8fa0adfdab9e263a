package waves.cli.survey;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.stream.Stream;
import waves.cli.status.StatusText;
import waves.control.ledger.CloudRows;
import waves.control.proto.CloudVm;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.site.Site;

/** What a survey makes of the cloud that the schedulers follow. */
final class CloudSurvey {
  private CloudSurvey() {}

  /** The site with what lasts of the cloud's rows. Their needs and obstacles come and go. */
  static Site complete(Site found, CloudRows cloud) {
    return found.withVms(found.vms().stream().map(cloud::over).toList());
  }

  /** The guests that are not blocked, but that the cloud would not move as things stand. */
  static List<String> problems(CloudRows cloud, Status status, List<VmStatus> vms) {
    ListMultimap<String, String> byProblem = LinkedListMultimap.create();
    for (VmStatus vm : vms) {
      CloudVm row = cloud.vm(vm.vm());
      boolean onCloudHost = cloud.host(vm.host()) != null;
      if (vm.state() == VmStatus.State.GONE || vm.state() == VmStatus.State.UNKNOWN) {
        continue;
      } else if (row == null && onCloudHost) {
        byProblem.put(
            "On a host of the cloud, which does not list them and so cannot move them", vm.vm());
      } else if (row != null && !onCloudHost) {
        byProblem.put(
            "The cloud knows their hosts by other names, which agents and files must use too",
            vm.vm());
      } else if (row != null && !row.getTask().isEmpty()) {
        byProblem.put("The cloud is busy with them (%s)".formatted(row.getTask()), vm.vm());
      }
    }
    return Stream.concat(
            status.warnings().stream().filter(warning -> warning.startsWith(Status.CLOUD_TROUBLE)),
            byProblem.keySet().stream()
                .map(what -> what + ": " + StatusText.names(byProblem.get(what))))
        .toList();
  }
}
