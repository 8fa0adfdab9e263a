package waves.agent.libvirt;

import static waves.agent.libvirt.Libvirt.on;

import java.io.IOException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/** The elements that the driver keeps in a domain's metadata during a move. */
enum Mark {
  /** In the live domain, so it ends with that QEMU. It names the attempt that the copy is of. */
  COPY("urn:waves:copy", 1),
  /** In the stored definition, so it outlives a reboot. See {@link DefinitionMover}. */
  MOVE("urn:waves:move", 2),
  /** In a source's stored definition. See {@link NvramFiles#expectDeparture}. */
  NVRAM("urn:waves:nvram", 2),
  /** In the stored definition of a guest that moves while shut off. See {@link ShutOffLabel}. */
  SHUT_OFF("urn:waves:shutoff", 2),
  /** In the live domain that {@link SavedImage#saveStandIn} starts. */
  STAND_IN("urn:waves:standin", 1);

  private static final int ELEMENT = 2;
  private static final String PREFIX = "waves";

  /** As libvirt prints them. */
  private static final Pattern ANY =
      Pattern.compile("\\s*<waves:(\\w+) xmlns:waves=\"urn:waves:\\w+\"(/>|>[^<]*</waves:\\1>)");

  private static final Pattern EMPTY = Pattern.compile("\\s*<metadata(/>|>\\s*</metadata>)");

  /** A mark is read several times in a pause, where an XML parser takes milliseconds to start. */
  private static final Pattern TAG = Pattern.compile("\\s*<[^>]*>\\s*");

  private final String namespace;
  private final int scope;

  Mark(String namespace, int scope) {
    this.namespace = namespace;
    this.scope = scope;
  }

  /** A domain's XML as it would be with no mark, no {@link Fence} and no {@link Bar}. */
  static String strip(String xml) {
    return EMPTY.matcher(ANY.matcher(Bar.strip(Fence.strip(xml))).replaceAll("")).replaceAll("");
  }

  /** Its text, if the domain has it. */
  Optional<String> read(Libvirt libvirt, Domain domain) throws IOException {
    XdrWriter which = on(domain).integer(ELEMENT).optional(namespace).integer(scope);
    Optional<XdrReader> reply = libvirt.unless(Refused.NO_METADATA, Procedure.METADATA, which);
    return reply.isEmpty()
        ? Optional.empty()
        : Optional.of(TAG.matcher(reply.get().string()).replaceAll(""));
  }

  /** Null removes it. libvirt holds this back while the domain has a job. */
  void write(Libvirt libvirt, Domain domain, @Nullable String text) throws IOException {
    libvirt.call(
        Procedure.SET_METADATA,
        on(domain)
            .integer(ELEMENT)
            .optional(text == null ? null : "<mark>" + text + "</mark>")
            .optional(PREFIX)
            .optional(namespace)
            .integer(scope));
  }

  /** For a domain that must bear the mark from its first moment. */
  String printWith(Element domain, String text) throws IOException {
    Element metadata = Xml.child(domain, "metadata");
    if (metadata == null) {
      metadata = domain.getOwnerDocument().createElement("metadata");
      domain.appendChild(metadata);
    }
    Element mark = domain.getOwnerDocument().createElementNS(namespace, PREFIX + ":mark");
    mark.setTextContent(text);
    metadata.insertBefore(mark, metadata.getFirstChild());
    return Xml.print(domain);
  }
}
