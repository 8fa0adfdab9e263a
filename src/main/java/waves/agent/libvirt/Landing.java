package waves.agent.libvirt;

import java.io.IOException;
import java.util.List;
import org.w3c.dom.Element;
import waves.agent.storage.Disk;

/**
 * The stored definition of a guest that has just arrived, which its source may still replace.
 *
 * @param digest of that definition, so that an edit here is not written over
 */
record Landing(long attempt, Domain domain, String digest) {
  static Landing of(long attempt, Domain domain, Libvirt libvirt) throws IOException {
    return new Landing(attempt, domain, new DefinitionMover(libvirt).digest(domain));
  }

  /** The edit is checked and fitted like any definition that comes from another host. */
  Landing edited(
      Definition edit,
      Libvirt libvirt,
      DefinitionCheck check,
      Fitting fitting,
      Relocation relocation)
      throws IOException {
    Element xml = relocation.admit(Mark.strip(edit.xml()), check);
    if (!Xml.uuid(xml).equals(domain.uuid())) {
      throw new IOException("it is the definition of another guest");
    } else if (digest.isEmpty() || !equals(of(attempt, domain, libvirt))) {
      throw new IOException("the definition has been changed here too");
    } else if (!relocation.isEmpty()
        && !images(Xml.parse(libvirt.xml(domain, Libvirt.XML_INACTIVE))).containsAll(images(xml))) {
      throw new IOException("it names a new image, which may be one that the move has left behind");
    }
    fitting.apply(xml);
    new DefinitionMover(libvirt).takeEdit(domain, xml, edit.autostart());
    return of(attempt, domain, libvirt);
  }

  private static List<Disk> images(Element definition) {
    return FileReference.all(definition).stream()
        .map(reference -> reference.file().writable())
        .toList();
  }
}
