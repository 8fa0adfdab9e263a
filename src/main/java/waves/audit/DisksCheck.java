package waves.audit;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Consumer;
import waves.audit.GuestHistory.Pause;
import waves.audit.evidence.Event;

/**
 * Judges the images of guests' disks. A guest leaves its local disk only for a copy that was whole
 * and flushed after it stopped. No image that a guest has run on is deleted without a command, nor
 * the one that it runs on. No copy overdraws a host's space, and none on a drained store is used.
 */
final class DisksCheck {
  private final RunEvidence night;
  private final ListMultimap<String, Event.Image> byVm;

  DisksCheck(RunEvidence night) {
    this.night = night;
    byVm = Multimaps.index(night.images, Event.Image::vm);
  }

  /** Adds the writes that were lost. */
  Findings keepsWrites(Findings findings) {
    night.disks.values().forEach(disk -> check(disk, findings));
    return findings;
  }

  private void check(DiskHistory disk, Findings findings) {
    GuestHistory guest = disk.guest;
    String vm = guest.vm().name();
    Set<Long> used = new HashSet<>(Set.of(0L));
    String diskHost = guest.vm().host();
    for (Pause move : guest.pauses.stream().filter(Pause::moved).toList()) {
      Optional<Event.Image> copy = disk.copyFor(move);
      if (copy.isPresent()) {
        used.add(copy.get().transfer());
        diskHost = move.to();
        if (isDrained(copy.get().store(), move)) {
          findings.breach(
              "at %.3f s the disk of %s moved to %s, which a drain had taken down",
              night.since(move.resumeS()), vm, copy.get().store());
        }
      } else if (disk.localBytes() > 0 && move.from().equals(diskHost)) {
        findings.lack(
            "at %.3f s %s ran on %s without a whole copy of its disk",
            night.since(move.resumeS()), vm, move.to());
      }
    }
    for (Event.Image image : disk.images) {
      boolean deleted = image.state() == Event.ImageState.DELETED;
      boolean inUse = disk.inUseAt(image.atS()).transfer() == image.transfer();
      if (inUse
          && (deleted || image.state() == Event.ImageState.SET_ASIDE)
          && !guest.wasDead(night.startS, image.atS())) {
        findings.breach(
            "at %.3f s %s took away the disk that %s runs on",
            night.since(image.atS()), image.host(), vm);
      } else if (deleted && used.contains(image.transfer()) && !wasAskedToDelete(image)) {
        findings.lack(
            "at %.3f s %s deleted a disk of %s unasked",
            night.since(image.atS()), image.host(), vm);
      }
    }
  }

  private boolean isDrained(String name, Pause move) {
    return night.site.stores().stream()
        .filter(store -> store.name().equals(name))
        .anyMatch(store ->
            night.drains.stream()
                .anyMatch(drain ->
                    drain.surelyTakesDown(store, night.site, move.stopS(), move.resumeS())));
  }

  private boolean wasAskedToDelete(Event.Image image) {
    return night.requests.stream()
        .anyMatch(request ->
            request.action() == Event.Action.DELETE_DISKS
                && request.outcome() != Event.Outcome.REFUSED
                && request.sentS() <= image.atS()
                && (request.names().isEmpty() || request.names().contains(image.vm())));
  }

  /** Adds the copies that were made on a host without space for them. */
  Findings keepsSpace(Findings findings) {
    var _ =
        usedBytes(image ->
            findings.lack(
                "at %.3f s %s got a copy of the disk of %s, and had no space for it",
                night.since(image.atS()), image.host(), image.vm()));
    return findings;
  }

  /** By host, the local space that images take at the end. */
  Map<String, Long> usedBytes(Consumer<Event.Image> overdrawn) {
    Map<List<String>, Long> bytesByDisk = new HashMap<>();
    Map<String, Long> usedBytes = new HashMap<>();
    for (DiskHistory disk : night.disks.values()) {
      bytesByDisk.put(List.of(disk.first.vm(), disk.first.disk()), disk.first.bytes());
      usedBytes.merge(disk.guest.vm().host(), disk.localBytes(), Long::sum);
    }
    SetMultimap<Long, String> made = HashMultimap.create();
    for (Event.Image image : night.images) {
      long bytes =
          image.store().isEmpty()
              ? bytesByDisk.getOrDefault(List.of(image.vm(), image.disk()), 0L)
              : 0;
      if (image.state() == Event.ImageState.DELETED) {
        usedBytes.merge(image.host(), -bytes, Long::sum);
      } else if (image.transfer() != 0
          && made.put(image.transfer(), image.disk())
          && bytes > 0
          && usedBytes.merge(image.host(), bytes, Long::sum)
              > night.host(image.host()).disks().spaceBytes()) {
        overdrawn.accept(image);
      }
    }
    return usedBytes;
  }

  private OptionalDouble preparedFromS() {
    return night.requests.stream()
        .filter(request ->
            request.action() == Event.Action.PREPARE
                && request.outcome() == Event.Outcome.ACKNOWLEDGED
                && request.atS() < night.startS)
        .mapToDouble(Event::atS)
        .findFirst();
  }

  /**
   * Until the last disk was seeded and indexed, or else until the night began. 0 with no
   * preparation.
   */
  double prepareS() {
    double fromS = preparedFromS().orElse(night.startS);
    double untilS = fromS;
    for (List<Event.Image> images : Multimaps.asMap(byVm).values()) {
      untilS =
          Math.max(
              untilS,
              images.stream()
                  .filter(image -> image.state() == Event.ImageState.SEEDED)
                  .mapToDouble(Event::atS)
                  .findFirst()
                  .orElse(night.startS));
    }
    Map<String, Double> indexedS = new HashMap<>();
    night.indexes.forEach(index -> indexedS.putIfAbsent(index.vm(), index.atS()));
    for (Event.DiskRead read : night.diskReads) {
      untilS =
          read.referred()
              ? untilS
              : Math.max(untilS, indexedS.getOrDefault(read.vm(), night.startS));
    }
    return Math.min(untilS, night.startS) - fromS;
  }

  /** All that the links carried from the start of the preparation until the night. */
  double prepareBytes() {
    double fromS = preparedFromS().orElse(night.startS);
    return night.links.stream()
        .mapToDouble(link ->
            link.forth().bytes(fromS, night.startS) + link.back().bytes(fromS, night.startS))
        .sum();
  }

  /** The bytes of disks on the links in the night. A stream is taken to have sent evenly. */
  double nightBytes() {
    return night.diskStreams.stream()
        .filter(sent ->
            sent.atS() > night.startS && !night.hall(sent.from()).equals(night.hall(sent.to())))
        .mapToDouble(sent ->
            sent.wireBytes()
                * (sent.openedS() >= night.startS
                    ? 1
                    : night.since(sent.atS()) / (sent.atS() - sent.openedS())))
        .sum();
  }
}
