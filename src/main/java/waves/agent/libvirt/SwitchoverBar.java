package waves.agent.libvirt;

import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps an owner from destroying a guest that is stopped for its switchover, and booting it again
 * at its source, while the log may give it to its destination. It is the disk of a {@link Bar},
 * with other words, in the stored definition. It does nothing to the stopped QEMU.
 *
 * <p>A {@linkplain LaunchBlocks block} would outlast a new definition too, but a daemon that
 * restarted would then kill that QEMU, which may be the guest's only copy.
 */
record SwitchoverBar(Libvirt libvirt) {
  private static final String WORDS = "this guest is switching over to another host";

  /**
   * A copy of the definition that somebody made meanwhile has the bar too, and no agent lifts it.
   */
  private static final String ADVICE =
      ". If `waves why` says that this has ended, run `virsh detach-disk VM sdzzz --config`";

  /** A transient guest has no definition to boot from, and Nova starts no server that migrates. */
  void raise(Domain domain) throws IOException {
    if (libvirt.isStored(domain)
        && storedXml(domain) instanceof String xml
        && !xml.contains(WORDS)
        && !Offer.isNeededFor(Xml.parse(xml))) {
      Bar.attach(libvirt, domain, WORDS + ADVICE);
    }
  }

  /** It does nothing unless the VM is defined here, and has this bar. */
  void lift(String vm) throws IOException {
    if (libvirt.find(vm).orElse(null) instanceof Domain domain && stands(domain)) {
      Bar.detach(libvirt, domain);
    }
  }

  /**
   * Only a definition that has been sent is read, since libvirt holds back one that is arriving.
   */
  Set<String> vms() throws IOException {
    Set<String> vms = new TreeSet<>();
    for (Domain domain : libvirt.stored()) {
      if (new DefinitionMover(libvirt)
              .label(domain)
              .filter(label -> label.origin() == DefinitionMover.Origin.SENT)
              .isPresent()
          && stands(domain)) {
        vms.add(domain.name());
      }
    }
    return vms;
  }

  private boolean stands(Domain domain) throws IOException {
    return libvirt.isStored(domain) && storedXml(domain).contains(WORDS);
  }

  private String storedXml(Domain domain) throws IOException {
    return libvirt.xml(domain, Libvirt.XML_INACTIVE);
  }
}
