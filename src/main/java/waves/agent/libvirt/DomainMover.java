package waves.agent.libvirt;

import java.io.IOException;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.LateEdits;
import waves.agent.hypervisor.MovingGuest;
import waves.site.Json;

/** Passes on the last steps of a move, which concern the definition of a running or shut-off VM. */
interface DomainMover extends Hypervisor, LateEdits, ChangeCheck {
  /** One VM's part in those steps. */
  interface Moving extends MovingGuest {
    void settle(long attempt, Ending ending) throws IOException;

    /** A shut-off guest has been barred before its stop. */
    default void keepFromBooting(long attempt) throws IOException {}

    void forwardEdit(long attempt, Courier courier) throws IOException;

    void takeEdit(long attempt, Definition edit) throws IOException;
  }

  Moving of(String vm);

  @Override
  default void settle(String vm, long attempt, Ending ending) throws IOException {
    of(vm).settle(attempt, ending);
  }

  @Override
  default void keepFromBooting(String vm, long attempt) throws IOException {
    of(vm).keepFromBooting(attempt);
  }

  @Override
  default void forwardEdit(String vm, long attempt, Courier courier) throws IOException {
    of(vm).forwardEdit(attempt, courier);
  }

  @Override
  default void takeEdit(String vm, long attempt, byte[] edit) throws IOException {
    of(vm).takeEdit(attempt, Json.MAPPER.readValue(edit, Definition.class));
  }
}
