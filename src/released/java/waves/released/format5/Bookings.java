package waves.released.format5;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.released.format5.proto.Booking;
import waves.released.format5.proto.BookingTable;

/** The bookings that are not settled. A VM has one at most. */
public final class Bookings {
  private final Map<Long, Booking> byId = new LinkedHashMap<>();
  private final Map<String, Booking> byVm = new HashMap<>();
  private final SetMultimap<String, Long> byHost =
      MultimapBuilder.hashKeys().treeSetValues().build();
  private long version;

  public static boolean isNeededBy(Fleet fleet, VmState vm) {
    return vm.host().managed() || fleet.cloud().manages(vm);
  }

  /** Oldest first. */
  public Collection<Booking> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public @Nullable Booking find(long id) {
    return byId.get(id);
  }

  public @Nullable Booking of(String vm) {
    return byVm.get(vm);
  }

  public @Nullable Booking openOf(String vm) {
    return of(vm) instanceof Booking booking && isOpen(booking) ? booking : null;
  }

  public static boolean isOpen(Booking booking) {
    return booking.getStage() == Booking.Stage.OPEN;
  }

  /**
   * The VMs whose bookings have a claim on the host ahead of this one. So the oldest keep their
   * places on a host that has become overbooked.
   */
  List<String> ahead(String vm, String host) {
    if (!byHost.containsKey(host)) {
      return List.of();
    }
    long own = openOf(vm) instanceof Booking booking ? booking.getId() : Long.MAX_VALUE;
    return on(host)
        .filter(
            other -> isOpen(other) && other.getDestination().equals(host) && other.getId() < own)
        .map(Booking::getVm)
        .toList();
  }

  private Stream<Booking> on(String host) {
    return byHost.get(host).stream().map(id -> Objects.requireNonNull(byId.get(id)));
  }

  /** The sources and the destinations. */
  Set<String> hosts() {
    return byHost.keySet();
  }

  /** Rises with each change. */
  public long version() {
    return version;
  }

  void put(Booking booking) {
    version = Math.max(version + 1, booking.getId());
    byId.put(booking.getId(), booking);
    byVm.put(booking.getVm(), booking);
    byHost.put(booking.getSource(), booking.getId());
    byHost.put(booking.getDestination(), booking.getId());
  }

  void remove(Booking booking) {
    version++;
    byId.remove(booking.getId());
    byVm.remove(booking.getVm());
    byHost.remove(booking.getSource(), booking.getId());
    byHost.remove(booking.getDestination(), booking.getId());
  }

  BookingTable save() {
    return BookingTable.newBuilder().addAllBookings(all()).setVersion(version).build();
  }

  void restore(BookingTable table) {
    table.getBookingsList().forEach(this::put);
    version = table.getVersion();
  }
}
