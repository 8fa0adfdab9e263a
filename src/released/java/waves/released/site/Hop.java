package waves.released.site;

/**
 * One direction of a link. Each has its own budget, room and tenants.
 *
 * @param from the hall or junction at which its bytes enter
 */
public record Hop(Link link, String from) {
  public String to() {
    return from.equals(link.hallA()) ? link.hallB() : link.hallA();
  }

  /** It stays the same hop when later files change its link's speed. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Hop hop && link.name().equals(hop.link.name()) && from.equals(hop.from);
  }

  @Override
  public int hashCode() {
    return 31 * link.name().hashCode() + from.hashCode();
  }
}
