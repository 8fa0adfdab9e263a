package waves.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import waves.lab.cluster.Cluster;
import waves.lab.cluster.RunFolder;
import waves.site.BadInput;
import waves.site.Json;

/**
 * Something that a tenant or a technician does to the hall of a lab that was left running.
 *
 * @param name a guest's, or for {@code OFF} and {@code ON} a host's
 * @param host where a guest is created; this and the amounts serve only {@code CREATE}
 */
public record HallChange(
    Kind kind, String name, String host, long memoryBytes, double vcpus, double dirtyBytesPerS) {
  /** What is done. */
  public enum Kind {
    CREATE,
    SHUTDOWN,
    DELETE,
    OFF,
    ON
  }

  public static HallChange of(Kind kind, String name) {
    return new HallChange(kind, name, "", 0, 0, 0);
  }

  /** Returns once the lab has made the change. Nothing tells the cluster of it. */
  public void make(Path out) throws IOException {
    var folder = new RunFolder(out);
    if (!folder.isLab() || !Files.exists(folder.clusterFile())) {
      throw new BadInput(out + " is not the folder of a lab");
    }
    Path socket =
        Path.of(Json.read(folder.clusterFile(), JsonNode.class).path(Cluster.CONTROL).asText());
    if (!Files.exists(socket)) {
      throw new BadInput("no lab from `waves lab up`, on one machine, is running in " + out);
    }
    try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      Channels.newOutputStream(channel).write(Json.MAPPER.writeValueAsBytes(this));
      channel.shutdownOutput();
      String answer = new String(Channels.newInputStream(channel).readAllBytes(), UTF_8);
      if (!answer.equals(HallChanges.DONE)) {
        throw new BadInput(answer.isEmpty() ? "the lab is stopping" : answer);
      }
    }
  }
}
