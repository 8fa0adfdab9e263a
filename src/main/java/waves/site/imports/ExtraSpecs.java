package waves.site.imports;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import waves.site.Problems;

/** Turns the properties of Nova's flavors and aggregates into needs and labels. */
final class ExtraSpecs {
  private static final String SCOPE = "aggregate_instance_extra_specs:";

  /** Clients print {@code key='value', key='value'}, with or without the quotes. */
  private static final Pattern PROPERTY =
      Pattern.compile("([^\\s,='][^,=']*+)=(?:'([^']*+)'|(.*?)(?=, [^,=]++=|$))");

  private static final Pattern TRAIT = Pattern.compile("trait[\\w-]*:(.+)");

  private final Set<String> aggregateKeys = new TreeSet<>();
  private final Set<String> neededKeys = new HashSet<>();
  private final Set<String> unusedOfFlavors = new TreeSet<>();

  /**
   * What a flavor asks of an aggregate, and the traits that it requires. A key with no scope counts
   * if an aggregate has it, so those are read first.
   */
  List<String> needs(String properties) {
    List<String> needs = new ArrayList<>();
    for (Matcher property = PROPERTY.matcher(properties); property.find(); ) {
      String key = property.group(1);
      if (key.startsWith(SCOPE)
          || isRequiredTrait(key, value(property))
          || (!key.contains(":") && aggregateKeys.contains(key))) {
        needs.add(label(key, value(property)));
        neededKeys.add(key.replace(SCOPE, ""));
      } else {
        unusedOfFlavors.add(key + "=" + value(property));
      }
    }
    return needs;
  }

  /** An aggregate's property may list several values. */
  List<String> labels(String properties) {
    List<String> labels = new ArrayList<>();
    for (Matcher property = PROPERTY.matcher(properties); property.find(); ) {
      aggregateKeys.add(property.group(1).replace(SCOPE, ""));
      for (String value : Splitter.on(',').trimResults().split(value(property))) {
        labels.add(label(property.group(1), value));
      }
    }
    return labels;
  }

  /** Names every property that became no rule, since Nova may place servers by any of them. */
  void noteUnused(Consumer<String> notes) {
    note("Flavors'", unusedOfFlavors, notes);
    note("Aggregates'", Sets.difference(aggregateKeys, neededKeys), notes);
  }

  private static void note(String whose, Set<String> unused, Consumer<String> notes) {
    if (!unused.isEmpty()) {
      notes.accept(
          "%s properties that became no placement rule (add needs and labels for any that limits hosts): %s"
              .formatted(whose, String.join(", ", Iterables.transform(unused, Problems::quote))));
    }
  }

  static String zone(String name) {
    return Export.label("zone=" + name);
  }

  private static String value(Matcher property) {
    return property.group(property.group(2) != null ? 2 : 3);
  }

  private static boolean isRequiredTrait(String key, String value) {
    return TRAIT.matcher(key).matches() && value.equals("required");
  }

  private static String label(String key, String value) {
    return Export.label(
        isRequiredTrait(key, value)
            ? key.substring(key.indexOf(':') + 1)
            : key.replace(SCOPE, "") + "=" + value);
  }
}
