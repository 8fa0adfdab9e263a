package waves.agent.libvirt;

import java.util.regex.Pattern;
import org.w3c.dom.Element;

/**
 * Keeps anybody from starting a stored definition. It names a firmware file that cannot exist, so
 * libvirt fails each start with that path, which states the reason. The domain stays defined, with
 * its TPM and its autostart. Unlike a hook, it needs nothing installed, and it is stored and
 * removed in the same step as the definition's label.
 */
enum Fence {
  /** The guest's UEFI variables are only in the label, and its NVRAM may still be the template. */
  UNWRITTEN_NVRAM(
      "a migration has yet to write the UEFI variables of this guest. Start or restart waves-agent"
          + " on this host first");

  private static final String ENTRY = "opt/waves/fence";

  /** As libvirt prints it. */
  private static final Pattern ANY =
      Pattern.compile(
          "\\s*<sysinfo type='fwcfg'>\\s*<entry name='" + ENTRY + "'[^>]*/>\\s*</sysinfo>");

  private final String reason;

  Fence(String reason) {
    this.reason = reason;
  }

  void addTo(Element domain) {
    Element entry = domain.getOwnerDocument().createElement("entry");
    entry.setAttribute("name", ENTRY);
    entry.setAttribute("file", "/proc/waves: " + reason);
    Element section = domain.getOwnerDocument().createElement("sysinfo");
    section.setAttribute("type", "fwcfg");
    section.appendChild(entry);
    domain.appendChild(section);
  }

  /** A domain's XML as it would be with no fence. */
  static String strip(String xml) {
    return xml.contains(ENTRY) ? ANY.matcher(xml).replaceAll("") : xml;
  }
}
