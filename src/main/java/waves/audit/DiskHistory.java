package waves.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.audit.GuestHistory.Pause;
import waves.audit.evidence.Event;

/** One disk of a guest, and the images of it on which the guest has run. */
final class DiskHistory {
  final GuestHistory guest;
  final Event.Attached first;
  final List<Event.Image> images;

  private final NavigableMap<Double, Event.Image> usedSince = new TreeMap<>();

  private DiskHistory(GuestHistory guest, Event.Attached first, List<Event.Image> ofGuest) {
    this.guest = guest;
    this.first = first;
    images = ofGuest.stream().filter(image -> image.disk().equals(first.disk())).toList();
    usedSince.put(
        Double.NEGATIVE_INFINITY,
        new Event.Image(
            0,
            first.vm(),
            first.disk(),
            guest.vm().host(),
            first.store(),
            0,
            Event.ImageState.FLUSHED));
    guest.pauses.stream()
        .filter(Pause::moved)
        .forEach(move -> copyFor(move).ifPresent(copy -> usedSince.put(copy.atS(), copy)));
  }

  /** By VM, the disk that the site gives it and then the others. */
  static ListMultimap<String, DiskHistory> of(RunEvidence night, List<Event.Attached> attached) {
    ListMultimap<String, Event.Image> images = Multimaps.index(night.images, Event.Image::vm);
    ListMultimap<String, DiskHistory> disks =
        MultimapBuilder.linkedHashKeys().arrayListValues(1).build();
    Stream.concat(
            night.site.vms().stream()
                .filter(vm -> vm.disks().mayMove())
                .map(vm -> new Event.Attached(0, vm.name(), "", vm.store(), vm.disks().bytes())),
            attached.stream())
        .forEach(disk ->
            disks.put(
                disk.vm(),
                new DiskHistory(
                    night.named(List.of(disk.vm())).getFirst(), disk, images.get(disk.vm()))));
    return disks;
  }

  /** The copy that was made whole at the move's destination while the guest stood. */
  Optional<Event.Image> copyFor(Pause move) {
    return images.stream()
        .filter(
            image -> image.state() == Event.ImageState.FLUSHED && image.host().equals(move.to()))
        .filter(image -> image.atS() >= move.stopS() && image.atS() <= move.resumeS())
        .findAny();
  }

  Event.Image inUseAt(double atS) {
    return requireNonNull(usedSince.floorEntry(atS)).getValue();
  }

  /** What it takes of the space of whichever host has its guest. */
  long localBytes() {
    return first.store().isEmpty() ? first.bytes() : 0;
  }
}
