package waves.scheduler.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.jspecify.annotations.Nullable;
import waves.report.Report.Tone;
import waves.scheduler.api.DiskStatus;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.Status;
import waves.scheduler.api.Trouble;
import waves.scheduler.api.Verdict;

/** A status as Prometheus gauges. They exist only for one scrape, so a deposed leader has none. */
final class StatusMetrics {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private StatusMetrics() {}

  static String scrape(Status status) {
    var metrics = new StatusMetrics();
    metrics.verdict(status.verdict());
    metrics.progress(status);
    metrics.trouble(status);
    status.links().forEach(metrics::link);
    status.drains().forEach(metrics::drain);
    try {
      return metrics.registry.scrape();
    } finally {
      metrics.registry.close();
    }
  }

  private void verdict(Verdict verdict) {
    for (Verdict.Outcome outcome : Verdict.Outcome.values()) {
      int value = verdict.outcome() == outcome ? 1 : 0;
      gauge("verdict", "1 for the evacuation's outcome", value, "outcome", outcome.name());
    }
    gauge("verdict.green", "1 while the page is green", verdict.tone() == Tone.GOOD ? 1 : 0);
    for (Trouble.Kind kind : Schemas.sent(Trouble.Kind.values())) {
      int count =
          verdict.troubles().stream()
              .filter(one -> one.kind() == kind)
              .mapToInt(Trouble::count)
              .sum();
      gauge(
          "troubles", "What is wrong now, as a count of VMs or hosts", count, "kind", kind.name());
    }
    for (Verdict.Caveat caveat : verdict.caveats()) {
      gauge(
          "caveats",
          "What keeps it from being green",
          caveat.count(),
          "kind",
          caveat.kind().name());
    }
  }

  private void progress(Status status) {
    for (Status.State state : Schemas.sent(Status.State.values())) {
      gauge(
          "state",
          "1 for how far the moves have come",
          status.state() == state ? 1 : 0,
          "state",
          state.name());
    }
    String help = "VMs that are due to move, by state";
    gauge("vms", help, status.vms().moved(), "state", "moved");
    gauge("vms", help, status.vms().moving(), "state", "moving");
    gauge("vms", help, status.vms().waiting(), "state", "waiting");
    gauge("vms", help, status.vms().blocked(), "state", "blocked");
    gauge("gone.vms", "VMs that no hypervisor is known to run", status.vms().gone());
    gauge("lost.vms", "VMs that ended with a host or around a move", status.vms().lost());
    gauge("unknown.vms", "VMs of the inventory that were never seen", status.vms().unknown());
    gauge("cold.move.vms", "VMs that cannot move live", status.vms().coldMoves());
    gauge(
        "cold.move.due.vms",
        "Those of them in the way of an evacuation that has begun",
        status.coldMovesDue());
    gauge("left.bytes", "Memory of the VMs that have yet to move", status.bytesLeft());
    gauge(
        "memory.bytes.per.second",
        "Memory that the leases are enough for",
        status.memoryBytesPerS());
    if (status.disks().indexes() instanceof DiskStatus.Indexes indexes) {
      String indexHelp = "VMs whose moves could send references, by the state of their index";
      gauge("index.vms", indexHelp, indexes.indexed(), "state", "indexed");
      gauge("index.vms", indexHelp, indexes.failed(), "state", "failed");
      gauge(
          "index.vms",
          indexHelp,
          indexes.vms() - indexes.indexed() - indexes.failed(),
          "state",
          "waiting");
      gauge(
          "on.disk.bytes",
          "Memory of those VMs that was found on their disks",
          indexes.onDiskBytes());
    }
    gauge("deadline.timestamp.seconds", "The deadline", seconds(status.deadlineEpochMs()));
    gauge(
        "finish.timestamp.seconds",
        "The finish, forecast or past",
        seconds(status.finishEpochMs()));
    String chatter = "Traffic between VMs in different halls, by the plan or by flow samples";
    gauge("chatter.bytes.per.second", chatter, status.chatter().plannedBytesPerS(), "by", "plan");
    gauge(
        "chatter.bytes.per.second", chatter, status.chatter().measuredBytesPerS(), "by", "samples");
    gauge("late", "1 if the deadline is or will be missed", status.late() ? 1 : 0);
    gauge(
        "racks.shut.off.vms",
        "VMs that are shut off in the hall being emptied",
        status.racks().shutOffCount());
    gauge("racks.safe", "Racks that are safe to power off", status.racks().safe().size());
    gauge(
        "racks.safe.on.word",
        "Those of them that rest on the word that a host is off",
        status.racks().safeOnWord().size());
  }

  private void trouble(Status status) {
    double stopS =
        status.stopped().stream()
            .mapToDouble(vm -> vm.copy() == null ? 0 : vm.copy().stoppedForS())
            .max()
            .orElse(0);
    gauge("longest.stop.seconds", "How long the longest stopped guest has been stopped", stopS);
    gauge(
        "drains.in.trouble",
        "Drains that are paused, blocked or late",
        status.drains().stream().filter(DrainStatus::needsAttention).count());
    double splitS = status.splits().stream().mapToDouble(Status.Split::forS).max().orElse(0);
    gauge("longest.split.seconds", "How long the longest split group has been split", splitS);
    gauge(
        "hosts.silent", "Hosts whose agent the leader does not hear", status.hosts().silentCount());
    gauge(
        "hosts.failing", "Destinations that fail to take guests", status.hosts().failing().size());
    gauge(
        "hosts.slow",
        "Hosts that carry less than the inventory says",
        status.hosts().slow().size());
    for (Status.SlowHost host : status.hosts().slow()) {
      gauge(
          "slow.host.bytes.per.second",
          "What a slow host carries",
          host.bytesPerS(),
          "host",
          host.host());
    }
  }

  private void drain(DrainStatus drain) {
    String[] tag = {"drain", drain.name()};
    gauge(
        "drain.moved.vms",
        "VMs that an open drain has moved, once for each move",
        drain.moved(),
        tag);
    gauge("drain.left.vms", "VMs that it has yet to move", drain.left(), tag);

    gauge("drain.finish.timestamp.seconds", "Its forecast", seconds(drain.forecastEpochMs()), tag);
    for (DrainStatus.Stage stage : DrainStatus.Stage.values()) {
      gauge(
          "drain.hosts",
          "Its hosts, by stage",
          drain.hostsAt(stage).size(),
          "drain",
          drain.name(),
          "stage",
          stage.name());
    }
  }

  private void link(Status.LinkStatus link) {
    String[] tag = {"link", link.link()};
    gauge("link.budget.bytes.per.second", "The link's budget", link.budgetBytesPerS(), tag);
    gauge("link.room.bytes.per.second", "What tenants leave of it", link.roomBytesPerS(), tag);
    gauge("link.leased.bytes.per.second", "What moves hold of it", link.migrationBytesPerS(), tag);
    gauge("link.carried.bytes.per.second", "What moves put on it", link.carriedBytesPerS(), tag);
    gauge("link.round.trip.seconds", "As streams measure it", link.roundTripS(), tag);
    Double ageS = link.countersAgeS();
    gauge(
        "link.counters.age.seconds",
        "The age of its counters",
        ageS == null ? Double.POSITIVE_INFINITY : ageS,
        tag);
  }

  private void gauge(String name, String help, @Nullable Number value, String... tags) {
    if (value != null) {
      Gauge.builder("waves." + name, () -> value).description(help).tags(tags).register(registry);
    }
  }

  private static @Nullable Double seconds(@Nullable Long epochMs) {
    return epochMs == null ? null : epochMs / 1000.0;
  }
}
