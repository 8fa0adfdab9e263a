package waves.agent.libvirt;

import static waves.agent.libvirt.Xml.child;
import static waves.agent.libvirt.Xml.children;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.w3c.dom.Element;
import waves.agent.storage.Disk;

/**
 * A place at which a definition, or the record of a snapshot, names an image or a file that could
 * go with its guest.
 *
 * @param element a {@code <disk>} or a {@code <backingStore>}, a snapshot's {@code <memory>}, or an
 *     element such as {@code <kernel>} whose text is the path
 */
record FileReference(Element element, Disk file, String format) {
  private static final String RAW = "raw";

  /** Each disk's images from the top down, as far as they are spelled out, and each other file. */
  static List<List<FileReference>> chains(Element root) {
    List<List<FileReference>> chains = new ArrayList<>();
    Stream.concat(DomainDisks.elements(root).stream(), DomainSnapshots.disksOf(root).stream())
        .map(FileReference::chainOf)
        .filter(chain -> !chain.isEmpty())
        .forEach(chains::add);
    Element os = child(root, "os");
    Stream.concat(
            children(os, "kernel|initrd|shim|dtb").stream(),
            children(child(os, "acpi"), "table").stream())
        .map(boot -> new FileReference(boot, Disk.file(boot.getTextContent().strip(), true), RAW))
        .forEach(boot -> chains.add(List.of(boot)));
    if (child(root, "memory") instanceof Element memory && memory.hasAttribute("file")) {
      chains.add(
          List.of(new FileReference(memory, Disk.file(memory.getAttribute("file"), false), RAW)));
    }
    DomainSnapshots.definitionsOf(root).forEach(definition -> chains.addAll(chains(definition)));
    return chains;
  }

  static List<FileReference> all(Element root) {
    return chains(root).stream().flatMap(List::stream).toList();
  }

  private static List<FileReference> chainOf(Element disk) {
    List<FileReference> chain = new ArrayList<>();
    for (Element layer = disk;
        layer != null && !DomainDisks.imagesOf(layer).isEmpty();
        layer = child(layer, "backingStore")) {
      Disk image = DomainDisks.imagesOf(layer).getFirst();
      String format = Xml.attribute(layer, chain.isEmpty() ? "driver" : "format", "type");
      chain.add(
          new FileReference(
              layer, chain.isEmpty() ? image : image.onlyRead(), format.isEmpty() ? RAW : format));
    }
    return chain;
  }

  boolean isImage() {
    return child(element, "source") != null;
  }

  /** Whether the definition says that no image lies beneath this one, whatever its header says. */
  boolean endsItsChain() {
    return child(element, "backingStore") != null || !isImage();
  }

  /** Makes it name no file. All else that is said of the image stays, such as its secret. */
  void clear() {
    if (child(element, "source") instanceof Element source) {
      element.setAttribute("type", "file");
      List.of("file", "dev", "pool", "volume", "mode").forEach(source::removeAttribute);
      children(source, "seclabel").forEach(source::removeChild);
    } else if (element.getTagName().equals("memory")) {
      element.removeAttribute("file");
    } else {
      element.setTextContent("");
    }
  }

  /** Makes the element of a reference that was cleared name this file. */
  static void point(Element element, String path) {
    if (child(element, "source") instanceof Element source) {
      source.setAttribute("file", path);
    } else if (element.getTagName().equals("memory")) {
      element.setAttribute("file", path);
    } else {
      element.setTextContent(path);
    }
  }
}
