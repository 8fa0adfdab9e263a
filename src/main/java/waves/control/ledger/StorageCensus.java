package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import waves.control.ledger.rows.VmState;
import waves.control.proto.DiskFolder;
import waves.control.proto.Forward;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.ObservedVm;
import waves.control.proto.OpenFile;
import waves.control.proto.OpenFile.Trace;
import waves.control.proto.Reconcile;
import waves.control.proto.StorageUse;
import waves.site.Store;

/**
 * The part of a {@link ListingCheck} that is about what guests have open. It is logged so that a
 * guest counts on its storage while its host is silent, under any leader.
 */
public final class StorageCensus {
  /** So many of a host's forwards are logged. */
  private static final int MOST_FORWARDS = 4000;

  /** So many of a host's own addresses are logged. */
  private static final int MOST_ADDRESSES = 64;

  private StorageCensus() {}

  /**
   * The files that the guest has open, and in place of those of which its agent cannot tell, one
   * that says so. A copy that is arriving has its source's, and a VM that cannot be asked has those
   * of the log.
   */
  public static List<OpenFile> files(Ledger ledger, Guest guest, Listing listing) {
    List<OpenFile> files = new ArrayList<>(guest.getStorage().getFilesList());
    if (!files.isEmpty()
        || !isWhole(guest)
        || (guest.getState() != GuestState.RUNNING
            && ledger.fleet().find(guest.getVm()) instanceof VmState vm
            && vm.observed().hasStorage())) {
      return files;
    }
    guest.getDisksList().forEach(disk -> files.add(file(disk.getStore(), Trace.LOCAL)));
    if (guest.getDiskServersUnknown()) {
      files.add(file("", Trace.FAILED));
    } else if (guest.getDiskServersList().contains(Store.ANYWHERE)) {
      files.add(file("", Trace.HIDDEN));
    }
    if (!listing.getTellsStorage()) {
      files.add(file("", Trace.UNTOLD));
    }
    return files;
  }

  /** The release that began to number its streams' format also began to list disks' servers. */
  public static boolean tellsServers(Listing listing) {
    return listing.getTellsStorage() || listing.getStreamFormat() != 0;
  }

  private static boolean isWhole(Guest guest) {
    return guest.getState() != GuestState.INCOMING && guest.getState() != GuestState.ABSENT;
  }

  private static OpenFile file(String store, Trace trace) {
    return OpenFile.newBuilder().setStore(store).setTrace(trace).build();
  }

  /** Whether the listing says anything of storage that the log lacks. */
  public static boolean hasNews(Ledger ledger, String host, Listing listing) {
    Reconcile.Builder record = Reconcile.newBuilder();
    compareGuests(ledger, host, listing, record);
    compareStrays(ledger, host, listing, record);
    return record.getDisksCount() > 0 || record.hasStrays();
  }

  /** Adds the host's forwards if one is new. Many come and go, so an end alone is not logged. */
  static void compareForwards(
      Ledger ledger, String host, Listing listing, Reconcile.Builder record) {
    List<Forward> listed = listing.getForwardsList().stream().limit(MOST_FORWARDS).toList();
    if (!Set.copyOf(ledger.agent(host).getForwardsList()).containsAll(listed)) {
      record.getForwardsBuilder().addAllForwards(listed);
    }
  }

  /** Adds the addresses at which the host could serve disks, if they differ from the ledger's. */
  static void compareAddresses(
      Ledger ledger, String host, Listing listing, Reconcile.Builder record) {
    // Every tap has a link-local address, and those come and go with the guests.
    List<String> listed =
        listing.getServesAtList().stream()
            .filter(address -> !address.startsWith("fe80:"))
            .limit(MOST_ADDRESSES)
            .toList();
    if (!listed.equals(ledger.agent(host).getServesAtList())) {
      record.getServesAtBuilder().addAllAddresses(listed);
    }
  }

  /** Applies what {@link #compareAddresses} has added. */
  static void noteAddresses(Ledger ledger, String host, Reconcile.Addresses listed) {
    ledger.putAgent(
        ledger.agent(host).toBuilder()
            .clearServesAt()
            .addAllServesAt(listed.getAddressesList())
            .build());
    if (ledger.fleet().hostDrains().out().contains(host)) {
      ledger.revise();
    }
  }

  /** Adds the host's VMs whose storage differs from the ledger's. */
  static void compareGuests(Ledger ledger, String host, Listing listing, Reconcile.Builder record) {
    Set<String> residents = ledger.fleet().residents(host);
    for (Guest guest : listing.getGuestsList()) {
      if (residents.contains(guest.getVm()) && isWhole(guest)) {
        ObservedVm known = ledger.fleet().get(guest.getVm()).observed();
        Guest next = merged(ledger, guest, listing);
        boolean told = guest.getState() == GuestState.RUNNING || guest.hasStorage();
        boolean same =
            next.getStorage().equals(known.getStorage())
                && next.getDiskServersList().equals(known.getDiskServersList());
        if (!known.hasStorage() || (told && !same)) {
          record.addDisks(next);
        }
      }
    }
  }

  /** Adds what the host's strays have open, unless the record is about to take them in. */
  static void compareStrays(Ledger ledger, String host, Listing listing, Reconcile.Builder record) {
    Set<String> found = record.getFoundList().stream().map(Guest::getVm).collect(toSet());
    Set<String> servers = new TreeSet<>();
    Set<OpenFile> files = new LinkedHashSet<>();
    for (Guest guest : ListingCheck.unexplained(ledger, host, listing)) {
      if (!found.contains(guest.getVm())) {
        servers.addAll(guest.getDiskServersList());
        files(ledger, guest, listing)
            .forEach(file -> files.add(file.toBuilder().clearKey().build()));
      }
    }
    StorageUse use = worthLogging(files).addAllServers(servers).build();
    if (!use.equals(ledger.agent(host).getStrays())) {
      record.setStrays(use);
    }
  }

  /**
   * The guest's name, servers and storage as the log should have them. What is known stands where
   * this agent cannot tell, for a failed look-up or for want of a store's folder.
   */
  static Guest merged(Ledger ledger, Guest guest, Listing listing) {
    ObservedVm known =
        ledger.fleet().find(guest.getVm()) instanceof VmState vm
            ? vm.observed()
            : ObservedVm.getDefaultInstance();
    List<OpenFile> before = known.getStorage().getFilesList();
    Set<String> servers = new TreeSet<>(guest.getDiskServersList());
    Set<OpenFile> files = new LinkedHashSet<>();
    if (guest.getDiskServersUnknown() || !tellsServers(listing)) {
      servers.addAll(known.getDiskServersList());
      Set<Long> failed =
          guest.getStorage().getFilesList().stream()
              .filter(file -> file.getTrace() == Trace.FAILED)
              .map(OpenFile::getKey)
              .collect(toSet());
      before.stream()
          .filter(old -> !guest.hasStorage() || failed.contains(old.getKey()))
          .forEach(files::add);
    } else if (!listing.getTellsStorage()) {
      before.stream().filter(old -> old.getKey() != 0).forEach(files::add);
    }
    for (OpenFile file : files(ledger, guest, listing)) {
      String store = file.getStore();
      for (OpenFile old : before) {
        if (store.isEmpty()
            && old.getKey() != 0
            && old.getKey() == file.getKey()
            && listing.getDiskFoldersList().stream()
                .map(DiskFolder::getStore)
                .noneMatch(old.getStore()::equals)) {
          store = old.getStore();
        }
      }
      files.add(file.toBuilder().setStore(store).build());
    }
    return Guest.newBuilder()
        .setVm(guest.getVm())
        .addAllDiskServers(servers)
        .setStorage(worthLogging(files))
        .build();
  }

  /** The same for a shut-off definition that is no row, so that no row says anything of it. */
  static Guest ofDefinition(Ledger ledger, Guest guest, Listing listing) {
    Guest whole = guest.toBuilder().setState(GuestState.RUNNING).build();
    return Guest.newBuilder()
        .setVm(guest.getVm())
        .addAllDiskServers(guest.getDiskServersList())
        .setStorage(worthLogging(new LinkedHashSet<>(files(ledger, whole, listing))))
        .build();
  }

  /** The same, from what the VM's host has last said of it. */
  static Guest ofRow(VmState vm) {
    Guest.Builder guest = Guest.newBuilder().setVm(vm.name()).addAllDiskServers(vm.diskServers());
    if (vm.observed().hasStorage()) {
      guest.setStorage(vm.observed().getStorage());
    }
    return guest.build();
  }

  private static StorageUse.Builder worthLogging(Set<OpenFile> files) {
    return StorageUse.newBuilder()
        .addAllFiles(
            Iterables.filter(
                files, file -> file.getTrace() != Trace.LOCAL || !file.getStore().isEmpty()));
  }
}
