package waves.site.imports;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns the properties of Nova's flavors and aggregates into needs and labels. */
final class ExtraSpecs {
  private static final String SCOPE = "aggregate_instance_extra_specs:";

  /** Clients print {@code key='value', key='value'}, with or without the quotes. */
  private static final Pattern PROPERTY =
      Pattern.compile("([^\\s,='][^,=']*+)=(?:'([^']*+)'|(.*?)(?=, [^,=]++=|$))");

  private static final Pattern TRAIT = Pattern.compile("trait[\\w-]*:(.+)");

  private ExtraSpecs() {}

  /** What a flavor asks of an aggregate, and the traits that it requires. */
  static List<String> needs(String properties) {
    List<String> needs = new ArrayList<>();
    for (Matcher property = PROPERTY.matcher(properties); property.find(); ) {
      String key = property.group(1);
      if (key.startsWith(SCOPE) || isRequiredTrait(key, value(property))) {
        needs.add(label(key, value(property)));
      }
    }
    return needs;
  }

  /** An aggregate's property may list several values. */
  static List<String> labels(String properties) {
    List<String> labels = new ArrayList<>();
    for (Matcher property = PROPERTY.matcher(properties); property.find(); ) {
      for (String value : Splitter.on(',').trimResults().split(value(property))) {
        labels.add(label(property.group(1), value));
      }
    }
    return labels;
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
