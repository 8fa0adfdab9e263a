package waves.agent.libvirt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What a survey asks every destination for a guest. Guests of one kind have equal needs. */
record Needs(Cpu cpu, List<Reach> reaches) {
  static Needs of(Libvirt libvirt, Domain domain, Places places) throws IOException {
    Set<Reach> reaches = new LinkedHashSet<>();
    var check =
        new DefinitionCheck(
            domain.name(), libvirt::pool, _ -> false, reach -> reaches.add(widened(reach, places)));
    var _ = check.admit(libvirt.xml(domain, Libvirt.XML_MIGRATABLE));
    if (libvirt.isStored(domain)) {
      var _ = check.admit(libvirt.xml(domain, Libvirt.XML_MIGRATABLE | Libvirt.XML_INACTIVE));
    }
    return new Needs(Cpu.of(libvirt, domain), new ArrayList<>(reaches));
  }

  /**
   * A file in a shared folder stands for that folder, or every guest would be a kind of its own.
   */
  private static Reach widened(Reach reach, Places places) {
    String folder = reach.line().replaceFirst("/[^/]*$", "");
    return reach.shareable()
            && !folder.isEmpty()
            && places.admits(reach.line())
            && places.admits(folder)
        ? Reach.path(folder, true, reach.within())
        : reach;
  }

  Optional<String> objection(Libvirt libvirt, Places places) throws IOException {
    return cpu.objection(libvirt)
        .map(reason -> "it cannot give them their processor: " + reason)
        .or(() ->
            reaches.stream()
                .flatMap(reach -> reach.objection(places, "their definition").stream())
                .findFirst());
  }
}
