package waves.agent.libvirt;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import waves.agent.hypervisor.Compatibility.Way;
import waves.agent.storage.Disk;
import waves.agent.storage.Tokens;
import waves.agent.storage.Volume;

/**
 * A name in a definition must lead to the volume that it leads to at the source.
 *
 * @param disk as the definition has it
 */
record SameVolume(Disk disk, Volume volume) implements Need {
  static SameVolume of(Disk disk, Host host) throws IOException {
    try {
      return new SameVolume(disk, identify(disk, host));
    } catch (Refused e) {
      return new SameVolume(disk, Volume.unknown(disk, "not to be found, as " + e.getMessage()));
    }
  }

  @Override
  public String words() {
    return "the same " + disk.words();
  }

  /** The volume was identified on its own host. */
  @Override
  public Way way() {
    return Way.OUT;
  }

  @Override
  public Optional<String> objection(Host host) throws IOException {
    return objection(host, here -> Tokens.foresee(host.volumes(), volume, here));
  }

  /** For an arrival, which writes a token where it can. */
  Optional<String> objection(Host host, Tokens tokens) throws IOException {
    return objection(host, here -> tokens.objection(volume, here));
  }

  private Optional<String> objection(Host host, Function<Volume, Optional<String>> judge)
      throws IOException {
    try {
      return judge.apply(identify(disk, host));
    } catch (Refused e) {
      return Optional.of(
          "it has no %s (%s). A pool there must be started, and refreshed once it has a new volume"
              .formatted(disk.words(), e.getMessage()));
    }
  }

  private static Volume identify(Disk disk, Host host) throws IOException {
    return host.volumes().identify(DomainDisks.outOfItsPool(disk, host.libvirt()));
  }
}
