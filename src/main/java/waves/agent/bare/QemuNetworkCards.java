package waves.agent.bare;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import waves.agent.hypervisor.NetworkCard;

/** Reads what a QEMU's network cards are plugged into from its {@code info network}. */
final class QemuNetworkCards {
  /** A card or a hub is followed by one indented line for each thing that it is joined to. */
  private static final Splitter GROUPS = Splitter.onPattern("\\R(?=\\S)");

  private static final Pattern MAC = Pattern.compile("macaddr=([\\p{XDigit}:]{17})");
  private static final Pattern OUTWARD = Pattern.compile("[ ,]type=(?!nic\\b|user\\b)");
  private static final Pattern DEVICE = Pattern.compile(",(?:ifname|br)=([^,\\s]+)");

  private QemuNetworkCards() {}

  static List<String> macs(String infoNetwork) {
    return MAC.matcher(infoNetwork).results().map(found -> found.group(1)).distinct().toList();
  }

  static List<NetworkCard> parse(String infoNetwork) {
    List<NetworkCard> cards = new ArrayList<>();
    for (String group : GROUPS.split(infoNetwork)) {
      if (OUTWARD.matcher(group).find()) {
        Optional<String> device =
            DEVICE.matcher(group).results().map(found -> found.group(1)).findFirst();
        macs(group).forEach(mac -> cards.add(new NetworkCard(mac, device.orElse(""))));
      }
    }
    return cards;
  }
}
