package waves.agent.libvirt;

import static waves.agent.libvirt.Libvirt.on;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.w3c.dom.Element;

/**
 * The records from which a domain's incremental backups start. Their bitmaps are in its disks, but
 * libvirt keeps the records on the host, and migrates none.
 */
public record Checkpoints(Libvirt libvirt) {
  private static final int PARENTS_FIRST = 2;
  private static final int WITHOUT_DOMAIN = 2;
  private static final int REDEFINE = 1;

  public List<String> read(Domain domain) throws IOException {
    XdrReader listed =
        libvirt.call(Procedure.LIST_CHECKPOINTS, on(domain).integer(1).integer(PARENTS_FIRST));
    List<String> all = new ArrayList<>();
    for (int left = listed.integer(); left > 0; left--) {
      XdrWriter which = new XdrWriter().string(listed.string()).domain(listed.domain());
      all.add(libvirt.call(Procedure.CHECKPOINT_XML, which.integer(WITHOUT_DOMAIN)).string());
    }
    return all;
  }

  /** The name of one of the domain's checkpoints that these lack, or that is not the same there. */
  Optional<String> anyNotIn(Domain domain, List<String> others) throws IOException {
    Set<List<String>> unknown = identities(read(domain));
    unknown.removeAll(identities(others));
    return unknown.stream().map(List::getFirst).findFirst();
  }

  private static Set<List<String>> identities(List<String> records) throws IOException {
    Set<List<String>> found = new LinkedHashSet<>();
    for (String record : records) {
      Element checkpoint = Xml.parse(record);
      found.add(List.of(Xml.text(checkpoint, "name"), Xml.text(checkpoint, "creationTime")));
    }
    return found;
  }

  /** It changes no disk. libvirt holds it back while the domain has a job. */
  public void store(Domain domain, List<String> all) throws IOException {
    for (String xml : all) {
      Element checkpoint = Xml.parse(xml);
      if (Xml.text(checkpoint, "name").contains("/")) { // It names a file.
        throw new IOException("a checkpoint of " + domain.name() + " has a slash in its name");
      }
      libvirt.call(
          Procedure.CREATE_CHECKPOINT, on(domain).string(Xml.print(checkpoint)).integer(REDEFINE));
    }
  }
}
