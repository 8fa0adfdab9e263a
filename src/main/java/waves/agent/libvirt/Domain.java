package waves.agent.libvirt;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.UUID;

/**
 * A VM as libvirt names it.
 *
 * @param id that of its QEMU, or -1 if it is only defined
 */
public record Domain(String name, UUID uuid, int id) {
  @JsonIgnore
  public boolean isActive() {
    return id >= 0;
  }
}
