package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.w3c.dom.Element;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.RealPath;

/**
 * Keeps an arriving guest from another domain's NVRAM, TPM state and memory files. QEMU's stream
 * overwrites whichever the guest's definition names.
 *
 * <p>A file's name proves nothing, since a renamed domain keeps its NVRAM. Nor does its presence,
 * since a guest's own may have stayed on a host that it has left.
 */
final class StateFiles {
  private final Notes notes;
  private final StatePlaces places;

  /** By VM, since libvirt holds back the definition of a guest that arrives. */
  private final Map<String, Set<Path>> arriving = new ConcurrentHashMap<>();

  interface Step {
    void run() throws IOException;
  }

  StateFiles(Notes notes, StatePlaces places) {
    this.places = places;
    this.notes = notes;
  }

  /** Throws if another domain here names one of the files in these definitions. */
  void reserve(String vm, List<Element> definitions, Libvirt libvirt) throws IOException {
    Set<Path> wanted = namedBy(definitions);
    if (wanted.isEmpty()) {
      return;
    }
    synchronized (this) {
      for (Map.Entry<String, Set<Path>> other : ofOthers(vm, libvirt).entrySet()) {
        for (Path file : other.getValue()) {
          if (wanted.contains(file)) {
            throw GuestRefusedException.because(
                vm,
                "its domain %s uses %s too, which the move would overwrite: give one of them a copy of that file"
                    .formatted(other.getKey(), file));
          }
        }
      }
      arriving.put(vm, wanted);
    }
  }

  /** Runs the step unless another domain names the file. None arrives meanwhile. */
  synchronized void unlessNamed(String file, String vm, Libvirt libvirt, Step step)
      throws IOException {
    if (ofOthers(vm, libvirt).values().stream()
        .noneMatch(files -> files.contains(RealPath.followed(file)))) {
      step.run();
    }
  }

  void release(String vm) {
    arriving.remove(vm);
  }

  private Map<String, Set<Path>> ofOthers(String vm, Libvirt libvirt) throws IOException {
    Map<String, Set<Path>> others = new HashMap<>(arriving);
    others.remove(vm);
    definitionsOfOthers(vm, libvirt, true)
        .forEach((name, definitions) -> others.putIfAbsent(name, namedBy(definitions)));
    return others;
  }

  /**
   * By name, the live and the stored definition of each other domain that can be read now.
   *
   * @param patient whether to wait for a domain that starts, or that another program brings here
   */
  Map<String, List<Element>> definitionsOfOthers(String vm, Libvirt libvirt, boolean patient)
      throws IOException {
    Map<String, List<Element>> others = new HashMap<>();
    for (Domain domain : libvirt.all()) {
      try {
        if (!domain.name().equals(vm)
            && !arriving.containsKey(domain.name())
            && canBeRead(domain, libvirt)
            && (patient || !libvirt.state(domain).isUnfinished())) {
          others.put(
              domain.name(),
              List.of(
                  Xml.parse(libvirt.xml(domain, 0)),
                  Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE))));
        }
      } catch (Refused e) {
        if (e.code != Refused.NO_DOMAIN) {
          throw e;
        }
      }
    }
    return others;
  }

  /** A hung QEMU still locks its files, so no other can take them. */
  private boolean canBeRead(Domain domain, Libvirt libvirt) throws IOException {
    return notes.read(domain.name()).filter(DomainNote::neverRan).isEmpty()
        && !(domain.isActive()
            && libvirt.unansweredFor(domain).compareTo(LibvirtGuest.HUNG_AFTER) > 0);
  }

  /**
   * Whether the guest's next boot reads some state that each host has its own copy of. Storage that
   * hangs may be such.
   */
  static boolean anyIsLocal(Element domain, AllowedPaths places) throws IOException {
    List<String> names = new ArrayList<>(names(List.of(domain)));
    names.addAll(SharedFiles.tpmStates(domain));
    return !names.stream()
        .allMatch(name -> StorageProbe.answers(RealPath.parse(name)) && places.isShared(name));
  }

  private Set<Path> namedBy(List<Element> definitions) {
    List<String> names = new ArrayList<>(names(definitions));
    for (Element domain : definitions) {
      places.unnamedNvram(domain).map(LibvirtFiles::text).ifPresent(names::add);
    }
    return names.stream().map(RealPath::followed).collect(Collectors.toSet());
  }

  /** The paths of the NVRAM, TPM state and memory files that these definitions name. */
  static List<String> names(List<Element> definitions) {
    List<String> names = new ArrayList<>();
    for (Element domain : definitions) {
      for (Element store : children(child(domain, "os"), "nvram|varstore|loader")) {
        if (!store.getTagName().equals("loader") || isWritableFlash(store)) {
          names.add(store.getTextContent().strip());
          names.add(store.getAttribute("path"));
          names.add(Xml.attribute(store, "source", "file"));
          names.add(Xml.attribute(store, "source", "dev"));
        }
      }
      Element devices = child(domain, "devices");
      children(devices, "tpm")
          .forEach(tpm -> names.add(Xml.attribute(child(tpm, "backend"), "source", "path")));
      children(devices, "memory")
          .forEach(memory -> names.add(Xml.text(child(memory, "source"), "path")));
    }
    return names.stream().filter(name -> name.startsWith("/")).toList();
  }

  private static boolean isWritableFlash(Element loader) {
    return loader.getAttribute("type").equals("pflash")
        && !loader.getAttribute("readonly").equals("yes");
  }
}
