package waves.agent.libvirt;

import java.io.IOException;
import java.util.Optional;
import waves.agent.storage.Disk;
import waves.agent.storage.Volume;

/**
 * A name in a definition must lead to the volume that it leads to at the source.
 *
 * @param disk as the definition has it
 */
record SameVolume(Disk disk, Volume volume) implements Need {
  static SameVolume of(Disk disk, Host host) throws IOException {
    try {
      return new SameVolume(
          disk, host.volumes().identify(DomainDisks.outOfItsPool(disk, host.libvirt())));
    } catch (Refused e) {
      return new SameVolume(disk, Volume.unknown(disk, "not to be found, as " + e.getMessage()));
    }
  }

  @Override
  public String words() {
    return "the same " + disk.words();
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    return host.volumes().objection(volume, of(disk, host).volume);
  }
}
