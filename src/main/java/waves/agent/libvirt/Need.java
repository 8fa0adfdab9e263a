package waves.agent.libvirt;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.IOException;
import java.util.Optional;
import waves.agent.storage.Volumes;

/**
 * One thing that a guest needs of its destination. A survey and an arrival judge it in the same
 * way, and guests that need the same have equal needs.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, defaultImpl = Cpu.class)
@JsonSubTypes({
  @Type(Allotment.class),
  @Type(Cpu.class),
  @Type(Reach.class),
  @Type(Resource.class),
  @Type(SameVolume.class),
  @Type(ListenAddress.class)
})
sealed interface Need permits Allotment, Cpu, Reach, Resource, SameVolume, ListenAddress {
  /** The host that is asked. */
  record Host(Libvirt libvirt, Allotments allotments, Places places, Volumes volumes) {}

  /** For people, as in "the bridge br7". */
  String words();

  /** Why that host cannot meet it, if it cannot, as in "it has no bridge br7". */
  Optional<String> objection(Host host) throws IOException;
}
