package waves.scheduler;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import waves.control.proto.CloudChanges;
import waves.control.proto.CloudHost;
import waves.control.proto.CloudVm;
import waves.scheduler.logging.EventLog;

/** Keeps the ledger's rows of a cloud in step with that cloud, while this scheduler leads. */
public final class CloudFollower {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** A longer entry would hold up a commit behind it. */
  private static final int MOST_ROWS = 100;

  /** A cloud's inventory. */
  public interface Source {
    /** Asks the cloud, and returns the rows that have changed since the last call that returned. */
    CloudChanges changes() throws IOException;

    /** All the rows, as of that call. */
    CloudChanges all();

    /** Whether a VM that those rows lack is really gone, since a list may be incomplete. */
    boolean isDeleted(CloudVm vm) throws IOException;
  }

  /** The ledger's side. */
  public interface Log {
    /**
     * Counts the cloud's records that this replica has applied, or is empty if it does not lead.
     */
    Optional<Long> revision();

    CloudChanges rows();

    /** Says whether the record is known to have committed. */
    boolean append(CloudChanges changes);

    /** Why the cloud cannot be followed, or empty once it can. */
    void trouble(String why);
  }

  private final Source source;
  private final Log log;

  /** The revision at which the ledger held just what the source gave, or -1. */
  private long inStepAt = -1;

  private String trouble = "";

  public CloudFollower(Source source, Log log) {
    this.source = source;
    this.log = log;
  }

  /** Polls and looks for warnings, each on its own thread, until the result is closed. */
  AutoCloseable start(Runnable warn) {
    var thread =
        Executors.newScheduledThreadPool(2, Thread.ofPlatform().name("cloud").daemon().factory());
    var _ = thread.scheduleWithFixedDelay(this::poll, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    var _ = thread.scheduleWithFixedDelay(warn, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    return thread::shutdownNow;
  }

  public void poll() {
    String now = "";
    try {
      if (!(log.revision().orElse(null) instanceof Long revision)) {
        inStepAt = -1;
        return;
      }
      follow(revision);
    } catch (IOException e) {
      now = String.valueOf(e.getMessage());
    } catch (RuntimeException e) {
      now = "its answer was not understood";
      if (!now.equals(trouble)) {
        EventLog.error("fault", e);
      }
    }
    if (!now.equals(trouble)) {
      EventLog.warn(
          now.isEmpty() ? "cloud_followed_again" : "cloud_not_followed",
          "why",
          now.isEmpty() ? trouble : now);
    }
    trouble = now;
    log.trouble(now);
  }

  private void follow(long revision) throws IOException {
    CloudChanges changes = source.changes();
    boolean inStep = inStepAt == revision;
    inStepAt = -1;
    List<CloudChanges> records = split(inStep ? changes : difference(log.rows(), source.all()));
    if (records.stream().allMatch(log::append)) {
      inStepAt = revision + records.size();
    }
  }

  private CloudChanges difference(CloudChanges logged, CloudChanges all) throws IOException {
    CloudChanges.Builder changes =
        CloudChanges.newBuilder()
            .addAllVms(
                Sets.difference(Set.copyOf(all.getVmsList()), Set.copyOf(logged.getVmsList())))
            .addAllHosts(
                Sets.difference(Set.copyOf(all.getHostsList()), Set.copyOf(logged.getHostsList())))
            .addAllDeletedHosts(Sets.difference(hostNames(logged), hostNames(all)));
    Set<String> names = Set.copyOf(Lists.transform(all.getVmsList(), CloudVm::getName));
    for (CloudVm vm : logged.getVmsList()) {
      if (!names.contains(vm.getName()) && source.isDeleted(vm)) {
        changes.addDeletedVms(vm.getName());
      }
    }
    return changes.build();
  }

  private static Set<String> hostNames(CloudChanges rows) {
    return Set.copyOf(Lists.transform(rows.getHostsList(), CloudHost::getName));
  }

  /** Hosts come last, since a host's row tells the ledger that its guests have all been listed. */
  private static List<CloudChanges> split(CloudChanges all) {
    return Stream.of(
            split(all.getDeletedVmsList(), CloudChanges.Builder::addAllDeletedVms),
            split(all.getVmsList(), CloudChanges.Builder::addAllVms),
            split(all.getDeletedHostsList(), CloudChanges.Builder::addAllDeletedHosts),
            split(all.getHostsList(), CloudChanges.Builder::addAllHosts))
        .flatMap(List::stream)
        .toList();
  }

  private static <T> List<CloudChanges> split(
      List<T> rows, BiFunction<CloudChanges.Builder, List<T>, CloudChanges.Builder> add) {
    return Lists.transform(
        Lists.partition(rows, MOST_ROWS),
        some -> add.apply(CloudChanges.newBuilder(), some).build());
  }
}
