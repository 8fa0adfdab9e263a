package waves.control.ledger.inventory;

import static java.util.Comparator.comparing;

import java.util.Comparator;
import waves.control.proto.EventRecord;
import waves.site.Host;

/** Names a rack. Two halls may each have a rack of the same name. */
public record HallRack(String hall, String rack) implements Comparable<HallRack> {
  private static final Comparator<HallRack> ORDER =
      comparing(HallRack::hall).thenComparing(HallRack::rack);

  public static HallRack of(Host host) {
    return new HallRack(host.hall(), host.rack());
  }

  public static HallRack of(EventRecord event) {
    return new HallRack(event.getHall(), event.getRack());
  }

  @Override
  public int compareTo(HallRack other) {
    return ORDER.compare(this, other);
  }
}
