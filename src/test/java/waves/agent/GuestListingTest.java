package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.ShutOffGuests;

class GuestListingTest {
  private Guest.State state = Guest.State.RUNNING;
  private Guest.State afterFirstLook = Guest.State.RUNNING;
  private int looksAtDefinitions;

  @Test
  void aGuestThatIsShutOffBetweenTheTwoListsIsListedAsShutOff() throws IOException {
    afterFirstLook = Guest.State.SHUT_OFF;

    assertThat(list()).containsExactly(Map.entry("web", Guest.State.SHUT_OFF));
  }

  @Test
  void aGuestThatStartsBetweenTheTwoListsIsListedAsRunning() throws IOException {
    state = Guest.State.SHUT_OFF;

    assertThat(list()).containsExactly(Map.entry("web", Guest.State.RUNNING));
  }

  @Test
  void definitionsAreListedOnceIfNothingChanges() throws IOException {
    state = Guest.State.SHUT_OFF;
    afterFirstLook = state;

    assertThat(list()).containsExactly(Map.entry("web", Guest.State.SHUT_OFF));
    assertThat(looksAtDefinitions).isEqualTo(1);
  }

  private Map<String, Guest.State> list() throws IOException {
    Hypervisor mover = hypervisor(Map.of("guests", this::lookAtDefinitions));
    Hypervisor host =
        hypervisor(
            Map.of(
                "mover", () -> mover,
                "guests", () -> guestIf(Guest.State.RUNNING),
                "shutOff", () -> guestIf(Guest.State.SHUT_OFF).stream().map(Guest::vm).toList()));
    return GuestListing.of(host, (_, guest) -> guest.state());
  }

  private List<Guest> lookAtDefinitions() {
    List<Guest> found = guestIf(Guest.State.SHUT_OFF);
    looksAtDefinitions++;
    state = afterFirstLook;
    return found;
  }

  private List<Guest> guestIf(Guest.State wanted) {
    return state == wanted ? List.of(new Guest("web", state, 1 << 20, 1)) : List.of();
  }

  /** A hypervisor that has only these methods, and its default ones. */
  private static Hypervisor hypervisor(Map<String, Supplier<Object>> methods) {
    return (Hypervisor)
        Proxy.newProxyInstance(
            Hypervisor.class.getClassLoader(),
            new Class<?>[] {Hypervisor.class, ShutOffGuests.class, HostStorage.class},
            (proxy, method, arguments) ->
                methods.get(method.getName()) instanceof Supplier<Object> answer
                    ? answer.get()
                    : InvocationHandler.invokeDefault(proxy, method, arguments));
  }
}
