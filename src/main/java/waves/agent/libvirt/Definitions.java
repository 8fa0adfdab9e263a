package waves.agent.libvirt;

import static waves.agent.libvirt.Libvirt.on;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Moves a domain's stored definition.
 *
 * <p>A source that rebooted after a commit would start its definition beside the guest that has
 * moved. So autostart is off for the whole move. A note in the definition says that it was on: that
 * outlives a reboot, and travels to the destination.
 */
record Definitions(Libvirt libvirt) {
  private static final String NAMESPACE = "urn:waves:move";
  private static final int ELEMENT = 2;
  private static final int STORED = 2;

  /** Removes a saved image and the records of snapshots, and keeps the NVRAM and TPM files. */
  private static final int UNDEFINE_FLAGS = 1 | 2 | 8 | 16 | 64;

  /** Turns autostart off, and returns the definition, or nothing for a transient domain. */
  String pack(Domain domain) throws IOException {
    if (!isStored(domain)) {
      return "";
    }
    if (libvirt.autostarts(domain)) {
      setNote(domain, "<autostart/>");
      libvirt.setAutostart(domain, false);
    }
    return libvirt.xml(domain, Libvirt.XML_SECURE | Libvirt.XML_INACTIVE | Libvirt.XML_MIGRATABLE);
  }

  void install(String xml) throws IOException {
    restoreAutostart(libvirt.define(xml));
  }

  void restoreAutostart(Domain domain) throws IOException {
    XdrWriter note = on(domain).integer(ELEMENT).optional(NAMESPACE).integer(STORED);
    if (isStored(domain)
        && libvirt.unless(Refused.NO_METADATA, Procedure.METADATA, note).isPresent()) {
      libvirt.setAutostart(domain, true);
      setNote(domain, null);
    }
  }

  void remove(Domain domain) throws IOException {
    var _ =
        libvirt.unless(Refused.NO_DOMAIN, Procedure.UNDEFINE, on(domain).integer(UNDEFINE_FLAGS));
  }

  private boolean isStored(Domain domain) throws IOException {
    return libvirt.call(Procedure.IS_PERSISTENT, on(domain)).integer() != 0;
  }

  private void setNote(Domain domain, @Nullable String xml) throws IOException {
    libvirt.call(
        Procedure.SET_METADATA,
        on(domain)
            .integer(ELEMENT)
            .optional(xml)
            .optional("waves")
            .optional(NAMESPACE)
            .integer(STORED));
  }
}
