package waves.agent.disk;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import waves.agent.storage.DeviceSettings;
import waves.agent.storage.Disk;
import waves.site.Json;

/**
 * The iSCSI LUNs that QEMU opens with its own client. One is known as {@code
 * iscsi:HOST:PORT/TARGET/LUN}. The agent asks about it through libiscsi's programs, with no login.
 * A target tells neither who has a LUN open nor whether it has been written.
 */
final class IscsiLuns implements Devices {
  private static final String PROTOCOL = "iscsi";
  private static final String JSON = "json:";
  private static final int USUAL_PORT = 3260;
  private static final String UNTRACKED =
      "nothing shows whether an iSCSI LUN is written while its guest is shut off. Start the guest,"
          + " which may then be paused";

  @Override
  public Optional<String> pathOf(JsonNode leaf) {
    String file = leaf.path("file").asText();
    if (!leaf.path("drv").asText().equals(PROTOCOL) || !file.startsWith(JSON)) {
      return Optional.empty();
    }
    try {
      JsonNode options = Json.MAPPER.readTree(file.substring(JSON.length()));
      return Optional.of(
          path(
              options.path("portal").asText(),
              options.path("target").asText() + "/" + options.path("lun").asInt()));
    } catch (JsonProcessingException notAsLibvirtGivesIt) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<String> pathOf(Disk disk) {
    return disk.protocol().equals(PROTOCOL) && disk.servers().size() == 1
        ? Optional.of(
            path(disk.servers().getFirst(), disk.name() + (disk.name().contains("/") ? "" : "/0")))
        : Optional.empty();
  }

  private static String path(String portal, String targetAndLun) {
    return DeviceSettings.ISCSI
        + HostAndPort.fromString(portal).withDefaultPort(USUAL_PORT)
        + "/"
        + targetAndLun;
  }

  /** The portal, and then the target with the LUN. */
  private static List<String> partsOf(String path) {
    return Splitter.on('/').limit(2).splitToList(path.substring(DeviceSettings.ISCSI.length()));
  }

  @Override
  public DiskAddress addressOf(String path) {
    List<String> parts = partsOf(path);
    return new DiskAddress(
        new Disk(PROTOCOL, List.of(parts.getFirst()), parts.getLast(), "", false), false, "", "");
  }

  @Override
  public String nameOf(String path) {
    return partsOf(path).getLast().replaceAll("[/:]", "-");
  }

  private String urlOf(String path) {
    return addressOf(path).disk().words();
  }

  @Override
  public Optional<Facts> find(String path) throws IOException {
    String size;
    try {
      size = TimedProgram.run(List.of("iscsi-readcapacity16", "--size", urlOf(path)));
    } catch (IOException e) {
      if (String.valueOf(e.getMessage()).contains("LOGICAL_UNIT_NOT_SUPPORTED")) {
        return Optional.empty();
      }
      throw e;
    }
    String ids = TimedProgram.run(List.of("iscsi-inq", "--evpd=1", "--pagecode=131", urlOf(path)));
    return Optional.of(new Facts(ids + size, Long.parseLong(size)));
  }

  @Override
  public String realName(String path) {
    return path;
  }

  @Override
  public boolean isOpen(String path) {
    return false;
  }

  @Override
  public boolean staysOpen(String path) {
    return false;
  }

  @Override
  public boolean isClosedToAgent(String path) {
    return false;
  }

  @Override
  public List<String> serverArguments(String path, boolean locks) {
    return List.of("--cache=none", "--format=raw", urlOf(path));
  }

  @Override
  public String obstacleWhileIdle(String path) {
    return UNTRACKED;
  }

  @Override
  public String writeStamp(String path) throws IOException {
    throw new IOException(UNTRACKED);
  }
}
