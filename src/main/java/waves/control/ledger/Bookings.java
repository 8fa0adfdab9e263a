package waves.control.ledger;

import static waves.control.ledger.tables.NotLogged.Reason.INDEX;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.tables.Cell;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Booking;
import waves.control.proto.BookingTable;
import waves.control.proto.TableName;
import waves.site.Host;

/** The bookings that are not settled. A VM has one at most. */
public final class Bookings {
  private final RowTable<Long, Booking> byId;
  private final Cell<Long> version;

  @NotLogged(INDEX)
  private final Map<String, Booking> byVm = new HashMap<>();

  @NotLogged(INDEX)
  private final SetMultimap<String, Long> byHost =
      MultimapBuilder.hashKeys().treeSetValues().build();

  Bookings(Tables tables) {
    byId =
        tables.logged(
            TableName.BOOKINGS, new TreeMap<>(), RowCodec.LONG, RowCodec.of(Booking.parser()));
    version = tables.loggedCell(TableName.BOOKINGS_VERSION, 0L, RowCodec.LONG);
    byId.indexedBy(this::follow);
  }

  /** Whether the host's guests leave it only under a booking. */
  public static boolean areNeededOn(Fleet fleet, Host host) {
    return host.managed() || fleet.cloud().host(host.name()) != null;
  }

  public static boolean isNeededBy(Fleet fleet, VmState vm) {
    return vm.host().managed() || fleet.cloud().manages(vm);
  }

  /** Oldest first. */
  public Collection<Booking> all() {
    return byId.values();
  }

  public @Nullable Booking find(long id) {
    return byId.find(id);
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

  /** Those of which the host is the source, oldest first. */
  public List<Booking> from(String host) {
    return on(host).filter(booking -> booking.getSource().equals(host)).toList();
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
    return byHost.get(host).stream().map(byId::get);
  }

  /** The sources and the destinations. */
  Set<String> hosts() {
    return byHost.keySet();
  }

  /** Rises with each change. */
  public long version() {
    return version.get();
  }

  void put(Booking booking) {
    version.set(Math.max(version() + 1, booking.getId()));
    byId.put(booking.getId(), booking);
  }

  void remove(Booking booking) {
    version.set(version() + 1);
    byId.remove(booking.getId());
  }

  private void follow(@Nullable Booking old, @Nullable Booking next) {
    if (old != null) {
      byVm.remove(old.getVm(), old);
      byHost.remove(old.getSource(), old.getId());
      byHost.remove(old.getDestination(), old.getId());
    }
    if (next != null) {
      byVm.put(next.getVm(), next);
      byHost.put(next.getSource(), next.getId());
      byHost.put(next.getDestination(), next.getId());
    }
  }

  BookingTable save() {
    return BookingTable.newBuilder().addAllBookings(all()).setVersion(version()).build();
  }

  void restore(BookingTable table) {
    table.getBookingsList().forEach(this::put);
    version.set(table.getVersion());
  }
}
