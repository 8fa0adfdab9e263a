package waves.agent.libvirt;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.IOException;
import java.util.Optional;
import waves.agent.disk.Folders;
import waves.agent.hypervisor.Compatibility;
import waves.agent.hypervisor.Compatibility.Way;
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
  @Type(ListenAddress.class),
  @Type(Firmware.class),
  @Type(SnapshotRom.class),
  @Type(LibvirtRelease.class),
  @Type(NoSuchFile.class),
  @Type(KvmFeature.class),
  @Type(NoNewerCpu.class),
  @Type(SameDiskFolder.class),
  @Type(CardOffload.class),
  @Type(NovaFindsDisks.class),
  @Type(SameNovaPool.class)
})
sealed interface Need
    permits Allotment,
        Cpu,
        Reach,
        Resource,
        SameVolume,
        ListenAddress,
        Firmware,
        SnapshotRom,
        LibvirtRelease,
        NoSuchFile,
        KvmFeature,
        NoNewerCpu,
        SameDiskFolder,
        CardOffload,
        NovaFindsDisks,
        SameNovaPool {
  /** The host that is asked. */
  record Host(
      Libvirt libvirt,
      Allotments allotments,
      AllowedPaths places,
      Volumes volumes,
      Folders diskFolders,
      Abilities abilities,
      HostOffers offers) {}

  /** For people, as in "the bridge br7". */
  String words();

  /** The first {@link Compatibility#FORMAT} in which agents can read it. */
  default int format() {
    return 0;
  }

  default Way way() {
    return Way.OUT_AND_BACK;
  }

  /** Why that host cannot meet it, if it cannot, as in "it has no bridge br7". */
  Optional<String> objection(Host host) throws IOException;
}
