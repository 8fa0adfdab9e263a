package waves.agent.libvirt;

import static java.util.Objects.requireNonNull;

import java.util.List;

/**
 * What a source tells a destination of a shut-off guest. The attempt's stream then has these files
 * in order, the saved image if there is one, and after the stop a SHA-256 of them all.
 *
 * @param guest with the saved image's definition, or else the stored one, in place of a live one
 * @param places its {@linkplain StatePlaces#of places} at the source
 * @param carried the indexes of those of which each host has its own
 * @param savedBytes 0 unless it has a saved image
 */
record ShutOffDescription(
    DomainDescription guest,
    List<String> places,
    List<Integer> carried,
    List<StatePlaces.File> files,
    long savedBytes) {
  Definition definition() {
    return requireNonNull(guest.definition());
  }

  long streamBytes() {
    return savedBytes + files.stream().mapToLong(StatePlaces.File::bytes).sum();
  }
}
