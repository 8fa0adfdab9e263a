package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.TapOffload;
import waves.site.Json;

final class CardOffloadTest {
  private static final String CARD =
      "<interface type='%s'><model type='%s'/><alias name='%s'/></interface>";

  @Test
  void onlyWhatTheGuestHasTurnedOnInAVirtioCardOnATapIsAskedFor() throws IOException {
    assertThat(needs("bridge", "virtio", "net0")).containsExactly(new CardOffload(TapOffload.USO));
    assertThat(needs("user", "virtio", "net0")).isEmpty();
    assertThat(needs("bridge", "e1000", "net0")).isEmpty();
  }

  @Test
  void aCardThatQemuDoesNotDescribeNeedsNothing() throws IOException {
    assertThat(needs("bridge", "virtio", "unplugged")).isEmpty();
  }

  @Test
  void aHostObjectsOnlyToWhatItIsKnownToLack() throws IOException {
    Need sent = new CardOffload(TapOffload.USO);
    var need =
        (CardOffload) Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(sent), Need.class);
    assertThat(need.objection(Set.of(TapOffload.UDP_TUNNEL))).isEmpty();
    assertThat(need.objection(Set.of(TapOffload.USO)).orElseThrow())
        .startsWith("its kernel has no tap devices with UDP segmentation offload");
  }

  private static List<Need> needs(String type, String model, String alias) throws IOException {
    String domain =
        "<domain><devices>" + CARD.formatted(type, model, alias) + "</devices></domain>";
    return CardOffload.of(Xml.parse(domain), new Qemu());
  }

  /** It has one card, which offers UFO and USO to a guest that has taken USO. */
  private static final class Qemu implements QemuCommands {
    @Override
    public JsonNode call(String command, Map<String, ?> arguments) throws IOException {
      return QemuCommands.result(
          Json.MAPPER.readTree(
              arguments.equals(Map.of("path", "/machine/peripheral/net0/virtio-backend"))
                  ? """
                  {"return": {
                    "host-features": {"dev-features": ["VIRTIO_NET_F_HOST_UFO: offered"]},
                    "guest-features": {"dev-features": ["VIRTIO_NET_F_CSUM: taken",
                      "VIRTIO_NET_F_GUEST_USO4: taken", "VIRTIO_NET_F_HOST_USO: taken"]}}}
                  """
                  : "{\"error\": {\"desc\": \"no such device\"}}"),
          "QEMU",
          command);
    }

    @Override
    public void close() {}
  }
}
