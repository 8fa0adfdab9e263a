package waves.site;

/**
 * The hosts to which a request limits a VM: a hall, or one rack or one host of that hall. The parts
 * that it does not name are empty.
 *
 * @param butHost a host of that hall or rack that the VM has to leave, or empty
 */
public record Target(String hall, String rack, String host, String butHost) {
  /** No limit. */
  public static final Target ANY = new Target("", "", "", "");

  public static Target hall(String hall) {
    return new Target(hall, "", "", "");
  }

  public static Target rackOf(Host host) {
    return new Target(host.hall(), host.rack(), "", "");
  }

  public static Target of(Host host) {
    return new Target(host.hall(), "", host.name(), "");
  }

  /** The same hall or rack, without one of its hosts. */
  public Target without(Host left) {
    return new Target(hall, rack, host, left.name());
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
            && !butHost.equals(candidate.name())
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
