package waves.agent.kinds;

import static waves.agent.kinds.Copying.BYTES_IDLE;
import static waves.agent.kinds.Copying.BYTES_LIVE;
import static waves.agent.kinds.Copying.FLAT_IDLE;
import static waves.agent.kinds.Copying.FLAT_LIVE;
import static waves.agent.kinds.Copying.MIGRATION;
import static waves.agent.kinds.Copying.VOLUME_IDLE;
import static waves.agent.kinds.Trait.Aspect.DEVICE;
import static waves.agent.kinds.Trait.Aspect.ELEMENT;
import static waves.agent.kinds.Trait.Aspect.FORMAT;
import static waves.agent.kinds.Trait.Aspect.MEMORY;
import static waves.agent.kinds.Trait.Aspect.PROTOCOL;
import static waves.agent.kinds.Trait.Aspect.ROLE;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import waves.agent.kinds.Trait.Aspect;

/**
 * The one table of what is proved to survive each way of {@link Copying}. A disk is copied in a way
 * only if the table lists that way for every one of its traits, so a trait that nobody has thought
 * of keeps its guest where it is. Add a row only with a test that moves a disk of that kind.
 *
 * <p>See {@code journal/proved-kinds.md}.
 */
public final class ProvedKinds {
  private static final Set<Copying> ALL =
      Set.of(FLAT_LIVE, FLAT_IDLE, VOLUME_IDLE, BYTES_LIVE, BYTES_IDLE);
  private static final Set<Copying> LIVE = Set.of(FLAT_LIVE, BYTES_LIVE);
  private static final Set<Copying> BYTES = Set.of(BYTES_LIVE, BYTES_IDLE);
  private static final Set<Copying> FLAT_LIVE_OR_BYTES = Set.of(FLAT_LIVE, BYTES_LIVE, BYTES_IDLE);
  private static final Set<Copying> ALL_BUT_VOLUMES =
      Set.of(FLAT_LIVE, FLAT_IDLE, BYTES_LIVE, BYTES_IDLE);

  /** A row that proves nothing only gives its refusal better words. */
  private static final Set<Copying> NONE = Set.of();

  private static final String ENCRYPTED = "it is encrypted, and its copy would not be";
  private static final String SHARED = "other guests may write it too";
  private static final String PASSED_THROUGH =
      "it is a LUN that is passed through, so QEMU cannot record the guest's writes to it. Give it"
          + " to the guest with device='disk'";

  /** {@code otherwise} says why any other way is refused. If it is empty, the aspect does. */
  private record Row(Set<Copying> proved, String otherwise) {}

  private static final Map<Trait, Row> ROWS = new HashMap<>();

  static {
    // These write through QEMU's block layer, and so past no bitmap.
    rows(DEVICE, "virtio-blk-device scsi-hd ide-hd nvme nvme-ns floppy", LIVE, "");
    rows(DEVICE, "scsi-block scsi-generic", NONE, PASSED_THROUGH);
    rows(ROLE, "disk", ALL, "");
    rows(ROLE, "floppy", FLAT_LIVE_OR_BYTES, "");
    rows(ROLE, "lun", NONE, PASSED_THROUGH);

    rows(PROTOCOL, "file", LIVE, "");
    rows(PROTOCOL, "host_device rbd iscsi", Set.of(FLAT_LIVE), "");
    rows(FORMAT, "raw", ALL, "");
    rows(FORMAT, "qcow2", ALL_BUT_VOLUMES, "it is no raw image");
    rows(FORMAT, "luks", BYTES, ENCRYPTED);

    row(Trait.ENCRYPTED, BYTES, ENCRYPTED);
    row(
        Trait.SNAPSHOTS,
        BYTES,
        "its internal snapshots would be left behind; it can move once they are deleted");
    row(
        Trait.BITMAPS,
        BYTES,
        "its stored bitmaps, as of checkpoints, would be left behind; it can move once they are"
            + " deleted");
    row(
        Trait.DATA_FILE,
        Set.of(FLAT_LIVE),
        "it keeps its data in a second file. Join the two with `qemu-img convert`");
    // As it is, so that its owner can still repair it.
    row(Trait.DAMAGED, Set.of(BYTES_IDLE), "");

    row(Trait.BACKING, ALL_BUT_VOLUMES, "it has a backing image");
    row(
        Trait.BACKING_OPTIONS,
        Set.of(FLAT_LIVE),
        "a header in its chain names a backing image with options, such as a range, which its copy"
            + " would lose. Merge the two with `virsh blockpull` or `qemu-img rebase -b ''`");
    row(Trait.NESTED, NONE, "its image lies within another");
    row(Trait.MANAGED_OVERLAY, BYTES, "");
    row(Trait.SHARED, NONE, SHARED);
    row(Trait.BACKUP, NONE, "it is being backed up; it can move once that has ended");
    row(
        Trait.FRAGILE_THREADS,
        NONE,
        "it may have an I/O thread, with which a copy can crash QEMU before 8.2.3");

    // These describe the device, and arrive as they are.
    rows(
        ELEMENT,
        "driver target address alias boot acpi serial wwn vendor product geometry blockio iotune"
            + " throttlefilters mirror readonly",
        ALL,
        "");
    // These say where the image is, and how it is reached. Its copy is given its own.
    rows(
        ELEMENT,
        "source auth format source/host source/auth source/config source/snapshot source/seclabel"
            + " source/@file source/@dev source/@pool source/@volume source/@mode source/@protocol"
            + " source/@name source/@index source/@startupPolicy",
        ALL,
        "");
    // QEMU applies these as it reads. A file that is copied byte for byte keeps them.
    rows(ELEMENT, "source/slices source/dataStore", FLAT_LIVE_OR_BYTES, "it is no whole image");
    // These tune the reading of a backing image from a server, which a flattened copy has done.
    rows(
        ELEMENT,
        "source/ssl source/cookies source/readahead source/timeout source/reconnect source/identity"
            + " source/knownHosts source/@query source/@tls source/@tlsHostname",
        Set.of(FLAT_LIVE),
        "");
    rows(ELEMENT, "encryption source/encryption", BYTES, ENCRYPTED);
    rows(ELEMENT, "transient", Set.of(BYTES_IDLE), "");
    rows(ELEMENT, "shareable", NONE, SHARED);

    rows(
        MEMORY,
        "memory-backend-ram memory-backend-memfd memory-backend-shm memory-backend-file",
        Set.of(MIGRATION),
        "");
  }

  private ProvedKinds() {}

  private static void rows(Aspect aspect, String values, Set<Copying> proved, String otherwise) {
    for (String value : values.split(" ", -1)) {
      row(aspect.is(value), proved, otherwise);
    }
  }

  private static void row(Trait trait, Set<Copying> proved, String otherwise) {
    ROWS.put(trait, new Row(proved, otherwise));
  }

  public static boolean allow(Collection<Trait> traits, Copying way) {
    return obstacle(traits, way).isEmpty();
  }

  /**
   * Why something with these traits is not copied in this way, or empty if it is. Of several
   * reasons it gives the one that rules the most ways out.
   */
  public static String obstacle(Collection<Trait> traits, Copying way) {
    return traits.stream()
        .filter(trait -> !rowOf(trait).proved.contains(way))
        .min(Comparator.comparing(trait -> rowOf(trait).proved.size()))
        .map(ProvedKinds::words)
        .orElse("");
  }

  /** The values of an aspect that some way is proved for. */
  public static Set<String> proved(Aspect aspect) {
    return Set.copyOf(
        ROWS.keySet().stream()
            .filter(trait -> trait.aspect() == aspect && !rowOf(trait).proved.isEmpty())
            .map(Trait::value)
            .toList());
  }

  private static Row rowOf(Trait trait) {
    return ROWS.getOrDefault(trait, new Row(NONE, ""));
  }

  private static String words(Trait trait) {
    String otherwise = rowOf(trait).otherwise;
    return otherwise.isEmpty() ? trait.aspect().unknown.formatted(trait.value()) : otherwise;
  }
}
