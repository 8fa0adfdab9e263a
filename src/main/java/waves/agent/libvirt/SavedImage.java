package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static waves.agent.libvirt.Libvirt.on;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import org.w3c.dom.Element;
import waves.agent.disk.BootFiles;

/**
 * The memory that {@code virsh managedsave} has left of a domain. The image holds a definition of
 * its own, from which libvirt restores the guest whatever the stored one says. So a {@link Bar}
 * does not stop that, and the image has a fence: its definition gives QEMU an option that does not
 * exist, and whose name states the reason. QEMU so ends before it opens any file.
 */
record SavedImage(Libvirt libvirt, Domain domain, Path file) {
  private static final String QEMU = "http://libvirt.org/schemas/domain/qemu/1.0";
  private static final String FENCE = "-waves: ";

  /** As libvirt prints it. */
  private static final Pattern ANY_FENCE =
      Pattern.compile("\\s*<qemu:arg value='" + FENCE + "[^']*'/>");

  private static final Pattern EMPTY =
      Pattern.compile("\\s*<qemu:commandline>\\s*</qemu:commandline>");

  /** The header's fields are followed by the definition and a cookie, each ended by a zero. */
  private static final byte[] MAGIC = "LibvirtQemudSave".getBytes(UTF_8);

  private static final int FIELDS_BYTES = 92;
  private static final int TEXT_LENGTH_AT = 20;
  private static final int COOKIE_OFFSET_AT = 32;
  private static final int MOST_TEXT_BYTES = 4 << 20;
  private static final int STAND_IN_KIB = 16384;

  boolean exists() throws IOException {
    return libvirt.hasSavedImage(domain) || Files.exists(file);
  }

  /** Its definition, without any fence. */
  String xml() throws IOException {
    return withoutFence(definition(libvirt, domain));
  }

  static String definition(Libvirt libvirt, Domain domain) throws IOException {
    return libvirt.call(Procedure.SAVED_XML, on(domain).integer(Libvirt.XML_SECURE)).string();
  }

  private static String withoutFence(String xml) {
    String open = EMPTY.matcher(ANY_FENCE.matcher(xml).replaceAll("")).replaceAll("");
    return open.contains("<qemu:") ? open : open.replace(" xmlns:qemu='" + QEMU + "'", "");
  }

  /** An image that libvirt cannot read has none, and restores nothing either. */
  Optional<Bar> fence() throws IOException {
    try {
      return exists() ? Bar.in(definition(libvirt, domain)) : Optional.empty();
    } catch (Refused unreadable) {
      return Optional.empty();
    }
  }

  void raiseFence(Bar bar) throws IOException {
    redefine(fenced(Xml.parse(xml()), bar));
  }

  void liftFence() throws IOException {
    if (fence().isPresent()) {
      redefine(xml());
    }
  }

  private void redefine(String xml) throws IOException {
    libvirt.call(Procedure.DEFINE_SAVED_XML, on(domain).optional(xml).integer(0));
    BootFiles.syncFile(file);
  }

  private static String fenced(Element definition, Bar bar) throws IOException {
    Element options = Xml.child(definition, "\\w+:commandline");
    if (options == null) {
      options = definition.getOwnerDocument().createElementNS(QEMU, "qemu:commandline");
      definition.appendChild(options);
    }
    Element fence = definition.getOwnerDocument().createElementNS(QEMU, "qemu:arg");
    fence.setAttribute("value", FENCE + bar.reason());
    options.appendChild(fence);
    return Xml.print(definition);
  }

  /**
   * Reads the header of an arriving image, and returns one of the same length that holds this
   * host's own definition, fenced. The source's could reach into this host, as any definition can.
   */
  static byte[] replaceHeader(DataInputStream image, Element definition, Bar bar)
      throws IOException {
    var fields = ByteBuffer.allocate(FIELDS_BYTES).order(ByteOrder.nativeOrder());
    image.readFully(fields.array());
    int textBytes = fields.getInt(TEXT_LENGTH_AT);
    int cookieAt = fields.getInt(COOKIE_OFFSET_AT);
    if (!Arrays.equals(MAGIC, Arrays.copyOf(fields.array(), MAGIC.length))
        || textBytes > MOST_TEXT_BYTES
        || cookieAt < 0
        || cookieAt >= textBytes) {
      throw new ProtocolException("the guest's saved image is damaged, or of an unknown kind");
    }
    var text = new byte[textBytes];
    image.readFully(text);
    int cookieEnd = cookieAt;
    while (cookieAt > 0 && cookieEnd < textBytes && text[cookieEnd] != 0) {
      cookieEnd++;
    }
    byte[] xml = fenced(definition, bar).getBytes(UTF_8);
    if (xml.length + cookieEnd - cookieAt + 2 > textBytes) {
      throw new IOException("the guest's saved image has no room for its definition on this host");
    }
    fields.putInt(COOKIE_OFFSET_AT, cookieAt == 0 ? 0 : xml.length + 1);
    return ByteBuffer.allocate(FIELDS_BYTES + textBytes)
        .put(fields.array())
        .put(xml)
        .put((byte) 0)
        .put(text, cookieAt, cookieEnd - cookieAt)
        .array();
  }

  /**
   * Has libvirt note that the domain is saved, before the real image takes this one's place. A
   * daemon looks for images only as it starts, so an empty stand-in is saved under the domain's
   * name. It has no disk or other device, and its processor never runs.
   */
  void saveStandIn(Element definition, Bar bar) throws IOException {
    Platform platform = Platform.of(definition);
    Element standIn =
        Xml.parse(
            """
            <domain><name/><uuid>%s</uuid><memory>%d</memory><os><type>hvm</type></os>
            <devices><controller type='usb' model='none'/><memballoon model='none'/></devices>
            </domain>
            """
                .formatted(domain.uuid(), STAND_IN_KIB));
    standIn.setAttribute("type", platform.type());
    Xml.children(standIn, "name").getFirst().setTextContent(domain.name());
    Element type = Xml.children(Xml.child(standIn, "os"), "type").getFirst();
    type.setAttribute("arch", platform.arch());
    type.setAttribute("machine", platform.machine());
    Platform.keepAcpi(definition, standIn);
    var _ = libvirt.createPaused(Mark.STAND_IN.printWith(standIn, ""));
    libvirt.call(Procedure.MANAGED_SAVE, on(domain).integer(0));
    raiseFence(bar);
  }

  /** Whether a domain's process is only what {@link #saveStandIn} has started. */
  static boolean isStandIn(Libvirt libvirt, Domain domain) throws IOException {
    try {
      return domain.isActive() && Mark.STAND_IN.read(libvirt, domain).isPresent();
    } catch (Refused endedMeanwhile) {
      return false;
    }
  }
}
