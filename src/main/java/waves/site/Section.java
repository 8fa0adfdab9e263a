package waves.site;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import waves.site.Problems.Place;

/** A YAML mapping with known keys. Values stay text until asked for, and keep their lines. */
final class Section {
  private final Map<String, Node> values = new LinkedHashMap<>();
  private final Place place;
  private final Problems problems;
  private final Numbers numbers;

  /**
   * Set once the whole section has been reported, after which its keys are not missed one by one.
   */
  private final boolean reported;

  Section(@Nullable Node node, Place place, List<String> keys, Problems problems, Numbers numbers) {
    this.place = place;
    this.problems = problems;
    this.numbers = numbers;
    this.reported = !(node instanceof MappingNode);
    if (node instanceof MappingNode mapping) {
      mapping.getValue().forEach(entry -> put(entry, keys));
    } else if (node != null) {
      problems.add(placeOf(node), "expected the settings " + String.join(", ", keys));
    }
  }

  Place place() {
    return place;
  }

  Place place(String key) {
    Node node = values.get(key);
    return node == null ? place : placeOf(node);
  }

  boolean has(String key) {
    return values.containsKey(key);
  }

  /** The value through a parser that throws {@link BadInput}; a stand-in if it is reported. */
  <T> T parsed(String key, Function<String, T> parser, T standIn) {
    Node node = required(key);
    try {
      return node == null ? standIn : parser.apply(scalar(node));
    } catch (BadInput e) {
      problems.add(place(key), key + ": " + e.getMessage());
      return standIn;
    }
  }

  void refuse(String key, String why) {
    problems.add(place(key), key + " " + why);
  }

  String text(String key) {
    return parsed(key, text -> text, "");
  }

  double number(String key) {
    return parsed(key, text -> numbers.parse(place(key), key, text), Numbers.STAND_IN);
  }

  List<String> texts(String key) {
    return items(key).stream().map(item -> item instanceof ScalarNode ? scalar(item) : "").toList();
  }

  /** A list, or one value that stands for a list of one. */
  List<String> oneOrMore(String key) {
    return values.get(key) instanceof SequenceNode ? texts(key) : List.of(text(key));
  }

  Section section(String key, List<String> keys) {
    return new Section(required(key), place(key), keys, problems, numbers);
  }

  List<Section> sections(String key, List<String> keys) {
    return items(key).stream()
        .map(item -> new Section(item, placeOf(item), keys, problems, numbers))
        .toList();
  }

  private void put(NodeTuple entry, List<String> keys) {
    Place at = placeOf(entry.getKeyNode());
    String written = entry.getKeyNode() instanceof ScalarNode name ? name.getValue() : "";
    String key = CsvTable.key(written);
    if (!keys.contains(key)) {
      problems.unknown(at, "setting", written, keys);
    } else if (values.putIfAbsent(key, entry.getValueNode()) != null) {
      problems.add(at, key + " is set twice");
    }
  }

  private List<Node> items(String key) {
    Node node = required(key);
    if (node instanceof SequenceNode sequence) {
      return sequence.getValue();
    }
    if (node != null) {
      problems.add(place(key), key + " must be a list");
    }
    return List.of();
  }

  private @Nullable Node required(String key) {
    if (!reported && !has(key)) {
      problems.add(place, key + " is missing");
    }
    return values.get(key);
  }

  private Place placeOf(Node node) {
    return new Place(place.file(), node.getStartMark().getLine() + 1L);
  }

  private static String scalar(Node node) {
    if (node instanceof ScalarNode scalar) {
      return Row.trim(scalar.getValue());
    }
    throw new BadInput("expected a single value");
  }
}
