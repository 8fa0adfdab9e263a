package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.w3c.dom.Element;
import waves.agent.hypervisor.Compatibility.Way;

/**
 * A guest that sees its host's CPU gains whatever its destination's has more, and may begin to use
 * that. Its old host then refuses it, so such a move is one way.
 *
 * @param features those of its present host, and those that its definition turns on or off
 * @param addressBits the present host's physical address width, or 0 if the guest does not take it
 */
record NoNewerCpu(Platform platform, SortedSet<String> features, int addressBits) implements Need {
  private static final int MOST_NAMED = 5;

  static Optional<Need> of(Element domain, Abilities own) throws IOException {
    if (!Cpu.isLikeHost(domain)) {
      return Optional.empty();
    }
    Platform platform = Platform.of(domain);
    SortedSet<String> features = new TreeSet<>();
    try {
      features.addAll(own.cpuFeatures(platform));
    } catch (Refused noModel) {
      return Optional.empty(); // libvirt describes no host CPU on some architectures.
    }
    Element cpu = child(domain, "cpu");
    children(cpu, "feature").forEach(feature -> features.add(feature.getAttribute("name")));
    boolean takesHostsWidth = platform.type().equals("kvm") && child(cpu, "maxphysaddr") == null;
    return Optional.of(
        new NoNewerCpu(
            platform, features, takesHostsWidth ? KvmFeature.addressBits(own.host()) : 0));
  }

  @Override
  public String words() {
    return "a CPU that is no newer than its host's";
  }

  @Override
  public int format() {
    return 1;
  }

  @Override
  public Way way() {
    return Way.BACK;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    List<String> gained;
    try {
      gained =
          Sets.difference(host.abilities().cpuFeatures(platform), features).stream()
              .filter(Cpu::comesFromHost)
              .toList();
    } catch (Refused cannotRunIt) {
      return Optional.empty(); // The guest's Cpu keeps it from this host.
    }
    String gain = String.join(", ", gained.subList(0, Math.min(MOST_NAMED, gained.size())));
    if (gained.size() > MOST_NAMED) {
      gain += " and %d more features".formatted(gained.size() - MOST_NAMED);
    } else if (gained.isEmpty()) {
      int bits = addressBits == 0 ? 0 : KvmFeature.addressBits(host.abilities().host());
      if (bits <= addressBits) {
        return Optional.empty();
      }
      gain = "physical addresses of %d bits".formatted(bits);
    }
    return Optional.of(
        "a guest that sees its host's CPU would gain %s there. Restart it with the CPU mode host-model first, if it is to come back live"
            .formatted(gain));
  }
}
