package waves.agent.libvirt;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.w3c.dom.Element;

/**
 * What a destination changes in each definition of a guest that arrives.
 *
 * @param needs those that only the source knows
 * @param cpus see {@link Allotment#fit}
 */
record Fitting(List<Need> needs, Map<Integer, Integer> cpus) {
  void apply(Element definition) throws IOException {
    ListenAddress.fit(definition, needs);
    Allotment.repin(definition, cpus);
  }
}
