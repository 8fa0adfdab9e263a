package waves.control.leader.seeds;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import waves.control.guests.AgentRevision;
import waves.control.guests.ImageUses;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.leases.Session;
import waves.control.ledger.Ledger;
import waves.control.ledger.Namesakes;
import waves.control.ledger.ShutOffVms;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.AskedImage;
import waves.control.proto.Guest;
import waves.control.proto.ImageUse;
import waves.control.proto.Listing;
import waves.control.proto.OpenFile;
import waves.control.proto.StorageUse;
import waves.site.Shell;

/**
 * Sorts the hosts for one poll about a store's images, and judges those that cannot be asked: the
 * ones that are silent or off, or whose agents are too old. Every other host is asked, since it may
 * reach the store though its agent was not told of it.
 *
 * <p>The log and the listings know such a host's files only by a hash of each path as that host
 * spells it, and lack what snapshots rest on. So a match proves that an image is used, but a miss
 * proves nothing while the host has any guest on the store, or on shared storage of no known store.
 */
final class UnaskedHosts {
  /** A verdict that stands for every image but those that except its VM. */
  private record Finding(String vm, ImageUse use) {}

  private final Ledger ledger;
  private final String store;
  private final Set<Long> keys;
  private final List<String> able = new ArrayList<>();
  private final ListMultimap<Long, Finding> usersByKey = ArrayListMultimap.create();
  private final List<Finding> doubts = new ArrayList<>();

  UnaskedHosts(Ledger ledger, AgentRegistry registry, String store, List<AskedImage> images) {
    this.ledger = ledger;
    this.store = store;
    keys = images.stream().map(image -> ImageUses.keyOf(image.getPath())).collect(toSet());
    Set<String> hosts = new TreeSet<>();
    ledger.agents().forEach(agent -> hosts.add(agent.getHost()));
    ledger.fleet().site().hosts().forEach(host -> hosts.add(host.name()));
    for (String host : hosts) {
      Session session = registry.find(host);
      Listing listing = session == null ? null : session.listing;
      if (listing != null && AgentRevision.provesSafety(listing)) {
        able.add(host);
      } else if (listing != null && listing.getAnswered()) {
        judgeListed(host, listing);
      } else {
        judgeSilent(host, session == null ? Listing.getDefaultInstance() : session.sent);
      }
    }
  }

  List<String> ableToAnswer() {
    return able;
  }

  /** Those of these VMs whose names another guest has in the listing, which is so no leftover. */
  static Set<String> namesakes(Listing listing, Set<String> vms, Ledger ledger) {
    return Stream.concat(listing.getGuestsList().stream(), listing.getShutOffGuestsList().stream())
        .filter(guest -> vms.contains(guest.getVm()) && isNamesake(guest, ledger))
        .map(Guest::getVm)
        .collect(toSet());
  }

  /** Nothing shows that a guest is a VM that the log no longer has. */
  private static boolean isNamesake(Guest guest, Ledger ledger) {
    return !(ledger.fleet().find(guest.getVm()) instanceof VmState vm)
        || Namesakes.isOther(vm, guest);
  }

  /** What the other hosts add to the verdict. */
  ImageUse useOf(AskedImage image) {
    return first(usersByKey.get(ImageUses.keyOf(image.getPath())), image)
        .or(() -> first(doubts, image))
        .orElse(ImageUses.FREE);
  }

  private static Optional<ImageUse> first(List<Finding> findings, AskedImage image) {
    return findings.stream()
        .filter(found -> found.vm.isEmpty() || !found.vm.equals(image.getExceptVm()))
        .map(Finding::use)
        .findFirst();
  }

  private boolean hasStore(Listing listing) {
    return listing.getDiskFoldersList().stream().anyMatch(own -> own.getStore().equals(store));
  }

  private void judgeListed(String host, Listing listing) {
    for (List<Guest> guests : List.of(listing.getGuestsList(), listing.getShutOffGuestsList())) {
      for (Guest guest : guests) {
        String vm = isNamesake(guest, ledger) ? "" : guest.getVm();
        noteUsers(host, vm, guest.getStorage().getFilesList());
      }
    }
    if (hasStore(listing)) {
      ImageUse tooOld =
          ImageUses.unknown(
              "the agent of %s is too old to say what its guests use; upgrade it".formatted(host));
      listing.getGuestsList().forEach(guest -> doubts.add(new Finding(guest.getVm(), tooOld)));
      listing.getShutOffList().forEach(vm -> doubts.add(new Finding(vm, tooOld)));
    }
    judgeLogged(host, "whose agent is too old to be asked");
  }

  /** {@code last} is empty unless this leader has heard the host. */
  private void judgeSilent(String host, Listing last) {
    AgentState agent = ledger.agent(host);
    if (agent.getIncarnation() > 0 && !agent.getOff() && (!last.getAnswered() || hasStore(last))) {
      doubts.add(
          new Finding(
              "",
              ImageUses.unknown(
                  "%s does not answer; start its agent, or say that it is off with `%s`"
                      .formatted(host, Shell.option("waves resolve --host-off", host)))));
    }
    noteUsers(host, "", agent.getStrays().getFilesList());
    judgeLogged(host, "which cannot be asked");
  }

  private void judgeLogged(String host, String why) {
    for (VmState vm : ledger.fleet().allOn(host)) {
      if (needsItsDisks(vm)) {
        noteUsers(host, vm.name(), vm.observed().getStorage().getFilesList());
        if ((isOnStore(vm, store)
                || (vm.vm().store().isEmpty() && hasUnplacedFile(vm.observed().getStorage())))
            && !(vm.stranded() && new ShutOffVms(ledger).isGivenUp(vm, Set.of()))) {
          doubts.add(
              new Finding(
                  vm.name(),
                  ImageUses.unknown(
                      "%s may have disks on %s, and is on %s, %s"
                          .formatted(vm.name(), store, host, why))));
        }
      }
    }
    for (Guest staying : ledger.agent(host).getStayingList()) {
      List<OpenFile> files = staying.getStorage().getFilesList();
      noteUsers(host, "", files);
      if ((hasFileOn(staying.getStorage(), store) || hasUnplacedFile(staying.getStorage()))
          && !new ShutOffVms(ledger).mayLoseStorage(host, staying.getVm(), Set.of())) {
        doubts.add(
            new Finding(
                "",
                ImageUses.unknown(
                    "%s may have disks on %s, and is shut off on %s, %s"
                        .formatted(staying.getVm(), store, host, why))));
      }
    }
  }

  static boolean needsItsDisks(VmState vm) {
    return vm.present() || vm.keepsPlace() || vm.stranded();
  }

  static boolean isOnStore(VmState vm, String store) {
    return vm.vm().store().equals(store)
        || vm.observed().getDisksList().stream().anyMatch(disk -> disk.getStore().equals(store))
        || hasFileOn(vm.observed().getStorage(), store);
  }

  static boolean hasFileOn(StorageUse storage, String store) {
    return storage.getFilesList().stream().anyMatch(file -> file.getStore().equals(store));
  }

  private static boolean hasUnplacedFile(StorageUse storage) {
    return storage.getFilesList().stream()
        .anyMatch(file -> file.getStore().isEmpty() && file.getTrace() != OpenFile.Trace.LOCAL);
  }

  /** Two halls may mount their own stores at one path, so a file of another store is no match. */
  private void noteUsers(String host, String vm, List<OpenFile> files) {
    for (OpenFile file : files) {
      if (keys.contains(file.getKey())
          && (file.getStore().isEmpty() || file.getStore().equals(store))) {
        String user = vm.isEmpty() ? "a guest" : vm;
        usersByKey.put(
            file.getKey(),
            new Finding(vm, ImageUses.used("on %s, %s uses it".formatted(host, user))));
      }
    }
  }
}
