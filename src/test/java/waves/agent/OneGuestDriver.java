package waves.agent;

import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.List;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;

/** Hypervisors that each list one running guest of 1 GiB, named after the host. */
public final class OneGuestDriver implements HypervisorDriver {
  @Override
  public String scheme() {
    return "one-guest";
  }

  @Override
  public Hypervisor attach(URI uri, String host, Runnable onLost) {
    var dummy = new DummyHypervisor();
    var guests = List.of(new Guest("on-" + host, Guest.State.RUNNING, 1L << 30, 2));
    return (Hypervisor)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Hypervisor.class},
            (_, method, arguments) ->
                method.getName().equals("guests") ? guests : method.invoke(dummy, arguments));
  }
}
