package waves.control.leader.agents;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import waves.control.guests.AgentRevision;
import waves.control.guests.ImageUses;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.control.proto.OpenFile;

/**
 * Gives an obstacle to each disk that a second guest has too, if a move would harm either. Like any
 * disk's obstacle, it counts only for a move that would copy that disk.
 *
 * <ul>
 *   <li>Two guests that write one disk would each get a copy, and would silently stop seeing each
 *       other's writes. An image that only a guest's snapshots name counts as read by it. It could
 *       not be copied while another guest writes it, so that one blocks the first, and not the
 *       reverse.
 *   <li>An older agent asks no other host before it sets a store's image aside, so under it a guest
 *       that only reads the disk is enough.
 * </ul>
 *
 * <p>It goes by the hosts' last listings, of any release. A host that falls silent keeps its say,
 * until it is declared off.
 */
final class SharedDisks {
  /**
   * One way to recognise a disk.
   *
   * @param host empty for a name that means the same on every host
   */
  private record Key(String host, String store, Object name) {}

  private record User(String host, String vm, String uuid) {
    /** A VM is on two hosts while it moves, and may be defined on many. */
    boolean isOtherThan(Guest guest) {
      return !vm.equals(guest.getVm())
          || !(uuid.isEmpty() || guest.getUuid().isEmpty() || uuid.equals(guest.getUuid()));
    }
  }

  private record Use(Key key, User user, boolean writes) {}

  private final SetMultimap<Key, User> writers = HashMultimap.create();
  private final SetMultimap<Key, User> readers = HashMultimap.create();
  private final Map<String, Set<Use>> byHost = new HashMap<>();

  /** Returns the other hosts for whose disks this listing makes a difference. */
  Set<String> listed(String host, Listing listing) {
    if (!listing.getAnswered()) {
      return Set.of();
    }
    Set<Use> now = new HashSet<>();
    listing.getGuestsList().forEach(guest -> addUses(host, guest, now));
    listing.getShutOffGuestsList().forEach(guest -> addUses(host, guest, now));
    return replace(host, now);
  }

  /**
   * Nobody can take a disk from that host's guests any more. The result is as of {@link #listed}.
   */
  Set<String> declaredOff(String host) {
    return replace(host, Set.of());
  }

  private Set<String> replace(String host, Set<Use> now) {
    Set<String> others = new TreeSet<>();
    for (Use use : Sets.symmetricDifference(byHost.getOrDefault(host, Set.of()), now)) {
      SetMultimap<Key, User> users = use.writes ? writers : readers;
      if (!users.remove(use.key, use.user)) {
        users.put(use.key, use.user);
      }
      writers.get(use.key).forEach(writer -> others.add(writer.host));
    }
    byHost.compute(host, (_, _) -> now.isEmpty() ? null : now);
    others.remove(host);
    return others;
  }

  private static void addUses(String host, Guest guest, Set<Use> uses) {
    if (guest.getDisksCount() + guest.getStorage().getFilesCount() == 0) {
      return;
    }
    var user = new User(host, guest.getVm(), guest.getUuid());
    for (GuestDisk disk : guest.getDisksList()) {
      keysOf(host, disk).forEach(key -> uses.add(new Use(key, user, !disk.getOnlyInSnapshots())));
    }
    for (OpenFile file : guest.getStorage().getFilesList()) {
      var key = new Key("", file.getStore(), file.getKey());
      if (!file.getStore().isEmpty() && !uses.contains(new Use(key, user, true))) {
        uses.add(new Use(key, user, false));
      }
    }
  }

  private static List<Key> keysOf(String host, GuestDisk disk) {
    String store = disk.getStore();
    List<Key> keys = new ArrayList<>();
    disk.getImageKeysList().forEach(key -> keys.add(new Key("", "", key)));
    if (!disk.getPath().isEmpty()) {
      keys.add(new Key(store.isEmpty() ? host : "", store, ImageUses.keyOf(disk.getPath())));
    }
    if (!store.isEmpty() && !disk.getPathInFolder().isEmpty()) {
      keys.add(new Key("", store, disk.getPathInFolder()));
    }
    return keys;
  }

  /** Whether {@link #marked} could change a listing of the host. */
  boolean concerns(String host) {
    return byHost.containsKey(host);
  }

  /** The listing, with the obstacles added to its guests' disks. */
  Listing marked(String host, Listing listing) {
    Listing marked = listing;
    for (int i = 0; concerns(host) && i < listing.getGuestsCount(); i++) {
      Guest guest = listing.getGuests(i);
      for (int j = 0; j < guest.getDisksCount(); j++) {
        if (obstacle(host, listing, guest, guest.getDisks(j)).orElse(null) instanceof String why) {
          Listing.Builder next = marked.toBuilder();
          next.getGuestsBuilder(i).getDisksBuilder(j).setObstacle(why);
          marked = next.build();
        }
      }
    }
    return marked;
  }

  private Optional<String> obstacle(String host, Listing listing, Guest guest, GuestDisk disk) {
    if (!disk.getObstacle().isEmpty()) {
      return Optional.empty();
    }
    List<Key> keys = keysOf(host, disk);
    if (other(writers, keys, guest).orElse(null) instanceof User writer) {
      if (disk.getOnlyInSnapshots()) {
        return Optional.of(
            "one of its snapshots names %s, which %s on %s writes now. Move that VM first, or delete the snapshot"
                .formatted(disk.getPath(), writer.vm, writer.host));
      }
      return Optional.of(
          "%s on %s writes %s too, and a copy would split that disk in two. Take it from all but one of them with `virsh detach-disk --config`"
              .formatted(writer.vm, writer.host, disk.getPath()));
    }
    return AgentRevision.provesSafety(listing)
        ? Optional.empty()
        : other(readers, keys, guest)
            .map(reader ->
                "%s on %s needs %s too, which the older agent of %s would set aside; upgrade that agent"
                    .formatted(reader.vm, reader.host, disk.getPath(), host));
  }

  private static Optional<User> other(SetMultimap<Key, User> users, List<Key> keys, Guest guest) {
    return keys.stream()
        .flatMap(key -> users.get(key).stream())
        .filter(user -> user.isOtherThan(guest))
        .min(Comparator.comparing(User::vm).thenComparing(User::host));
  }
}
