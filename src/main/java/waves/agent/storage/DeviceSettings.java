package waves.agent.storage;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The block devices that belong to one store, as the agent's {@code --hypervisor} gives them.
 *
 * @param prefix how the paths begin by which guests name them, such as {@code /dev/vg0/}. For the
 *     LUNs that QEMU opens itself, it is {@code iscsi:HOST:PORT/} and perhaps a target
 * @param program creates and releases them, or null if disks may only leave them
 */
public record DeviceSettings(String prefix, @Nullable Path program) {
  public static final String ISCSI = "iscsi:";
}
