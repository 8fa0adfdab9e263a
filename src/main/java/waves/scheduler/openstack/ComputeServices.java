package waves.scheduler.openstack;

import static waves.scheduler.openstack.CloudClient.Service.NOVA;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import waves.control.ControlPlane.Standing;

/** Each host's nova-compute, as Nova last listed it. Any thread may call. */
final class ComputeServices {
  /** The mark by which any leader knows the hosts that it may enable again. */
  static final String DRAINED = "Drained by waves, which enables it again afterwards";

  /** Takes its place before a host is called empty. The driver there then refuses any arrival. */
  static final String EMPTIED = "Emptied by waves, which enables it again afterwards";

  /** Has the same effect at the end of somebody else's reason. */
  static final String ALSO_EMPTIED = " (and emptied by waves)";

  static final String CELL_DOWN = "its cell of Nova does not answer";

  private static final int LONGEST_REASON = 255;

  private static final Duration KEPT = Duration.ofSeconds(4);

  /**
   * One host's service.
   *
   * @param heartbeat changes whenever the service has reported, by the queue and a conductor
   */
  record Compute(
      String id,
      String host,
      String zone,
      boolean up,
      boolean enabled,
      String reason,
      String heartbeat) {
    /** For a service in a cell that is down, Nova gives only the host's name. */
    boolean isKnown() {
      return !id.isEmpty();
    }

    boolean isDrained() {
      return isBeingDrained() || (!enabled && reason.equals(EMPTIED));
    }

    boolean isBeingDrained() {
      return !enabled && reason.equals(DRAINED);
    }

    /** Whether its driver refuses every arrival, even a forced one. */
    boolean isMarked() {
      return !enabled && (reason.equals(EMPTIED) || reason.endsWith(ALSO_EMPTIED));
    }

    /** Why Nova sends no guest there, unless it is only drained. Otherwise empty. */
    String closed() {
      if (!isKnown()) {
        return CELL_DOWN;
      } else if (!enabled && !isDrained()) {
        return "it is disabled in Nova"
            + (reason.isEmpty() ? "" : " (" + CloudClient.brief(reason) + ")");
      }
      return up ? "" : "its nova-compute is down";
    }
  }

  private final CloudClient cloud;
  private final Cache<String, Map<String, Compute>> last;

  ComputeServices(CloudClient cloud, Ticker ticker) {
    this.cloud = cloud;
    last = CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(KEPT).build();
  }

  /** By host, and at most a few seconds old. */
  Map<String, Compute> recent() throws IOException {
    return CloudClient.shared(last, this::fresh);
  }

  private Map<String, Compute> fresh() throws IOException {
    Map<String, Compute> byHost = new TreeMap<>();
    for (JsonNode json : cloud.list("/os-services?binary=nova-compute", "services")) {
      String host = json.path("host").asText();
      byHost.put(
          host,
          new Compute(
              json.path("id").asText(),
              host,
              json.path("zone").asText(""),
              json.path("state").asText().equals("up"),
              !json.path("status").asText().equals("disabled"),
              json.path("disabled_reason").asText(""),
              json.path("updated_at").asText("")));
    }
    return byHost;
  }

  /** A host that somebody else has disabled stays so afterwards, with their reason. */
  Standing close(Set<String> hosts) throws IOException {
    Stopwatch spent = Stopwatch.createStarted();
    Standing standing = Standing.DONE;
    last.invalidateAll();
    for (Compute compute : recent().values()) {
      boolean wanted = hosts.contains(compute.host());
      if (wanted ? !compute.enabled() : !(compute.isDrained() || compute.isMarked())) {
        continue;
      } else if (!compute.isKnown()) {
        standing =
            Standing.pending("%s is not yet disabled: %s".formatted(compute.host(), CELL_DOWN));
        continue;
      }
      try {
        cloud.call(
            NOVA,
            "PUT",
            "/os-services/" + compute.id(),
            wanted ? disabledAs(DRAINED) : givenBack(compute),
            CloudClient.TIMEOUT.minus(spent.elapsed()));
      } catch (IOException e) {
        standing =
            Standing.pending(
                "%s is not yet %s: %s"
                    .formatted(compute.host(), wanted ? "disabled" : "enabled", e.getMessage()));
      }
      last.invalidateAll();
    }
    return standing;
  }

  void markEmptied(Compute compute) throws IOException {
    String reason = compute.isDrained() ? EMPTIED : compute.reason() + ALSO_EMPTIED;
    if (reason.length() > LONGEST_REASON) {
      throw new IOException(
          "the reason for which it is disabled leaves no room for a mark; shorten it");
    }
    cloud.call(NOVA, "PUT", "/os-services/" + compute.id(), disabledAs(reason));
    last.invalidateAll();
  }

  private static Map<String, String> givenBack(Compute compute) {
    if (compute.isDrained()) {
      return Map.of("status", "enabled");
    }
    String theirs = compute.reason().replace(ALSO_EMPTIED, "");
    return theirs.isEmpty() ? Map.of("status", "disabled") : disabledAs(theirs);
  }

  private static Map<String, String> disabledAs(String reason) {
    return Map.of("status", "disabled", "disabled_reason", reason);
  }
}
