package waves.agent.libvirt;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import waves.agent.libvirt.Libvirt.State;

/** What a host has allotted to its guests, for one round of questions. */
final class Allotments {
  private final Libvirt libvirt;
  private final Notes notes;
  private final Map<String, Allotment> arriving;
  private @Nullable Map<String, Allotment> read;

  /**
   * {@code arriving} is the whole host's, since libvirt holds back the definition of a guest that
   * arrives.
   */
  Allotments(Libvirt libvirt, Notes notes, Map<String, Allotment> arriving) {
    this.libvirt = libvirt;
    this.notes = notes;
    this.arriving = arriving;
  }

  /** It leaves out those that arrive, or a guest would be found to be in its own way. */
  Collection<Allotment> ofGuests() throws IOException {
    if (read == null) {
      read = read();
    }
    return read.values();
  }

  /**
   * Sets an arriving guest's share aside, and returns the CPUs that it gets in place of its own.
   */
  Map<Integer, Integer> reserve(String vm, Element live) throws IOException {
    Allotment wanted = Allotment.of(live);
    if (!wanted.holdsAny() && !HostTopology.OWN.hasHugePages()) {
      return Map.of();
    }
    synchronized (arriving) {
      Map<String, Allotment> others = new HashMap<>(arriving);
      others.putAll(read());
      others.remove(vm);
      Map<Integer, Integer> instead = wanted.fit(HostTopology.OWN, others.values());
      var fitted = (Element) live.cloneNode(true);
      Allotment.repin(fitted, instead);
      arriving.put(vm, Allotment.of(fitted));
      return instead;
    }
  }

  private Map<String, Allotment> read() throws IOException {
    Map<String, Allotment> found = new HashMap<>();
    for (Domain domain : libvirt.active()) {
      try {
        if (!arriving.containsKey(domain.name()) && !isArriving(domain)) {
          found.put(domain.name(), Allotment.of(Xml.parse(libvirt.xml(domain, 0))));
        }
      } catch (Refused e) {
        if (libvirt.state(domain) != State.OFF) {
          throw e;
        }
      }
    }
    return found;
  }

  private boolean isArriving(Domain domain) throws IOException {
    return libvirt.state(domain).isUnfinished()
        && notes.read(domain.name()).filter(DomainNote::neverRan).isPresent();
  }
}
