package waves.agent.hypervisor;

import java.util.function.Supplier;
import waves.agent.compression.Codec;
import waves.agent.compression.ZstdCodec;

/** Replaces the compressor of a VM's stream, as a stand-in that only models its pages must. */
public interface ReplaceableCodecs extends Capability {
  Supplier<Codec> codecs(String vm);

  static Supplier<Codec> of(Hypervisor hypervisor, String vm) {
    return hypervisor
        .capability(ReplaceableCodecs.class)
        .map(own -> own.codecs(vm))
        .orElse(ZstdCodec::new);
  }
}
