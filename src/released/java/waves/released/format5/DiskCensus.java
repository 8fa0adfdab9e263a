package waves.released.format5;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import waves.released.format5.proto.Guest;
import waves.released.format5.proto.GuestDisk;
import waves.released.format5.proto.HostSetAside;
import waves.released.format5.proto.Reconcile;
import waves.released.format5.proto.SetAside;

/** The part of a {@link Census} that is about disk images. */
final class DiskCensus {

  private DiskCensus() {}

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
                disk.toBuilder().clearPath().clearPathInFolder().clearFormat().build()));
    return List.copyOf(byName.values());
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

  /** Applies the parts that only a current record has, after the guests that it has found. */
  static void apply(Ledger ledger, Reconcile record) {
    String host = record.getHost();
    noteDisks(
        ledger, host, Iterables.filter(record.getFoundList(), found -> found.getDisksCount() > 0));
    if (record.hasSetAside()) {
      HostSetAside before = ledger.transfers().setAsideOn(host);
      List<SetAside> images = record.getSetAside().getImagesList();
      HostSetAside.Builder next = HostSetAside.newBuilder().setHost(host).addAllImages(images);
      images.stream().filter(before.getToDeleteList()::contains).forEach(next::addToDelete);
      if (ledger.isFormat4()) {
        next.addAllDeleting(Format4.numbersStillMarked(before, images));
      }
      ledger.transfers().put(next.build());
      if (images.size() < before.getImagesCount()) {
        ledger.revise();
      }
    }
  }
}
