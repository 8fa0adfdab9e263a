package waves.site;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Amounts of what guests cannot share, such as pinned CPUs and huge pages, by name. A VM takes them
 * and a host has them. A name that a host leaves out limits nothing there.
 */
public record Dedicated(Map<String, Long> amounts) {
  public static final Dedicated NONE = new Dedicated(Map.of());

  /** The name for memory that is not in huge pages. */
  public static final String ORDINARY_MIB = "mib";

  private static final Pattern AMOUNT = Pattern.compile("(\\w{1,64})=(\\d{1,12})");

  public Dedicated {
    amounts = ImmutableSortedMap.copyOf(amounts);
  }

  public static Dedicated of(Map<String, Long> amounts) {
    return amounts.isEmpty() ? NONE : new Dedicated(amounts);
  }

  /** Reads what {@link #toString} writes. */
  @JsonCreator
  public static Dedicated parse(String text) {
    Map<String, Long> amounts = new HashMap<>();
    for (String word : Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().split(text)) {
      Matcher amount = AMOUNT.matcher(word);
      if (!amount.matches()
          || amounts.put(amount.group(1), Long.valueOf(amount.group(2))) != null) {
        throw new BadInput("must give each name one whole number, as in cpus=4 huge2048k_mib=8192");
      }
    }
    return of(amounts);
  }

  public boolean isEmpty() {
    return amounts.isEmpty();
  }

  /** What a host has left once these are taken so many times. -1 gives them back. */
  public Dedicated less(Dedicated taken, int times) {
    return isEmpty() || taken.isEmpty()
        ? this
        : of(
            Maps.toMap(
                amounts.keySet(),
                name ->
                    amounts.getOrDefault(name, 0L) - times * taken.amounts.getOrDefault(name, 0L)));
  }

  /** The largest share that a host lacks of any amount that is wanted: 0 if it has them all. */
  public double lack(Dedicated wanted) {
    double most = 0;
    for (var each : wanted.amounts.entrySet()) {
      long amount = each.getValue();
      if (amount > 0 && amounts.get(each.getKey()) instanceof Long own) {
        most = Math.max(most, (double) (amount - own) / (double) amount);
      }
    }
    return most;
  }

  public boolean hasHugePages() {
    return amounts.keySet().stream().anyMatch(name -> name.contains("huge"));
  }

  /**
   * What a guest takes that is worth counting. Ordinary memory is only where there are huge pages.
   */
  public Dedicated taken(boolean amongHugePages) {
    return amongHugePages ? this : of(Maps.filterKeys(amounts, name -> !name.equals(ORDINARY_MIB)));
  }

  /**
   * The limits of a host that has these amounts, for the names that guests use. Ordinary memory
   * needs a limit of its own only beside huge pages.
   *
   * @param reserve the share of ordinary memory that the host keeps for itself
   */
  public Dedicated offered(Set<String> used, double reserve) {
    Map<String, Long> limits = new HashMap<>(stating(used).amounts);
    limits.remove(ORDINARY_MIB);
    if (hasHugePages() && amounts.get(ORDINARY_MIB) instanceof Long mib) {
      limits.put(ORDINARY_MIB, (long) (mib * (1 - reserve)));
    }
    return of(limits);
  }

  /** These amounts, and the other's for each name that these leave out. */
  public Dedicated orElse(Dedicated other) {
    Map<String, Long> both = new HashMap<>(other.amounts);
    both.putAll(amounts);
    return of(both);
  }

  /** Exactly these names, with 0 for each that it leaves out. */
  private Dedicated stating(Set<String> names) {
    return of(Maps.toMap(names, name -> amounts.getOrDefault(name, 0L)));
  }

  @JsonValue
  @Override
  public String toString() {
    return Joiner.on(' ').withKeyValueSeparator('=').join(amounts);
  }
}
