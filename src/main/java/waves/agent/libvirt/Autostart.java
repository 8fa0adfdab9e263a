package waves.agent.libvirt;

import static waves.agent.libvirt.Libvirt.on;

import java.io.IOException;
import java.util.Optional;
import waves.agent.hypervisor.GuestRefusedException;

/** Whether a host starts a domain when it boots: at every boot, and at the next one. */
public record Autostart(boolean always, boolean once) {
  public static final Autostart OFF = new Autostart(false, false);

  public static Autostart of(Libvirt libvirt, Domain domain) throws IOException {
    return new Autostart(
        libvirt.call(Procedure.AUTOSTART, on(domain)).integer() != 0, startsOnce(libvirt, domain));
  }

  /** libvirt before 11.2 has no such flag. */
  private static boolean startsOnce(Libvirt libvirt, Domain domain) throws IOException {
    Optional<XdrReader> reply =
        libvirt.unless(Refused.UNKNOWN_CALL, Procedure.AUTOSTART_ONCE, on(domain));
    return reply.isPresent() && reply.get().integer() != 0;
  }

  /** For a destination, which would find only after the commit that it cannot turn this on. */
  void requireKnownTo(Libvirt libvirt, Domain domain) throws IOException {
    try {
      if (once) {
        var _ = libvirt.unless(Refused.NO_DOMAIN, Procedure.AUTOSTART_ONCE, on(domain));
      }
    } catch (Refused unknown) {
      throw GuestRefusedException.because(domain.name(), "its libvirt has no `autostart --once`");
    }
  }

  boolean starts() {
    return always || once;
  }

  /** Sets those of its flags that are on to this value, and leaves the others as they are. */
  public void turn(Libvirt libvirt, Domain domain, boolean value) throws IOException {
    if (always) {
      libvirt.call(Procedure.SET_AUTOSTART, on(domain).integer(value ? 1 : 0));
    }
    if (once) {
      libvirt.call(Procedure.SET_AUTOSTART_ONCE, on(domain).integer(value ? 1 : 0));
    }
  }
}
