package waves.agent.libvirt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.w3c.dom.Element;

/**
 * Finds what a revert to a snapshot with memory needs of a destination. libvirt ends the running
 * guest before it starts the snapshot's, so a revert that fails costs the guest its memory.
 */
final class SnapshotNeeds {
  private SnapshotNeeds() {}

  /** The definition that a revert would start, unless the guest was shut off at the time. */
  static Optional<Element> runningDefinition(Element record) {
    return Optional.ofNullable(Xml.child(record, "domain"))
        .filter(_ -> Xml.attribute(record, "memory", "snapshot").matches("internal|external"));
  }

  /** A snapshot loses nothing by a move if its source has since lost what it needs. */
  static Set<Need> of(List<Element> records, Need.Host source) throws IOException {
    Set<Need> wanted = new LinkedHashSet<>();
    for (Element record : records) {
      if (runningDefinition(record).orElse(null) instanceof Element definition) {
        wanted.addAll(ofDefinition(definition, source));
      }
    }
    Set<Need> met = new LinkedHashSet<>();
    for (Need need : wanted) {
      if (need.objection(source).isEmpty()) {
        met.add(need);
      }
    }
    return met;
  }

  private static List<Need> ofDefinition(Element definition, Need.Host source) throws IOException {
    List<Need> needs = new ArrayList<>(Resource.of(definition));
    Firmware.ofSaved(definition).ifPresent(needs::add);
    try {
      needs.add(Cpu.of(source.libvirt(), definition));
      needs.addAll(SnapshotRom.of(definition, source.abilities()));
      return needs;
    } catch (Refused cannotRunItsMachine) {
      return List.of();
    }
  }
}
