package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.qemu.QemuCommands;

/**
 * Something that a KVM guest needs of its host, and that libvirt's comparison of CPUs leaves out. A
 * host whose libvirt does not say what it has is not held to lack it.
 *
 * @param value a frequency in Hz, the name of an enlightenment, or a number of bits
 */
record KvmFeature(Platform platform, Kind kind, String value) implements Need {
  /**
   * The share by which libvirt lets a set frequency differ from that of a host that cannot scale.
   */
  private static final double TSC_TOLERANCE = 250e-6;

  enum Kind {
    TSC_FREQUENCY,
    HYPER_V,
    ADDRESS_WIDTH
  }

  /** Those that a live definition states. */
  static List<Need> stated(Element domain, Abilities own) throws IOException {
    Platform platform = Platform.of(domain);
    return platform.type().equals("kvm") ? stated(domain, own.of(platform)) : List.of();
  }

  /**
   * libvirt does not list every enlightenment that a host has, so only those are asked for that it
   * lists in {@code offered}, the domain capabilities of the guest's own host.
   */
  static List<Need> stated(Element domain, Element offered) throws IOException {
    Platform platform = Platform.of(domain);
    List<Need> needs = new ArrayList<>();
    for (Element timer : children(child(domain, "clock"), "timer")) {
      if (timer.getAttribute("name").equals("tsc") && timer.hasAttribute("frequency")) {
        needs.add(new KvmFeature(platform, Kind.TSC_FREQUENCY, timer.getAttribute("frequency")));
      }
    }
    for (Element feature : children(child(child(domain, "features"), "hyperv"), ".*")) {
      if (feature.getAttribute("state").equals("on")
          && enlightenments(offered).contains(feature.getTagName())) {
        needs.add(new KvmFeature(platform, Kind.HYPER_V, feature.getTagName()));
      }
    }
    return needs;
  }

  /** The width that an x86 guest has been told, and up to which it may have placed its devices. */
  static Optional<Need> addressWidth(Element domain, QemuCommands qmp) throws IOException {
    Platform platform = Platform.of(domain);
    boolean followsHostOrDefinition =
        Cpu.isLikeHost(domain) || child(child(domain, "cpu"), "maxphysaddr") != null;
    if (!platform.type().equals("kvm")
        || !platform.arch().equals("x86_64")
        || !followsHostOrDefinition) {
      return Optional.empty();
    }
    String cpu = qmp.call("query-cpus-fast").path(0).path("qom-path").asText();
    String bits = qmp.call("qom-get", Map.of("path", cpu, "property", "phys-bits")).asText();
    return Optional.of(new KvmFeature(platform, Kind.ADDRESS_WIDTH, bits));
  }

  /** The physical address width in a host's capabilities, or 0 if they state none. */
  static int addressBits(@Nullable Element host) {
    return (int) number(Xml.attribute(child(host, "cpu"), "maxphysaddr", "bits"));
  }

  @Override
  public String words() {
    return switch (kind) {
      case TSC_FREQUENCY -> "a TSC of %s Hz".formatted(value);
      case HYPER_V -> "the Hyper-V enlightenment " + value;
      case ADDRESS_WIDTH -> "physical addresses of %s bits".formatted(value);
    };
  }

  @Override
  public int format() {
    return 1;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    try {
      return objection(host.abilities().host(), host.abilities().of(platform));
    } catch (Refused cannotRunIt) {
      return Optional.empty(); // The guest's Cpu keeps it from this host.
    }
  }

  /** Judges by a host's capabilities, and its domain capabilities for the platform. */
  Optional<String> objection(@Nullable Element host, Element offered) {
    boolean lacks =
        switch (kind) {
          case TSC_FREQUENCY ->
              children(child(host, "cpu"), "counter").stream().anyMatch(this::cannotGiveFrequency);
          case HYPER_V ->
              child(child(offered, "features"), "hyperv") != null
                  && !enlightenments(offered).contains(value);
          case ADDRESS_WIDTH -> addressBits(host) > 0 && addressBits(host) < number(value);
        };
    return lacks ? Optional.of("it cannot give a guest " + words()) : Optional.empty();
  }

  private boolean cannotGiveFrequency(Element counter) {
    double ownHz = (double) number(counter.getAttribute("frequency"));
    return counter.getAttribute("name").equals("tsc")
        && counter.getAttribute("scaling").equals("no")
        && Math.abs((double) number(value) - ownHz) > TSC_TOLERANCE * ownHz;
  }

  private static List<String> enlightenments(Element offered) {
    return children(child(child(child(offered, "features"), "hyperv"), "enum"), "value").stream()
        .map(Element::getTextContent)
        .toList();
  }

  private static long number(String text) {
    return Objects.requireNonNullElse(Longs.tryParse(text), 0L);
  }
}
