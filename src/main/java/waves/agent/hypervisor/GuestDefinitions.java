package waves.agent.hypervisor;

import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import waves.control.proto.GuestDefinition;

/** Tells how the guests are defined, so that they can be started elsewhere if this host dies. */
public interface GuestDefinitions extends Capability {
  /** The names of the guests, whether or not they run. This asks no guest anything. */
  Set<String> defined() throws IOException;

  /** One guest's, with no passwords. Empty while it is starting, switching over or hung. */
  Optional<GuestDefinition> definitionOf(String vm) throws IOException;
}
