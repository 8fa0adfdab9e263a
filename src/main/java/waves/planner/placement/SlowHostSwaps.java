package waves.planner.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.site.Host;
import waves.site.Vm;

/**
 * Improves a finished placement where some hosts are slower than their moves could go. Those fill
 * last, with whatever found no other room. So their VMs go elsewhere or change places with others,
 * until they hold as little as they must, and that of lone, calm guests: these resend little at any
 * rate, and no group waits for them. Every VM keeps a host.
 */
final class SlowHostSwaps {
  /** A second more on a host that is busy all night weighs as this much of the hall's flow. */
  private static final double BUSY_PRICE_SHARE = 0.03;

  /** A guest that loads its host more than this is throttled, which is no cheaper. */
  private static final double MOST_LOAD = 0.9;

  /** A host that is busy for this share of the night may well be the last to end. */
  private static final double LAST_SHARE = 0.9;

  /** A member takes this much more of a host, which idles until its group is ready for it. */
  private static final double GROUP_SLIP = 1.3;

  private static final int PASSES = 2;

  /** In a pass, each VM is offered to about this many slow hosts. */
  private static final int OFFERS_PER_VM = 3;

  /** A trade must save this share of the VM's memory. */
  private static final double LEAST_GAIN_SHARE = 0.002;

  /**
   * One VM's move.
   *
   * @param waitingBytesPerS the writes of the mates that would wait for it
   */
  private record Guest(PlannedMove move, double waitingBytesPerS) {
    /** What it takes on the wire to a host with so many cores, for each byte of its plan. */
    private double swell(double cores) {
      return cores > 0 ? 1 : 1 / move.ports.packed();
    }

    /** The most that such a host takes of it, in the bytes of its plan. */
    private double intake(double portBytesPerS, double cores) {
      return cores > 0
          ? Math.min(portBytesPerS, cores * move.ports.unpackedPerCore())
          : portBytesPerS / swell(cores);
    }

    private double top(double cores) {
      return cores > 0 ? move.topBytesPerS : move.ports.raw().topPerS() / swell(cores);
    }

    private double timeS(double portBytesPerS, double cores) {
      double rate = Math.min(top(cores), intake(portBytesPerS, cores));
      double load = Math.min(MOST_LOAD, move.writesBytesPerS / rate);
      return move.packedBytes() / rate / (1 - load);
    }

    /** How much of the host's time it takes. */
    double portS(HostCapacity capacity) {
      double port = capacity.host.migrationBytesPerS();
      double cores = capacity.host.migrationCores();
      double slip = waitingBytesPerS > 0 ? GROUP_SLIP : 1;
      return slip * timeS(port, cores) * Math.min(1, top(cores) / intake(port, cores));
    }

    /** What it and its mates write during its move, and what goes uncompressed. */
    double writtenBytes(double portBytesPerS, double cores) {
      return timeS(portBytesPerS, cores) * (swell(cores) * move.writesBytesPerS + waitingBytesPerS)
          + (swell(cores) - 1) * move.packedBytes();
    }

    double writtenBytes(HostCapacity capacity) {
      return writtenBytes(capacity.host.migrationBytesPerS(), capacity.host.migrationCores());
    }

    double leastSavingBytes() {
      return LEAST_GAIN_SHARE * (double) move.vm.memoryBytes();
    }
  }

  /** A guest that a slow host could take from another. */
  private record Offer(Guest guest, HostCapacity capacity, double dearness) {}

  private final Destinations book;
  private final List<HostCapacity> hall;
  private final BiPredicate<Vm, Host> suits;
  private final RackBalancer racks;
  private final Map<String, Guest> guests = new HashMap<>();
  private final Map<HostCapacity, Double> busyS = new HashMap<>();
  private double nightBytes;
  private int cursor;

  SlowHostSwaps(
      Destinations book, List<HostCapacity> hall, BiPredicate<Vm, Host> suits, RackBalancer racks) {
    this.book = book;
    this.hall = hall;
    this.suits = suits;
    this.racks = racks;
  }

  /** Trades among the VMs of these jobs, for the hosts that are slower than that. */
  void relieve(List<PlanningJob> jobs, double fullBytesPerS) {
    double fastest = hall.stream().mapToDouble(b -> b.host.migrationBytesPerS()).max().orElse(0);
    List<HostCapacity> slow = new ArrayList<>(hall);
    double mostCores = hall.stream().mapToDouble(b -> b.host.migrationCores()).max().orElse(0);
    double fullCores =
        jobs.stream()
            .flatMap(job -> job.moves.stream())
            .mapToDouble(move -> move.topBytesPerS / move.ports.unpackedPerCore())
            .max()
            .orElse(0);
    slow.removeIf(capacity ->
        capacity.host.migrationBytesPerS() >= Math.min(fastest, fullBytesPerS)
            && capacity.host.migrationCores() >= Math.min(mostCores, fullCores));
    if (slow.isEmpty()) {
      return;
    }
    jobs.forEach(this::enter);
    int mostOffers = OFFERS_PER_VM * guests.size() / slow.size();
    for (int pass = 0; pass < PASSES; pass++) {
      slow.sort(Comparator.comparingDouble(capacity -> -busyS(capacity)));
      slow.forEach(capacity -> relieve(capacity, mostOffers));
    }
  }

  private void enter(PlanningJob job) {
    double writes = job.moves.stream().mapToDouble(move -> move.writesBytesPerS).sum();
    for (PlannedMove move : job.moves) {
      var guest = new Guest(move, job.split ? 0 : writes - move.writesBytesPerS);
      Host host = book.hostOf(move.vm.name());
      HostCapacity capacity = host == null ? null : book.capacity(host.name());
      if (capacity != null) {
        nightBytes += move.bytes;
        busyS.merge(capacity, guest.portS(capacity), Double::sum);
        if (!book.isAsPreferred(move.vm.name()) && move.vm.rules().softSpreadGroup().isEmpty()) {
          guests.put(move.vm.name(), guest);
        }
      }
    }
  }

  private List<Guest> guestsOf(HostCapacity capacity) {
    List<Guest> found = new ArrayList<>(capacity.planned.size());
    for (Vm vm : capacity.planned) {
      Guest guest = guests.get(vm.name());
      if (guest != null) {
        found.add(guest);
      }
    }
    return found;
  }

  private void relieve(HostCapacity slow, int mostOffers) {
    // The racks' shares hold, unless the host would end the night after the racks do.
    boolean anyRack = racks.isEmpty() || busyS(slow) > LAST_SHARE * racks.nightS;
    List<Offer> offers = new ArrayList<>();
    List<Guest> leaving = dearestFirst(slow);
    int looked = 0;
    for (int tried = 0; tried < hall.size() && looked < mostOffers && !leaving.isEmpty(); tried++) {
      cursor = (cursor + 1) % hall.size();
      HostCapacity other = hall.get(cursor);
      if (!other.equals(slow) && (anyRack || other.host.rack().equals(slow.host.rack()))) {
        leaving.removeAll(new Trade(slow, other).fill(leaving).gone);
        for (Guest guest : guestsOf(other)) {
          offers.add(new Offer(guest, other, dearness(guest, slow)));
        }
        looked += 1 + other.planned.size();
      }
    }
    offers.sort(Comparator.comparingDouble(Offer::dearness));
    for (Offer offer : offers) {
      if (leaving.isEmpty() || dearness(offer.guest, slow) >= dearness(leaving.getFirst(), slow)) {
        return;
      } else if (new Trade(slow, offer.capacity).exchange(offer.guest, leaving)) {
        leaving = dearestFirst(slow);
      }
    }
  }

  private List<Guest> dearestFirst(HostCapacity slow) {
    List<Guest> found = guestsOf(slow);
    found.sort(Comparator.comparingDouble(guest -> -dearness(guest, slow)));
    return found;
  }

  /** What the guest costs on that host rather than on a fast one, for each byte of its memory. */
  private double dearness(Guest guest, HostCapacity slow) {
    double bytes =
        guest.writtenBytes(slow)
            - guest.writtenBytes(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
    return (bytes + guest.portS(slow) * priceBytes(slow, 1)) / (double) guest.move.vm.memoryBytes();
  }

  /** The price of a host's time rises with the cube of the share of the night that it takes. */
  private double priceBytes(HostCapacity capacity, double moreS) {
    double before = busyS(capacity) / racks.nightS;
    double after = before + moreS / racks.nightS;
    double area = (after * after * after * after - before * before * before * before) / 4;
    return BUSY_PRICE_SHARE * nightBytes * area;
  }

  private double busyS(HostCapacity capacity) {
    return busyS.getOrDefault(capacity, 0.0);
  }

  /** Books a guest's time on a host, or with a sign of -1 frees it, and returns the cost. */
  private double charge(Guest guest, HostCapacity capacity, int sign) {
    double bytes =
        sign * guest.writtenBytes(capacity) + priceBytes(capacity, sign * guest.portS(capacity));
    busyS.merge(capacity, sign * guest.portS(capacity), Double::sum);
    return bytes;
  }

  /** Sends a guest to another host, whether or not it fits, and returns the bytes saved. */
  private double shift(Guest guest, HostCapacity from, HostCapacity to) {
    book.drop(guest.move.vm);
    book.plan(guest.move.vm, to);
    return -charge(guest, from, -1) - charge(guest, to, 1);
  }

  /** Guests that leave a slow host for one other. */
  private final class Trade {
    final HostCapacity slow;
    final HostCapacity other;
    final List<Guest> gone = new ArrayList<>();
    double savedBytes;

    Trade(HostCapacity slow, HostCapacity other) {
      this.slow = slow;
      this.other = other;
    }

    /** Sends over each guest that fits there and gains by it. */
    Trade fill(List<Guest> leaving) {
      for (Guest guest : leaving) {
        if (other.fits(guest.move.vm) && suits.test(guest.move.vm, other.host)) {
          double saved = shift(guest, slow, other);
          if (saved > guest.leastSavingBytes()) {
            savedBytes += saved;
            gone.add(guest);
          } else {
            shift(guest, other, slow);
          }
        }
      }
      return this;
    }

    /** Takes one guest for as many as its room holds. Changes nothing unless that pays. */
    boolean exchange(Guest coming, List<Guest> leaving) {
      Vm vm = coming.move.vm;
      savedBytes = shift(coming, other, slow);
      fill(leaving);
      book.drop(vm);
      boolean pays =
          savedBytes > coming.leastSavingBytes() && slow.fits(vm) && suits.test(vm, slow.host);
      book.plan(vm, slow);
      if (!pays) {
        gone.forEach(guest -> shift(guest, other, slow));
        shift(coming, slow, other);
      }
      return pays;
    }
  }
}
