package waves.agent.hypervisor;

/** The capabilities of a driver that a test knows to have them. */
public final class Capable {
  private Capable() {}

  public static Handshake handshake(Hypervisor host) {
    return host.capability(Handshake.class).orElseThrow();
  }

  public static ChangeCheck changeCheck(Hypervisor host) {
    return host.capability(ChangeCheck.class).orElseThrow();
  }

  public static LateEdits lateEdits(Hypervisor host) {
    return host.capability(LateEdits.class).orElseThrow();
  }

  public static GuestMonitoring monitoring(Hypervisor host) {
    return host.capability(GuestMonitoring.class).orElseThrow();
  }

  public static Recovery recovery(Hypervisor host) {
    return host.capability(Recovery.class).orElseThrow();
  }

  public static Autostarts autostarts(Hypervisor host) {
    return host.capability(Autostarts.class).orElseThrow();
  }
}
