package waves.site;

/** An endpoint is a server's address, with {@code #} and its port if that is known. */
public final class Endpoints {
  private Endpoints() {}

  public static String of(String address, int port) {
    return port == 0 ? address : address + "#" + port;
  }

  public static boolean hasPort(String endpoint) {
    return endpoint.contains("#");
  }

  public static String address(String endpoint) {
    return hasPort(endpoint) ? endpoint.substring(0, endpoint.indexOf('#')) : endpoint;
  }
}
