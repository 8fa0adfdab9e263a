package waves.agent.libvirt;

import static waves.agent.libvirt.Libvirt.on;

import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.w3c.dom.Element;

/**
 * Keeps anybody from starting a shut-off guest while it moves. It is one more disk in the stored
 * definition, whose file cannot exist, so libvirt fails each start with a path that states the
 * reason. The domain stays defined, with its TPM and its autostart.
 *
 * <p>Unlike a {@link Fence}, a disk can be added and removed without redefining the domain, so no
 * edit that its owner makes at that moment is lost. It also fails a start before libvirt changes
 * the owner of any shared image. A disk on the SD bus needs no controller, and so leaves none
 * behind. See journal/shut-off-guests-on-hosts.md.
 *
 * @param arriving whether this host is the attempt's destination
 */
record Bar(long attempt, boolean arriving) {
  private static final String TARGET = "sdzzz";

  private static final int STORED_DEFINITION = 2;
  private static final String START = "/proc/waves: this guest is ";

  /** As libvirt prints it. */
  private static final Pattern ANY =
      Pattern.compile(
          "\\s*<disk [^>]*>\\s*<driver [^>]*/>\\s*<source file='"
              + START
              + "[^']*'/>\\s*<target [^>]*/>\\s*</disk>");

  private static final Pattern REASON =
      Pattern.compile("'(?:/proc/|-)waves: this guest is (arriving|leaving) in attempt (\\d+)");

  /** The one in a domain's XML, or in a {@link SavedImage}'s, as libvirt prints that. */
  static Optional<Bar> in(String xml) {
    Matcher found = REASON.matcher(xml);
    return found.find()
        ? Optional.of(new Bar(Long.parseLong(found.group(2)), found.group(1).equals("arriving")))
        : Optional.empty();
  }

  static boolean is(Element disk) {
    return Xml.attribute(disk, "source", "file").startsWith(START);
  }

  /** A domain's XML as it would be with no bar. */
  static String strip(String xml) {
    return xml.contains(START) ? ANY.matcher(xml).replaceAll("") : xml;
  }

  /** It waits for a start that is under way, which it does not undo. */
  void raise(Libvirt libvirt, Domain domain) throws IOException {
    attach(libvirt, domain, reason());
  }

  /** {@code reason} begins with "this guest is". */
  static void attach(Libvirt libvirt, Domain domain, String reason) throws IOException {
    libvirt.call(
        Procedure.ATTACH_DEVICE, on(domain).string(xml(reason)).integer(STORED_DEFINITION));
  }

  /** libvirt finds the disk by its target alone. */
  static void detach(Libvirt libvirt, Domain domain) throws IOException {
    libvirt.call(Procedure.DETACH_DEVICE, on(domain).string(xml("")).integer(STORED_DEFINITION));
  }

  /** For a definition that must be barred from its first moment. */
  void addTo(Element domain) throws IOException {
    Element devices = Xml.child(domain, "devices");
    if (devices == null) {
      throw new IOException("the guest's definition has no devices");
    }
    devices.appendChild(domain.getOwnerDocument().importNode(Xml.parse(xml(reason())), true));
  }

  /** What whoever tries to start the guest is told. */
  String reason() {
    return "this guest is %s in attempt %d, and can be started once that has ended. See `waves why`"
        .formatted(arriving ? "arriving" : "leaving", attempt);
  }

  /** For an operator who finds the bar of an attempt that the log does not know. */
  String advice() {
    return "attempt %d has barred its definition. If that attempt is over, and no other host has the guest, run `virsh detach-disk VM %s --config`, and take the line with \"waves\" out of any saved image with `virsh managedsave-edit VM`"
        .formatted(attempt, TARGET);
  }

  private static String xml(String reason) {
    return """
    <disk type='file' device='disk'><driver name='qemu' type='raw'/>
    <source file='/proc/waves: %s'/><target dev='%s' bus='sd'/></disk>
    """
        .formatted(reason, TARGET);
  }
}
