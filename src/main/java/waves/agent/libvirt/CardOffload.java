package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.attribute;
import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.w3c.dom.Element;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.TapOffload;

/**
 * An offload that a guest has turned on in a virtio network card. QEMU cannot load the guest on a
 * host whose tap devices lack it, and finds that out only during the downtime. A host that cannot
 * tell what its tap devices have is not held to lack it.
 */
record CardOffload(TapOffload offload) implements Need {
  /** The types of interface that have a tap or macvtap device behind them. */
  private static final String ON_TAP = "bridge|network|direct|ethernet";

  /** Those of a running guest. Its QEMU is asked, since the guest's driver has chosen them. */
  static List<Need> of(Element domain, QemuCommands qmp) throws IOException {
    Set<TapOffload> used = EnumSet.noneOf(TapOffload.class);
    for (Element card : children(child(domain, "devices"), "interface")) {
      if (card.getAttribute("type").matches(ON_TAP)
          && attribute(card, "model", "type").startsWith("virtio")) {
        String path = "/machine/peripheral/%s/virtio-backend";
        used.addAll(usedBy(path.formatted(attribute(card, "alias", "name")), qmp));
      }
    }
    return used.stream().<Need>map(CardOffload::new).toList();
  }

  private static List<TapOffload> usedBy(String card, QemuCommands qmp) throws IOException {
    JsonNode status;
    try {
      status = qmp.call("x-query-virtio-status", Map.of("path", card));
    } catch (QemuCommands.Refusal unknown) {
      return List.of(); // The card has just been unplugged, or QEMU has dropped this command.
    }
    return status
        .at("/guest-features/dev-features")
        .valueStream()
        .flatMap(feature -> TapOffload.behind(feature.asText()).stream())
        .toList();
  }

  @Override
  public String words() {
    return "tap devices with " + offload.words;
  }

  @Override
  public int format() {
    return 3;
  }

  @Override
  public Optional<String> objection(Host host) {
    return objection(TapOffload.lackedByThisHost());
  }

  Optional<String> objection(Set<TapOffload> lacked) {
    return lacked.contains(offload)
        ? Optional.of(
            "its kernel has no %s, which the guest's network card uses: upgrade that kernel, or restart the guest without the offload"
                .formatted(words()))
        : Optional.empty();
  }
}
