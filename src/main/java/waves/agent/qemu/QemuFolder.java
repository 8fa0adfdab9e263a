package waves.agent.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.StandardProtocolFamily;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The folder in which a host's QEMUs listen. Each has two monitors: the agent holds one, and a new
 * agent uses the other to throw the old one off.
 */
public record QemuFolder(Path path) {
  public static final String MONITOR = "qmp";
  public static final String LOG = "log";
  public static final String FENCE = "fence";
  static final String ENCODED = "([^%]|%\\p{XDigit}{2})+";

  /** The options that make a QEMU one of this folder's guests. */
  public List<String> monitorOptions(String vm) {
    return Stream.of(MONITOR, FENCE)
        .flatMap(kind ->
            Stream.of(
                "-chardev",
                "socket,id=%s,path=%s,server=on,wait=off"
                    .formatted(chardev(kind), file(vm, kind).toString().replace(",", ",,")),
                "-mon",
                "chardev=%s,mode=control".formatted(chardev(kind))))
        .toList();
  }

  /** The VM whose file this is. */
  public static String vmOf(Path file) {
    String name = file.getFileName().toString();
    return URLDecoder.decode(name.substring(0, name.lastIndexOf('.')), UTF_8);
  }

  /** One of a VM's files. Its name is URL-encoded, so that it cannot leave the folder. */
  public Path file(String vm, String kind) {
    return path.resolve(URLEncoder.encode(vm, UTF_8) + "." + kind);
  }

  public static String chardev(String kind) {
    return "waves-" + kind;
  }

  /** The VMs that have a file of this kind here, whether or not their QEMU still lives. */
  public List<String> vms(String kind) throws IOException {
    return files(kind).stream().map(QemuFolder::vmOf).distinct().sorted().toList();
  }

  /** A QEMU whose socket has a name that is not URL-encoded is one that the agent cannot drive. */
  private List<Path> files(String kind) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> file.toString().endsWith("." + kind))
          .filter(file -> file.getFileName().toString().matches(ENCODED))
          .toList();
    }
  }

  /**
   * Returns null if nothing listens there. Encoders differ, so whoever started the QEMU may have
   * spelt the name in another way.
   */
  public @Nullable SocketChannel connect(String vm, String kind) throws IOException {
    SocketChannel socket = connect(file(vm, kind));
    for (Path other : socket == null ? files(kind) : List.<Path>of()) {
      if (socket == null && vmOf(other).equals(vm)) {
        socket = connect(other);
      }
    }
    return socket;
  }

  /** It fails, and does not wait, if a hung QEMU has no room for another connection. */
  private static @Nullable SocketChannel connect(Path socket) throws IOException {
    if (Files.notExists(socket)) {
      return null;
    }
    SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      channel.configureBlocking(false);
      channel.connect(UnixDomainSocketAddress.of(socket));
      channel.configureBlocking(true);
      return channel;
    } catch (ConnectException refused) {
      channel.close();
      return null;
    } catch (SocketException e) {
      channel.close();
      if (Files.notExists(socket)) {
        return null;
      }
      throw new IOException(socket + ": " + e.getMessage(), e);
    }
  }
}
