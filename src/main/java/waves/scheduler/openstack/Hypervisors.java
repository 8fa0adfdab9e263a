package waves.scheduler.openstack;

import static java.util.Objects.requireNonNull;
import static waves.scheduler.openstack.CloudClient.Service.PLACEMENT;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads the hosts that run QEMU, with their room and traits in Placement. One thread uses it. */
final class Hypervisors {
  private static final int AT_ONCE = 8;

  /** The trait by which a driver says that it refuses arrivals on a host that is called empty. */
  static final String GUARD = "CUSTOM_WAVES_GUARD";

  /** The trait of a driver that leaves cold migrations to the agent too. */
  static final String COLD = "CUSTOM_WAVES_COLD";

  /**
   * One host, by the name of its compute service.
   *
   * @param memoryMb what guests may have in all, and so for {@code vcpus}
   * @param largest the largest single guest that Placement allows there, however it overcommits
   */
  record Hypervisor(
      String host,
      String provider,
      int cores,
      long memoryMb,
      long vcpus,
      Size largest,
      List<String> traits) {}

  /** The size of one guest. */
  record Size(long memoryMb, long vcpus) {
    boolean isWithin(Size limit) {
      return memoryMb <= limit.memoryMb && vcpus <= limit.vcpus;
    }

    /** The label of the hosts that allow a guest of this size. */
    String label() {
      return "FITS_%d_MB_%d_VCPUS".formatted(memoryMb, vcpus);
    }
  }

  /** A provider's generation rises with each change of it. */
  private record Version(String provider, long generation) {}

  private final CloudClient cloud;
  private final Map<Version, Hypervisor> known = new ConcurrentHashMap<>();

  Hypervisors(CloudClient cloud) {
    this.cloud = cloud;
  }

  /** By provider, its generation. */
  static Map<String, Long> generations(CloudClient cloud) throws IOException {
    Map<String, Long> generations = new HashMap<>();
    for (JsonNode provider :
        cloud.get(PLACEMENT, "/resource_providers").path("resource_providers")) {
      generations.put(provider.path("uuid").asText(), provider.path("generation").asLong());
    }
    return generations;
  }

  List<Hypervisor> read() throws IOException {
    Map<String, Version> versions = new HashMap<>();
    generations(cloud).forEach((id, generation) -> versions.put(id, new Version(id, generation)));
    known.keySet().retainAll(Set.copyOf(versions.values()));
    try {
      return list().stream()
          .filter(json -> json.path("hypervisor_type").asText().equalsIgnoreCase("QEMU"))
          .filter(json -> versions.containsKey(json.path("id").asText()))
          .gather(
              Gatherers.mapConcurrent(
                  AT_ONCE,
                  json -> of(json, requireNonNull(versions.get(json.path("id").asText())))))
          .toList();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * Nova drops a node that has no service from its page, and gives a short page no link to the
   * next. So only a page with nothing new ends this list.
   */
  private Collection<JsonNode> list() throws IOException {
    SequencedMap<String, JsonNode> byId = new LinkedHashMap<>();
    for (int before = -1; byId.size() > before; ) {
      before = byId.size();
      String marker =
          byId.isEmpty() ? "" : "?marker=" + CloudClient.escape(byId.lastEntry().getKey());
      cloud.list(
          "/os-hypervisors/detail" + marker,
          "hypervisors",
          json -> byId.put(json.path("id").asText(), json));
    }
    return byId.values();
  }

  private Hypervisor of(JsonNode json, Version version) {
    if (known.get(version) instanceof Hypervisor unchanged) {
      return unchanged;
    }
    try {
      Hypervisor fresh = read(json, "/resource_providers/" + version.provider());
      known.put(version, fresh);
      return fresh;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private Hypervisor read(JsonNode json, String provider) throws IOException {
    JsonNode stock = cloud.get(PLACEMENT, provider + "/inventories").path("inventories");
    return new Hypervisor(
        json.at("/service/host").asText(),
        json.path("id").asText(),
        json.path("vcpus").asInt(),
        room(stock.path("MEMORY_MB")),
        room(stock.path("VCPU")) + room(stock.path("PCPU")),
        new Size(
            stock.at("/MEMORY_MB/max_unit").asLong(),
            Math.max(stock.at("/VCPU/max_unit").asLong(), stock.at("/PCPU/max_unit").asLong())),
        traits(cloud, provider)
            .filter(trait -> !Set.of("COMPUTE_STATUS_DISABLED", GUARD, COLD).contains(trait))
            .sorted()
            .toList());
  }

  static boolean hasTrait(CloudClient cloud, String provider, String trait) throws IOException {
    return traits(cloud, "/resource_providers/" + provider).anyMatch(trait::equals);
  }

  private static Stream<String> traits(CloudClient cloud, String path) throws IOException {
    return cloud
        .get(PLACEMENT, path + "/traits")
        .path("traits")
        .valueStream()
        .map(trait -> trait.asText().intern());
  }

  private static long room(JsonNode stock) {
    return (long)
        ((stock.path("total").asDouble() - stock.path("reserved").asDouble())
            * stock.path("allocation_ratio").asDouble());
  }
}
