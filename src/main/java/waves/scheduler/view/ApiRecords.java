package waves.scheduler.view;

import waves.control.proto.LinkUsage;
import waves.control.proto.Reply;
import waves.control.proto.SplitState;
import waves.control.proto.Usage;
import waves.scheduler.api.Action;
import waves.scheduler.api.Night;
import waves.scheduler.api.Status;

/** The ledger's messages as the API's records. */
final class ApiRecords {
  private ApiRecords() {}

  static Action action(waves.control.proto.Action logged) {
    Reply reply = logged.getReply();
    return new Action(
        logged.getId(),
        reply.getEpochMs(),
        logged.getUser(),
        logged.getKind(),
        logged.getDetail(),
        reply.getResult() == Reply.Result.ACCEPTED,
        reply.getMessage(),
        reply.getVms());
  }

  static Night.Point point(Usage usage) {
    return new Night.Point(
        usage.getEpochMs(),
        usage.getVmsLeft() + usage.getVmsCancelled(),
        usage.getBytesLeft() + usage.getBytesCancelled(),
        Double.isFinite(usage.getForecastS()) ? usage.getForecastS() : null,
        usage.getLinksList().stream().map(ApiRecords::load).toList());
  }

  static Status.Split split(SplitState split, long nowEpochMs, double limitS) {
    double forS = Math.max(0, nowEpochMs - split.getSinceEpochMs()) / 1000.0;
    return new Status.Split(split.getGroup(), forS, limitS, split.getRetreating());
  }

  private static Night.Load load(LinkUsage link) {
    return new Night.Load(
        link.getLink(),
        link.getMigrationBytesPerS(),
        link.getTenantBytesPerS(),
        link.getChatterBytesPerS(),
        link.getBudgetBytesPerS(),
        link.getRoomBytesPerS());
  }
}
