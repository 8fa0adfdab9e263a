package waves.agent.libvirt;

import java.io.IOException;
import org.w3c.dom.Element;

/**
 * The kind of virtual machine that a guest is, by which libvirt says what a host can give it.
 *
 * @param type such as {@code kvm}
 */
record Platform(String type, String arch, String machine) {
  static Platform of(Element domain) throws IOException {
    Element os = Xml.child(Xml.child(domain, "os"), "type");
    if (os == null) {
      throw new IOException("libvirt names no machine for " + Xml.text(domain, "name"));
    }
    return new Platform(
        domain.getAttribute("type"), os.getAttribute("arch"), os.getAttribute("machine"));
  }

  /**
   * Gives an empty guest the ACPI of the guest that it stands in for. Without it libvirt 9.0 passes
   * {@code -no-acpi}, which QEMU 10 refuses. Only x86 has ACPI without UEFI.
   */
  static void keepAcpi(Element guest, Element empty) throws IOException {
    if (Xml.child(Xml.child(guest, "features"), "acpi") != null
        && of(guest).arch.matches("x86_64|i686")) {
      empty.appendChild(
          empty.getOwnerDocument().importNode(Xml.parse("<features><acpi/></features>"), true));
    }
  }

  /** The first arguments of libvirt's calls about a platform, for the host's default emulator. */
  XdrWriter arguments() {
    return new XdrWriter().optional(null).optional(arch).optional(machine).optional(type);
  }
}
