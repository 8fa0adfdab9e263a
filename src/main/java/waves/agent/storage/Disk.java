package waves.agent.storage;

import java.util.List;

/**
 * One image of a guest's disk, as its hypervisor names it. The same name can lead to another {@link
 * Volume} on another host.
 *
 * @param protocol {@link #FILE} for a file or a device, or else a protocol such as {@code nbd}
 * @param servers each is a host with an optional port, or the path of a socket
 * @param name a path, or the image's name at its servers
 * @param config the file that names the servers if the hypervisor does not, or empty
 */
public record Disk(
    String protocol, List<String> servers, String name, String config, boolean readOnly) {
  public static final String FILE = "file";

  /** The protocol of a disk that stores nothing. */
  public static final String NULL = "null";

  public static Disk file(String path, boolean readOnly) {
    return new Disk(FILE, List.of(), path, "", readOnly);
  }

  /** One of {@link #servers}. The port may be empty. */
  public static String server(String host, String port) {
    String bracketed = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    return port.isEmpty() ? bracketed : bracketed + ":" + port;
  }

  public Disk writable() {
    return new Disk(protocol, servers, name, config, false);
  }

  public Disk onlyRead() {
    return new Disk(protocol, servers, name, config, true);
  }

  public boolean hasPath() {
    return protocol.equals(FILE);
  }

  /** A path or a URL, by which people know it. */
  public String words() {
    return hasPath() ? name : "%s://%s/%s".formatted(protocol, String.join(",", servers), name);
  }
}
