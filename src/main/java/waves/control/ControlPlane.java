package waves.control;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import waves.control.proto.Booking;

/**
 * A cloud's manager, which must offer each move of its guests and record it afterwards.
 *
 * <p>Each method names a state to be reached, takes at most a few steps towards it, and says how
 * things stand. The leader repeats a call for as long as it needs to, and a new leader repeats what
 * an earlier one may have done. So an implementation keeps nothing that it cannot find out again.
 * Calls are made off the decision thread and may block for up to {@link #LONGEST_CALL_S}. They run
 * side by side, but one leader never makes two at once for one booking, nor two of {@link
 * #closeHosts} and {@link #keepEmpty}. A call that throws counts as pending.
 */
public interface ControlPlane {
  /** A request that a call has sent takes effect within this time of the call's start, or never. */
  double LONGEST_CALL_S = 30;

  /** Stands in where a scheduler has been given no control plane. */
  ControlPlane NONE =
      new ControlPlane() {
        private final Standing lacking =
            Standing.cannotMend("the leading scheduler was given no control plane to ask");

        @Override
        public Standing ask(Booking booking, boolean inherited) {
          return lacking;
        }

        @Override
        public Standing withdraw(Booking booking, boolean inherited) {
          return lacking;
        }

        @Override
        public Standing record(Booking booking) {
          return lacking;
        }

        @Override
        public Standing closeHosts(Set<String> hosts) {
          return hosts.isEmpty() ? Standing.DONE : lacking;
        }

        @Override
        public Map<String, Vacancy> keepEmpty(
            Set<String> hosts, Set<String> closed, Set<String> off) {
          return Map.of();
        }
      };

  /**
   * Has the control plane begin the move, unless it has. The source's driver knows the booking by
   * now. The call is repeated until the source reports the offer, so a late refusal is heard.
   *
   * @param inherited an earlier leader made the booking, and may have asked for its move
   * @return done while the control plane is at work on the move, and refused once it has given up
   */
  Standing ask(Booking booking, boolean inherited) throws IOException;

  /**
   * Has the control plane give the move up. It may never have been asked for, and its guest may be
   * gone or have been moved by others.
   *
   * @param inherited as for {@link #ask}
   * @return done once nothing of the move is left in the control plane
   */
  Standing withdraw(Booking booking, boolean inherited) throws IOException;

  /**
   * Has the control plane's records say that the guest has moved. The source's driver holds nothing
   * of the move by now, or else the source has been declared off.
   *
   * @return done once they all agree, or the guest has been deleted
   */
  Standing record(Booking booking) throws IOException;

  /** Closes these hosts to new guests, and opens all others that were closed by such a call. */
  Standing closeHosts(Set<String> hosts) throws IOException;

  /**
   * Finds which of these hosts run no guest and get none, and bars those against late orders.
   *
   * @param closed as it has just been given to {@link #closeHosts}
   * @param off those that were declared off, whose guests the control plane may still think alive
   * @return by host, and nothing for a host of which it has yet to find out
   */
  Map<String, Vacancy> keepEmpty(Set<String> hosts, Set<String> closed, Set<String> off)
      throws IOException;

  /**
   * What the control plane has on a host that is to be empty.
   *
   * @param standing pending if a guest runs there or may come. Its reason names the host.
   * @param idle the guests that it has there though they do not run, by their hypervisor's names.
   *     Each occupies the host unless the operator has left it there.
   */
  record Vacancy(Standing standing, Set<String> idle) {
    public static Vacancy of(Standing standing) {
      return new Vacancy(standing, Set.of());
    }
  }

  /**
   * How things stand after a call.
   *
   * @param why a clause for the operator, with no credentials in it
   */
  record Standing(Kind kind, String why) {
    public static final Standing DONE = new Standing(Kind.DONE, "");

    /** Only {@link #ask} may be refused. */
    public enum Kind {
      /** The control plane did not answer, or needs more time. */
      PENDING,
      DONE,
      /** It will not send the guest to this destination. Another is tried. */
      HOST_REFUSED,
      /** It will not move the guest anywhere just now. It is asked again later. */
      GUEST_REFUSED,
      /** An operator must act. The call is still repeated, though less often. */
      CANNOT_MEND
    }

    public boolean isRefusal() {
      return kind == Kind.HOST_REFUSED || kind == Kind.GUEST_REFUSED;
    }

    public static Standing pending(String why) {
      return new Standing(Kind.PENDING, why);
    }

    public static Standing hostRefused(String why) {
      return new Standing(Kind.HOST_REFUSED, why);
    }

    public static Standing guestRefused(String why) {
      return new Standing(Kind.GUEST_REFUSED, why);
    }

    public static Standing cannotMend(String what) {
      return new Standing(Kind.CANNOT_MEND, what);
    }
  }

  /** One call of one of the methods. */
  interface Call {
    Standing on(ControlPlane plane) throws IOException;
  }
}
