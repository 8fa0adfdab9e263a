package waves.agent.hypervisor;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Moves the guests that a host keeps a definition of, and does not run. */
public interface ShutOffGuests extends Capability {
  /**
   * Carries out the attempts of such guests, with capabilities of its own. It never starts one.
   *
   * <p>Its {@link Hypervisor#guests} are the definitions. One that its owner can start is {@link
   * Guest.State#SHUT_OFF} or {@link Guest.State#SAVED}. A stop bars the definition, so that nobody
   * can start it, and a resume lifts the bar. An arriving definition is barred from the first. A
   * bar outlasts the agent and a power cut. A guest that is started or changed before the stop
   * fails its sending with an {@link OwnerActedException}.
   */
  Hypervisor mover();

  static Optional<Hypervisor> moverOf(Hypervisor host) {
    return host.capability(ShutOffGuests.class).map(ShutOffGuests::mover);
  }

  /** The host's own hypervisor, and then its mover if it has one. */
  static List<Hypervisor> withMover(Hypervisor host) {
    return Stream.concat(Stream.of(host), moverOf(host).stream()).toList();
  }
}
