package waves.agent.libvirt;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.hypervisor.BookedMoves;
import waves.control.proto.Booking;
import waves.control.proto.OfferState;

/** Keeps a host's {@link Offer}s in line with its bookings. They outlive a reboot. */
record HostOffers(Path folder) {
  /** Tells whether a guest runs here, with no attempt sending it. */
  interface AtRest {
    boolean test(String vm) throws IOException;
  }

  /** No name leads out of the folder, or to a hidden file. Nova's names stay as they are. */
  Offer of(String vm) {
    return new Offer(
        folder.resolve(vm.matches("\\w[\\w.-]{0,199}") ? vm : DomainDescription.digest(vm)));
  }

  Map<Long, OfferState> keep(List<Booking> bookings, AtRest atRest) throws IOException {
    Map<Offer, Booking> wanted = new HashMap<>();
    bookings.forEach(booking -> wanted.put(of(booking.getVm()), booking));
    Map<Long, OfferState> states = new HashMap<>();
    for (String vm : present()) {
      Offer offer = of(vm);
      Booking booking = wanted.get(offer);
      if ((booking == null || !offer.terms().equals(Optional.of(terms(booking))))
          && !clear(vm, atRest)) {
        wanted.remove(offer);
        states.put(BookedMoves.FORGOTTEN, OfferState.CLOSING);
      }
    }
    for (Booking booking : wanted.values()) {
      Offer offer = of(booking.getVm());
      if (offer.terms().isEmpty()) {
        if (booking.getStage() == Booking.Stage.OPEN) {
          requireDriver();
        }
        offer.note(terms(booking));
      }
      if (booking.getStage() == Booking.Stage.WITHDRAWN) {
        offer.askBack();
      }
      states.put(booking.getId(), offer.state());
    }
    return states;
  }

  /** Ends a booking that the log does not have, and returns whether nothing of it is left. */
  private boolean clear(String vm, AtRest atRest) throws IOException {
    Offer offer = of(vm);
    if (!offer.isUnderWay()) {
      offer.remove();
      return true;
    }
    offer.askBack();
    if (offer.taken().isPresent()) {
      if (atRest.test(vm)) {
        offer.release();
      } else {
        offer.markForgotten();
      }
    }
    return false;
  }

  /** Without its driver, the control plane would move the guest by itself, outside any budget. */
  private void requireDriver() throws IOException {
    Path file = folder.resolve(".driver");
    if (Files.exists(file)) {
      try (FileChannel lock = FileChannel.open(file)) {
        if (lock.tryLock(0, Long.MAX_VALUE, true) == null) {
          return;
        }
      }
    }
    throw new IOException("no nova-compute runs there with compute_driver = waves.WavesDriver");
  }

  private List<String> present() throws IOException {
    try (DirectoryStream<Path> all = Files.newDirectoryStream(folder, "[!.]*")) {
      return Streams.stream(all).map(each -> String.valueOf(each.getFileName())).toList();
    } catch (NoSuchFileException noDriver) {
      return List.of();
    }
  }

  private static Offer.Terms terms(Booking booking) {
    return new Offer.Terms(booking.getId(), booking.getDestination());
  }
}
