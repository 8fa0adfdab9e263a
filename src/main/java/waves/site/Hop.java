package waves.site;

/**
 * One direction of a link. Each has its own budget, room and tenants.
 *
 * @param from the hall or junction at which its bytes enter
 */
public record Hop(Link link, String from) {
  public String to() {
    return from.equals(link.hallA()) ? link.hallB() : link.hallA();
  }

  public Hop reversed() {
    return new Hop(link, to());
  }
}
