package waves.site;

/**
 * The hosts to which a request limits a VM: a hall, or one rack or one host of that hall. The parts
 * that it does not name are empty.
 */
public record Target(String hall, String rack, String host) {
  /** No limit. */
  public static final Target ANY = new Target("", "", "");

  public static Target hall(String hall) {
    return new Target(hall, "", "");
  }

  public static Target rackOf(Host host) {
    return new Target(host.hall(), host.rack(), "");
  }

  public static Target of(Host host) {
    return new Target(host.hall(), "", host.name());
  }

  public boolean isAny() {
    return hall.isEmpty();
  }

  /** Whether it is less than a hall. */
  public boolean isNarrow() {
    return !host.isEmpty() || !rack.isEmpty();
  }

  public boolean contains(Host candidate) {
    return isAny()
        || ((host.isEmpty() || host.equals(candidate.name()))
            && (rack.isEmpty() || rack.equals(candidate.rack()))
            && hall.equals(candidate.hall()));
  }

  /** Such as {@code rack "r-4"}, for a sentence. */
  public String words() {
    if (!host.isEmpty()) {
      return "host \"%s\"".formatted(host);
    }
    return rack.isEmpty() ? "hall \"%s\"".formatted(hall) : "rack \"%s\"".formatted(rack);
  }
}
