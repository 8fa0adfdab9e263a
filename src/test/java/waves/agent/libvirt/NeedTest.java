package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.Compatibility;
import waves.site.Json;

class NeedTest {
  /** The kinds that agents of format 2 were released with. They take any other for a CPU. */
  private static final Set<Class<?>> OF_FORMAT_2 =
      Set.of(
          Allotment.class,
          Cpu.class,
          Reach.class,
          Resource.class,
          SameVolume.class,
          ListenAddress.class,
          Firmware.class,
          KvmFeature.class,
          NoNewerCpu.class,
          SameDiskFolder.class,
          SameNovaPool.class);

  @Test
  void aKindThatOlderAgentsLackIsKeptFromThem() throws IOException {
    for (Class<?> kind : Need.class.getPermittedSubclasses()) {
      if (!OF_FORMAT_2.contains(kind)) {
        assertThat(blank(kind).format())
            .as(kind.getSimpleName())
            .isBetween(3, Compatibility.FORMAT);
      }
    }
  }

  private static Need blank(Class<?> kind) throws IOException {
    var fields = Json.MAPPER.createObjectNode().put("@type", kind.getSimpleName());
    return Json.MAPPER.treeToValue(fields, Need.class);
  }
}
