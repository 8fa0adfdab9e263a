package waves.agent.hypervisor;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import waves.control.proto.Booking;
import waves.control.proto.OfferState;

/** Moves guests that a control plane manages, once its driver on this host has offered them. */
public interface BookedMoves extends Capability {
  /** The id under which {@link #keep} reports any other booking that has yet to end. */
  long FORGOTTEN = 0;

  /** Shows the driver these bookings and no others, and returns their states by their ids. */
  Map<Long, OfferState> keep(List<Booking> bookings) throws IOException;

  /** Why the driver's last try at recording that VM's move failed, or empty. */
  String failureOf(String vm) throws IOException;

  /**
   * Gives a booking's offer to an attempt, before its {@link Handshake}. The control plane cannot
   * withdraw it until it is given back.
   */
  void take(String vm, long booking, long attempt) throws IOException;

  /** It comes once all else is settled, since the control plane then deletes what it finds here. */
  void giveBack(String vm, long attempt, Ending ending) throws IOException;
}
