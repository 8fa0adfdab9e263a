package waves.agent.ceph;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import waves.site.Json;

/**
 * The machines of a Ceph cluster, by its own maps of monitors and OSDs. An OSD that is down counts
 * at its last address, since it may be restarting, or hold the only copy of an object.
 *
 * @param fsid the cluster's identity, which is the same through every monitor
 * @param addresses the public IP addresses of its monitors and OSDs
 */
public record ClusterMap(String fsid, Set<String> addresses) {
  private static final Duration LIMIT = Duration.ofSeconds(15);

  /** A key with {@code profile rbd}, as guests have, may read both maps. */
  public static ClusterMap read(CephLogin login) throws IOException {
    return of(dump("mon", login), dump("osd", login));
  }

  private static JsonNode dump(String map, CephLogin login) throws IOException {
    return Json.MAPPER.readTree(login.run("ceph", List.of("--format=json", map, "dump"), LIMIT));
  }

  static ClusterMap of(JsonNode monitorMap, JsonNode osdMap) throws IOException {
    String fsid = monitorMap.path("fsid").asText();
    if (fsid.isEmpty() || !fsid.equals(osdMap.path("fsid").asText())) {
      throw new IOException("the maps of monitors and OSDs are not of one Ceph cluster");
    }
    Set<String> addresses = new TreeSet<>();
    for (JsonNode monitor : monitorMap.path("mons")) {
      addAddresses(monitor, addresses);
    }
    for (JsonNode osd : osdMap.path("osds")) {
      if (osd.path("state").valueStream().noneMatch(state -> state.asText().equals("destroyed"))) {
        addAddresses(osd, addresses);
      }
    }
    if (addresses.isEmpty()) {
      throw new IOException("the maps of Ceph cluster %s name no machine".formatted(fsid));
    }
    return new ClusterMap(fsid, addresses);
  }

  /** An OSD that has never started has no address, and no data. */
  private static void addAddresses(JsonNode daemon, Set<String> addresses) throws IOException {
    for (JsonNode endpoint : daemon.at("/public_addrs/addrvec")) {
      try {
        InetAddress address =
            InetAddresses.forString(
                HostAndPort.fromString(endpoint.path("addr").asText()).getHost());
        addresses.add(InetAddresses.toAddrString(address));
      } catch (IllegalArgumentException e) {
        throw new IOException("Ceph's map has an unreadable address: " + endpoint, e);
      }
    }
  }
}
