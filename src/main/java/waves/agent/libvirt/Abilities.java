package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.storage.RealPath;

/** What a host's libvirt and QEMU say they can give guests. It lasts for one round of questions. */
final class Abilities {
  private static final int EXPAND_FEATURES = 1;

  private final Libvirt libvirt;
  private final Map<Platform, Element> byPlatform = new HashMap<>();
  private final Map<Platform, SortedSet<String>> cpuFeatures = new HashMap<>();
  private final Map<Platform, List<Path>> romFolders = new HashMap<>();
  private @Nullable Element capabilities;

  Abilities(Libvirt libvirt) {
    this.libvirt = libvirt;
  }

  /** The {@code host} element of libvirt's capabilities, with the host's UUID and processor. */
  @Nullable Element host() throws IOException {
    if (capabilities == null) {
      capabilities = Xml.parse(libvirt.call(Procedure.CAPABILITIES, new XdrWriter()).string());
    }
    return child(capabilities, "host");
  }

  /**
   * libvirt's domain capabilities. It throws {@link Refused} if the host cannot run such guests.
   */
  Element of(Platform platform) throws IOException {
    Element known = byPlatform.get(platform);
    if (known == null) {
      XdrWriter arguments = platform.arguments().integer(0);
      known = Xml.parse(libvirt.call(Procedure.DOMAIN_CAPABILITIES, arguments).string());
      byPlatform.put(platform, known);
    }
    return known;
  }

  /** The best CPU that the host can give, as a model and the features that differ from it. */
  @Nullable Element cpuModel(Platform platform) throws IOException {
    return children(child(of(platform), "cpu"), "mode").stream()
        .filter(mode -> mode.getAttribute("name").equals("host-model"))
        .findAny()
        .orElse(null);
  }

  /** Every feature of the {@link #cpuModel}, those of the model itself included. */
  SortedSet<String> cpuFeatures(Platform platform) throws IOException {
    SortedSet<String> known = cpuFeatures.get(platform);
    if (known == null) {
      known = new TreeSet<>();
      XdrWriter arguments =
          platform
              .arguments()
              .integer(1)
              .string(Cpu.print(cpuModel(platform)))
              .integer(EXPAND_FEATURES);
      Element expanded = Xml.parse(libvirt.call(Procedure.BASELINE_CPU, arguments).string());
      for (Element feature : children(expanded, "feature")) {
        if (!feature.getAttribute("policy").equals("disable")) {
          known.add(feature.getAttribute("name"));
        }
      }
      cpuFeatures.put(platform, known);
    }
    return known;
  }

  /** Where the host's own QEMU looks for a ROM that is given by name, in order. */
  List<Path> romFolders(Platform platform) throws IOException {
    List<Path> known = romFolders.get(platform);
    if (known == null) {
      Process qemu =
          new ProcessBuilder(Xml.text(of(platform), "path"), "-L", "help")
              .redirectError(Redirect.DISCARD)
              .start();
      String printed = new String(qemu.getInputStream().readAllBytes(), UTF_8);
      known = printed.lines().filter(line -> line.startsWith("/")).map(RealPath::parse).toList();
      romFolders.put(platform, known);
    }
    return known;
  }
}
