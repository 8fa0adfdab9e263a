package waves.agent.ceph;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import waves.agent.storage.Disk;
import waves.site.BadInput;

/**
 * An RBD pool that is one of the site's stores, as the agent's {@code --hypervisor} gives it. The
 * definition of a guest whose disk arrives in the pool gets these settings.
 *
 * @param pool its name, followed by a slash and a namespace if it has one
 * @param monitors each is a host with an optional port
 * @param user without the {@code client.} prefix, or empty if the cluster needs no login
 * @param secret the UUID of the libvirt secret that has the user's key, or empty
 * @param config the path of a {@code ceph.conf}, or empty
 */
public record PoolSettings(
    String pool, List<String> monitors, String user, String secret, String config) {
  public static final String PREFIX = "rbd:";
  public static final String FORM = PREFIX + "POOL,mon=HOST[,mon=HOST]...,user=USER,secret=UUID";

  /** A monitor answers at both of these, and libvirt gives QEMU 0 for a port that is not stated. */
  private static final Set<Integer> USUAL_PORTS = Set.of(0, 3300, 6789);

  private static final Map<String, String> VALUES =
      Map.of(
          "user", "[^\\s/]+",
          "secret", "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}",
          "conf", "/.+");

  /** Reads the text that {@link #FORM} describes, which may also have {@code conf=FILE}. */
  public static PoolSettings parse(String text) {
    List<String> parts = Splitter.on(',').splitToList(text.substring(PREFIX.length()));
    List<String> monitors = new ArrayList<>();
    Map<String, String> values = new HashMap<>();
    for (String part : parts.subList(1, parts.size())) {
      List<String> pair = Splitter.on('=').limit(2).splitToList(part);
      String key = pair.getFirst();
      String value = pair.size() == 2 ? pair.getLast() : "";
      if (key.equals("mon") && value.matches("([\\w.-]+|\\[[\\p{XDigit}:.]+])(:[0-5]?\\d{1,4})?")) {
        monitors.add(value);
      } else if (!(VALUES.get(key) instanceof String valid)
          || !value.matches(valid)
          || values.put(key, value) != null) {
        throw new BadInput(
            "%s has a wrong or repeated \"%s\"; it should be %s".formatted(text, part, FORM));
      }
    }
    if (!parts.getFirst().matches("[^/@\\s-][^/@\\s]*(/[^/@\\s]+)?") || monitors.isEmpty()) {
      throw new BadInput("%s lacks a pool or a monitor; it should be %s".formatted(text, FORM));
    } else if (values.containsKey("user") != values.containsKey("secret")) {
      throw new BadInput(
          text + " needs both user= and secret=, or neither if its cluster needs no login");
    }
    return new PoolSettings(
        parts.getFirst(),
        List.copyOf(monitors),
        values.getOrDefault("user", ""),
        values.getOrDefault("secret", ""),
        values.getOrDefault("conf", ""));
  }

  /**
   * The name of a disk's image within this pool, if it is there. Two clusters often have pools of
   * one name, so the disk must also name one of these monitors, or else the same configuration.
   */
  public Optional<String> imageOf(Disk disk) {
    boolean sameCluster =
        disk.servers().isEmpty()
            ? !config.isEmpty() && config.equals(disk.config())
            : !Collections.disjoint(spelledAlike(monitors), spelledAlike(disk.servers()));
    return disk.protocol().equals(RbdImage.PROTOCOL)
            && sameCluster
            && disk.name().startsWith(pool + "/")
        ? Optional.of(disk.name().substring(pool.length() + 1))
            .filter(name -> name.matches("[^/@]+"))
        : Optional.empty();
  }

  /** How a definition names one of the pool's images. */
  public Disk diskOf(String image) {
    return new Disk(RbdImage.PROTOCOL, monitors, pool + "/" + image, config, false);
  }

  public boolean isSameAs(PoolSettings other) {
    return imageOf(other.diskOf("any")).isPresent();
  }

  private static List<String> spelledAlike(List<String> servers) {
    return servers.stream()
        .map(HostAndPort::fromString)
        .map(server ->
            Ascii.toLowerCase(server.getHost())
                + (USUAL_PORTS.contains(server.getPortOrDefault(0)) ? "" : " " + server.getPort()))
        .toList();
  }
}
