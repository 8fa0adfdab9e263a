package waves.agent.hypervisor;

import java.io.IOException;

/**
 * What two hypervisors must tell each other before a copy, in this order. The agents carry the
 * bytes, and do not read them.
 */
public interface Handshake extends Capability {
  /** At the source. It changes nothing there. */
  byte[] describe(String vm) throws IOException;

  /** The same, and it offers so many {@link SideChannels}, if this guest can use them. */
  default byte[] describe(String vm, int sideChannels) throws IOException {
    return describe(vm);
  }

  /**
   * At the destination, just before {@link Hypervisor#startReceiving}, whose copy it may make.
   *
   * @return the answer
   */
  byte[] prepare(String vm, long attempt, byte[] description) throws IOException;

  /** At the source, just before {@link Hypervisor#startSending}. */
  void accept(String vm, byte[] answer) throws IOException;
}
