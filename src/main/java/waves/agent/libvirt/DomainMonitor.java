package waves.agent.libvirt;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.QemuCommands;
import waves.site.Json;

/**
 * A domain's monitor, reached through libvirt. Closing it closes that client.
 *
 * <p>libvirt 11 reads no answer that nests more than 32 levels, and after one such answer it gives
 * the monitor up for good. So no command is sent whose answer would nest that far.
 */
record DomainMonitor(Libvirt libvirt, Domain domain) implements QemuCommands {
  /** Their answers have a level for each image of a chain, and up to nine more. */
  private static final Set<String> NESTING = Set.of("query-block", "query-blockstats");

  /** A chain's images and filters, and the file beneath the last of them. */
  private static final int MOST_NODES = 23;

  /** It also comes before a call for which libvirt itself would send such a command. */
  void requireShortChains() throws IOException {
    if (new BlockGraph(this).depth() > MOST_NODES) {
      throw new Refused(
          "one of its disks has a backing chain of more than %d images, which libvirt cannot be"
                  .formatted(MOST_NODES - 1)
              + " asked about without losing control of the guest. Shorten the chain with `virsh"
              + " blockcommit` or `virsh blockpull`, or shut the guest down");
    }
  }

  @Override
  public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
    if (NESTING.contains(command)) {
      requireShortChains();
    }
    String line =
        Json.MAPPER.writeValueAsString(Map.of("execute", command, "arguments", arguments));
    XdrReader reply =
        libvirt.call(Procedure.MONITOR_COMMAND, Libvirt.on(domain).string(line).integer(0));
    return QemuCommands.result(Json.MAPPER.readTree(reply.string()), toString(), command);
  }

  @Override
  public void close() {
    libvirt.close();
  }

  @Override
  public String toString() {
    return "the QEMU of " + domain.name();
  }
}
