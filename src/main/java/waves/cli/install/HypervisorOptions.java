package waves.cli.install;

import com.google.common.base.Splitter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.qemu.HostUri;
import waves.agent.storage.LocalDisks;
import waves.agent.storage.Mounts;
import waves.site.BadInput;

/** The options of {@code waves join} that make up an agent's {@code --hypervisor}. */
final class HypervisorOptions {
  private static final List<Path> LIBVIRT_SOCKETS =
      List.of(Path.of("/run/libvirt/virtqemud-sock"), Path.of("/run/libvirt/libvirt-sock"));

  @Option(
      names = "--hypervisor",
      paramLabel = "URI",
      description = "As for `waves agent`. Default: this machine's libvirt.")
  @Nullable URI given;

  @Option(
      names = "--disks",
      paramLabel = "DIR",
      description =
          "The folder of this host's local disks, which the agent is allowed to write. Default:"
              + " /var/lib/libvirt/images, if that is local and --hypervisor is left out.")
  @Nullable Path disks;

  @Option(
      names = "--store",
      paramLabel = "NAME:DIR",
      description =
          "Where this host mounts one of the site's stores, or NAME:rbd:... for a Ceph pool. May be"
              + " repeated.")
  List<String> stores = List.of();

  /**
   * What the agent is to drive.
   *
   * @param newDiskFolder the folder of local disks, if it is set now
   */
  record Choice(URI uri, @Nullable Path newDiskFolder) {}

  /** Applies these options to the host's earlier setting, if it has joined before. */
  Choice choose(Optional<URI> earlier) {
    URI uri = Optional.ofNullable(given).or(() -> earlier).orElseGet(HypervisorOptions::libvirt);
    if (given != null && earlier.isPresent()) {
      uri = keepDisks(earlier.get(), given);
    }
    Path folder = disks == null ? null : disks.toAbsolutePath().normalize();
    if (folder == null && given == null && earlier.isEmpty() && hasLocalImages()) {
      folder = LocalDisks.DEFAULT_FOLDER;
    }
    if (folder != null && !Files.isDirectory(folder)) {
      throw new BadInput("--disks %s is not a folder. Create it first.".formatted(folder));
    } else if (folder != null) {
      uri = HostUri.withDisks(uri, "", folder.toString());
    }
    for (String store : stores) {
      List<String> parts = Splitter.on(':').limit(2).splitToList(store);
      if (parts.size() < 2 || parts.getFirst().isEmpty()) {
        throw new BadInput(
            "--store %s should be NAME:DIR, such as nfs-a:/mnt/nfs-a.".formatted(store));
      }
      uri = HostUri.withDisks(uri, parts.getFirst(), parts.getLast());
    }
    HypervisorDriver.of(uri).check(uri);
    return new Choice(uri, folder);
  }

  /** The earlier URI is the only record of {@code --disks} and {@code --store}. */
  private static URI keepDisks(URI earlier, URI given) {
    Map<String, String> named = HostUri.disksOf(given);
    URI uri = given;
    for (var place : HostUri.disksOf(earlier).entrySet()) {
      if (!named.containsKey(place.getKey()) && !named.containsValue(place.getValue())) {
        uri = HostUri.withDisks(uri, place.getKey(), place.getValue());
      }
    }
    return uri;
  }

  /** Disks on a share are not this host's own, and are not to be copied when their guest leaves. */
  private static boolean hasLocalImages() {
    return Files.isDirectory(LocalDisks.DEFAULT_FOLDER)
        && Mounts.OWN.isLocal(LocalDisks.DEFAULT_FOLDER.toString());
  }

  private static URI libvirt() {
    Path socket =
        LIBVIRT_SOCKETS.stream()
            .filter(Files::exists)
            .findFirst()
            .orElseThrow(
                () -> new BadInput("libvirt does not run here. Start it, or give --hypervisor."));
    return URI.create("libvirt:" + socket + "?folder=/run/waves-libvirt");
  }
}
