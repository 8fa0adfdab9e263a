package waves.scheduler;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import waves.control.proto.CloudChanges;
import waves.control.replica.SchedulerCore;
import waves.scheduler.view.StatusCache;

/** Takes a {@link CloudFollower}'s calls to the loop. */
record CloudLog(DecisionLoop loop, SchedulerCore core, StatusCache status, BooleanSupplier leads)
    implements CloudFollower.Log {
  @Override
  public Optional<Long> revision() {
    return leads.getAsBoolean()
        ? Optional.of(loop.call(() -> core.ledger().fleet().cloud().revision()))
        : Optional.empty();
  }

  @Override
  public CloudChanges rows() {
    return loop.call(() -> core.ledger().fleet().cloud().all());
  }

  @Override
  public boolean append(CloudChanges changes) {
    var logged = new CompletableFuture<Boolean>();
    loop.post(() -> core.cloudChanged(changes, logged::complete));
    return logged.join();
  }

  void warn(List<String> warnings) {
    loop.post(() -> status.cloudWarnings(warnings));
  }

  @Override
  public void trouble(String why) {
    loop.post(() -> status.cloudTrouble(why));
  }
}
