package waves.agent.libvirt;

import static waves.agent.libvirt.Libvirt.on;
import static waves.agent.libvirt.Xml.children;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.w3c.dom.Element;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.storage.Disk;
import waves.site.Json;

/**
 * The records of a domain's snapshots. Their data is in its images, but libvirt keeps the records
 * on the host, and migrates none.
 *
 * @param records each parent comes before its children
 * @param current the name of the snapshot that the guest's state descends from, or empty
 */
record DomainSnapshots(List<String> records, String current) {
  static final DomainSnapshots NONE = new DomainSnapshots(List.of(), "");

  private static final int PARENTS_FIRST = 1 << 10;
  private static final int REDEFINE = 1;
  private static final int AS_CURRENT = 2;
  private static final int RECORD_ONLY = 2;
  private static final int MOST_UNPACKED_BYTES = 64 << 20;

  /** Makes the record of a snapshot that has come from another host fit this one. */
  interface Admission {
    Element admit(String record) throws IOException;
  }

  static boolean exist(Libvirt libvirt, Domain domain) throws IOException {
    return libvirt.call(Procedure.COUNT_SNAPSHOTS, on(domain).integer(0)).integer() > 0;
  }

  static DomainSnapshots read(Libvirt libvirt, Domain domain) throws IOException {
    List<String> records = new ArrayList<>();
    for (String name : names(libvirt, domain)) {
      XdrWriter which = named(name, domain).integer(Libvirt.XML_SECURE);
      records.add(libvirt.call(Procedure.SNAPSHOT_XML, which).string());
    }
    boolean hasCurrent =
        !records.isEmpty()
            && libvirt.call(Procedure.HAS_CURRENT_SNAPSHOT, on(domain).integer(0)).integer() != 0;
    return new DomainSnapshots(
        records,
        hasCurrent ? libvirt.call(Procedure.CURRENT_SNAPSHOT, on(domain).integer(0)).string() : "");
  }

  private static List<String> names(Libvirt libvirt, Domain domain) throws IOException {
    XdrReader listed =
        libvirt.call(Procedure.LIST_SNAPSHOTS, on(domain).integer(1).integer(PARENTS_FIRST));
    List<String> names = new ArrayList<>();
    for (int left = listed.integer(); left > 0; left--) {
      names.add(listed.string());
      var _ = listed.domain();
    }
    return names;
  }

  private static XdrWriter named(String name, Domain domain) {
    return new XdrWriter().string(name).domain(domain);
  }

  /** Deletes a domain's records, and changes no image. */
  static void forget(Libvirt libvirt, Domain domain) throws IOException {
    for (String name : names(libvirt, domain).reversed()) {
      libvirt.call(Procedure.DELETE_SNAPSHOT, named(name, domain).integer(RECORD_ONLY));
    }
  }

  /** It changes no image. libvirt holds it back while the domain has a job. */
  void store(Libvirt libvirt, Domain domain, Admission admission) throws IOException {
    for (String record : records) {
      Element snapshot = admission.admit(record);
      String name = Xml.text(snapshot, "name");
      if (name.contains("/")) { // It names a file.
        throw new IOException("a snapshot of " + domain.name() + " has a slash in its name");
      }
      int flags = REDEFINE | (name.equals(current) ? AS_CURRENT : 0);
      try {
        libvirt.call(
            Procedure.CREATE_SNAPSHOT, on(domain).string(Xml.print(snapshot)).integer(flags));
      } catch (Refused e) {
        throw GuestRefusedException.because(
            domain.name(), "it cannot store the snapshot %s: %s".formatted(name, e.getMessage()));
      }
    }
  }

  List<Element> parsed() throws IOException {
    List<Element> parsed = new ArrayList<>();
    for (String record : records) {
      parsed.add(Xml.parse(record));
    }
    return parsed;
  }

  /** The paths of the images and memory files that a revert would need, beside backing images. */
  List<String> writtenFiles() throws IOException {
    return parsed().stream()
        .flatMap(snapshot -> FileReference.all(snapshot).stream())
        .map(FileReference::file)
        .filter(file -> file.hasPath() && !file.readOnly())
        .map(Disk::name)
        .toList();
  }

  /**
   * Why one of them could not be reverted to on another host, if so. An internal snapshot has a
   * part in the guest's NVRAM file, of which only the present variables move.
   */
  Optional<String> obstacle(Predicate<String> isShared) throws IOException {
    return parsed().stream()
        .filter(snapshot -> disksOf(snapshot).isEmpty())
        .filter(snapshot ->
            definitionsOf(snapshot).stream()
                .map(DomainDisks::nvram)
                .anyMatch(nvram -> nvram.format().equals("qcow2") && !isShared.test(nvram.name())))
        .findFirst()
        .map(snapshot ->
            "its internal snapshot %1$s is partly in its local NVRAM file, which does not move as it is. Run `virsh snapshot-delete` on %1$s, and take an external one in its place"
                .formatted(Xml.text(snapshot, "name")));
  }

  /** The name of one of these snapshots that the others lack, or that is not the same there. */
  Optional<String> anyNotIn(DomainSnapshots others) throws IOException {
    Set<List<String>> known = new HashSet<>();
    others.parsed().forEach(snapshot -> known.add(identity(snapshot)));
    return parsed().stream()
        .filter(snapshot -> !known.contains(identity(snapshot)))
        .map(snapshot -> Xml.text(snapshot, "name"))
        .findFirst();
  }

  private static List<String> identity(Element snapshot) {
    return List.of(Xml.text(snapshot, "name"), Xml.text(snapshot, "creationTime"));
  }

  /** The definitions that a revert would give the domain. */
  static List<Element> definitionsOf(Element record) {
    return children(record, "domain|inactiveDomain");
  }

  /** The overlays that an external snapshot has made, or a revert to it. */
  static List<Element> disksOf(Element record) {
    return children(record, "disks|revertDisks").stream()
        .flatMap(disks -> children(disks, "disk").stream())
        .filter(disk -> Xml.child(disk, "source") != null)
        .toList();
  }

  /** Each record holds two whole definitions, and they all cross in the guest's pause. */
  @JsonValue
  byte[] pack() throws IOException {
    List<String> texts = new ArrayList<>(records);
    texts.add(current);
    var packed = new ByteArrayOutputStream();
    Json.MAPPER.writeValue(new DeflaterOutputStream(packed), texts);
    return packed.toByteArray();
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static DomainSnapshots unpack(byte[] packed) throws IOException {
    var unpacked = new InflaterInputStream(new ByteArrayInputStream(packed));
    List<String> texts =
        List.of(
            Json.MAPPER.readValue(
                ByteStreams.limit(unpacked, MOST_UNPACKED_BYTES), String[].class));
    return new DomainSnapshots(texts.subList(0, texts.size() - 1), texts.getLast());
  }
}
