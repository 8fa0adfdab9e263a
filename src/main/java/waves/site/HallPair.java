package waves.site;

/** The hall that a move leaves and the one that it enters, which may be the same. */
public record HallPair(String from, String to) {
  public static HallPair of(Host from, Host to) {
    return new HallPair(from.hall(), to.hall());
  }

  /** Whether the move stays in its hall, and so uses no link. */
  public boolean isLocal() {
    return from.equals(to);
  }

  public HallPair reversed() {
    return new HallPair(to, from);
  }

  /** A record's own is several times slower in a command, which has no optimising compiler. */
  @Override
  public boolean equals(Object other) {
    return other instanceof HallPair pair && from.equals(pair.from) && to.equals(pair.to);
  }

  @Override
  public int hashCode() {
    return 31 * from.hashCode() + to.hashCode();
  }
}
