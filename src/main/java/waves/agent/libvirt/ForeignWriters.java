package waves.agent.libvirt;

import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.agent.storage.OpenWriters;
import waves.agent.storage.RealPath;

/**
 * Finds a program that has one of a shut-off guest's files open for writing. Its later writes would
 * go to the file that the guest leaves behind, and no stamp can show those beforehand. One instance
 * looks at the host's processes only once.
 */
final class ForeignWriters {
  /** The daemons that carry out {@code virsh vol-upload}, and the thread that each upload has. */
  private static final String STORAGE_DAEMONS = "libvirtd|virtstoraged";

  private static final String STREAM_THREAD = "fd-stream";

  private final Libvirt libvirt;
  private @Nullable OpenWriters seen;
  private @Nullable Boolean hasUnseenStream;

  ForeignWriters(Libvirt libvirt) {
    this.libvirt = libvirt;
  }

  /**
   * Why a guest cannot leave these files or devices behind, if so. Other images are passed over.
   */
  Optional<String> obstacle(Collection<String> images) throws IOException {
    for (String image : images) {
      if (!image.startsWith("/")) {
        continue;
      }
      StatePlaces.requireAnswers(RealPath.parse(image));
      if (seen().of(RealPath.parse(image)).orElse(null) instanceof String who) {
        return Optional.of(
            "%s has %s open for writing. The guest can move once that has closed it"
                .formatted(who, image));
      } else if (hasUnseenStream() && isVolume(image)) {
        return Optional.of(
            "libvirt is uploading or downloading a volume, and without CAP_SYS_PTRACE the agent cannot tell whether that is %s. The guest can move once that is over"
                .formatted(image));
      }
    }
    return Optional.empty();
  }

  private OpenWriters seen() throws IOException {
    if (seen == null) {
      seen = OpenWriters.find();
    }
    return seen;
  }

  private boolean hasUnseenStream() throws IOException {
    if (hasUnseenStream == null) {
      int own = VolumeUpload.underWay();
      hasUnseenStream =
          seen().hiddenThreads(STORAGE_DAEMONS, STREAM_THREAD)
              > Math.max(own, VolumeUpload.underWay());
    }
    return hasUnseenStream;
  }

  private boolean isVolume(String path) throws IOException {
    return libvirt
        .unless(Refused.NO_VOLUME, Procedure.VOLUME_AT_PATH, new XdrWriter().string(path))
        .isPresent();
  }
}
