package waves.released.site;

/**
 * A link between two halls.
 *
 * @param bytesPerS its capacity in each direction
 * @param mtu the path's largest packet, or 0 where the site does not say
 */
public record Link(String name, String hallA, String hallB, double bytesPerS, int mtu) {

  public boolean joins(String one, String other) {
    return (hallA.equals(one) && hallB.equals(other)) || (hallA.equals(other) && hallB.equals(one));
  }
}
