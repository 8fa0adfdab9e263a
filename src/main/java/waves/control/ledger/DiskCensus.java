package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.control.proto.DiskFolder;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.GuestState;
import waves.control.proto.HostSetAside;
import waves.control.proto.Listing;
import waves.control.proto.Reconcile;
import waves.control.proto.SetAside;

/** The part of a {@link ListingCheck} that is about disk images. */
final class DiskCensus {
  /** A disk's data is logged again once it has changed by this share. */
  private static final double DRIFT = 0.05;

  private DiskCensus() {}

  /** An agent that is started without one of its folders does not make the images there vanish. */
  private static Set<String> folders(Listing listing) {
    return listing.getDiskFoldersList().stream().map(DiskFolder::getStore).collect(toSet());
  }

  /** Adds the guests whose disks differ from the ledger's. */
  static void compareGuests(Ledger ledger, String host, Listing listing, Reconcile.Builder record) {
    Set<String> folders = folders(listing);
    boolean current = ListingCheck.isCurrent(ledger, host, listing);
    for (Guest guest : listing.getGuestsList()) {
      if (ledger.fleet().residents(host).contains(guest.getVm())
          && !guest.getDisksUnknown()
          && !ledger.attempts().mayRevert(guest.getVm())
          && (guest.getState() == GuestState.RUNNING || (current && guest.getDisksCount() > 0))) {
        List<GuestDisk> known = ledger.fleet().get(guest.getVm()).observed().getDisksList();
        List<GuestDisk> disks = merged(known, guest, folders);
        if (disks.size() != known.size()
            || Streams.zip(known.stream(), disks.stream(), DiskCensus::isAlike)
                .anyMatch(alike -> !alike)) {
          record.addImagesBuilder().setVm(guest.getVm()).addAllDisks(disks);
        }
      }
    }
  }

  /** Adds to the record where the listing differs from the ledger. */
  static void compare(Ledger ledger, String host, Listing listing, Reconcile.Builder record) {
    compareGuests(ledger, host, listing, record);
    Set<String> folders = folders(listing);
    List<SetAside> known = ledger.transfers().setAsideOn(host).getImagesList();
    List<SetAside> images =
        Stream.concat(
                listing.getSetAsideList().stream(),
                known.stream()
                    .filter(
                        image -> !image.getIsDefinition() && !folders.contains(image.getStore())))
            .distinct()
            .sorted(Comparator.comparing(SetAside::getPath))
            .toList();
    if (!images.equals(known)) {
      record.getSetAsideBuilder().addAllImages(images);
    }
  }

  private static List<GuestDisk> merged(List<GuestDisk> known, Guest guest, Set<String> folders) {
    Map<String, GuestDisk> byName = new TreeMap<>();
    known.stream()
        .filter(disk -> !folders.contains(disk.getStore()))
        .forEach(disk -> byName.put(disk.getName(), disk));
    guest
        .getDisksList()
        .forEach(disk ->
            byName.put(
                disk.getName(),
                disk.toBuilder()
                    .clearPath()
                    .clearPathInFolder()
                    .clearImageKeys()
                    .clearFormat()
                    .build()));
    return List.copyOf(byName.values());
  }

  private static boolean isAlike(GuestDisk known, GuestDisk listed) {
    return Math.abs(listed.getDataBytes() - known.getDataBytes()) <= DRIFT * known.getDataBytes()
        && known.equals(listed.toBuilder().setDataBytes(known.getDataBytes()).build());
  }

  static void noteDisks(Ledger ledger, String host, Iterable<Guest> guests) {
    Fleet fleet = ledger.fleet();
    for (Guest guest : guests) {
      if (fleet.residents(host).contains(guest.getVm())) {
        fleet.observe(
            guest.getVm(), row -> row.clearDisks().addAllDisks(merged(List.of(), guest, Set.of())));
        ledger.revise();
      }
    }
  }

  private static SetAside identity(SetAside image) {
    return image.toBuilder().clearHeldBecause().build();
  }

  /** Applies the parts that only a current record has, after the guests that it has found. */
  static void apply(Ledger ledger, Reconcile record) {
    String host = record.getHost();
    noteDisks(
        ledger, host, Iterables.filter(record.getFoundList(), found -> found.getDisksCount() > 0));
    if (record.hasSetAside()) {
      HostSetAside before = ledger.transfers().setAsideOn(host);
      List<SetAside> images = record.getSetAside().getImagesList();
      HostSetAside.Builder next = HostSetAside.newBuilder().setHost(host).addAllImages(images);
      Set<SetAside> ordered =
          before.getToDeleteList().stream().map(DiskCensus::identity).collect(toSet());
      images.stream().filter(image -> ordered.contains(identity(image))).forEach(next::addToDelete);
      ledger.transfers().put(next.build());
      if (images.size() < before.getImagesCount()) {
        ledger.revise();
      }
    }
  }
}
