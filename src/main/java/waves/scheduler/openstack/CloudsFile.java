package waves.scheduler.openstack;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;
import waves.site.BadInput;
import waves.site.CsvTable;
import waves.site.Json;
import waves.site.Problems;

/**
 * Finds one cloud's settings as OpenStack's own clients do. No message quotes a file's values.
 *
 * @param file if null, the usual places are searched
 * @param region if not null, it outranks the file's
 */
public record CloudsFile(
    String name, @Nullable Path file, @Nullable String region, Map<String, String> environment) {
  private static final int MOST_DEPTH = 12;

  /** Reads the files afresh, so that credentials can be rotated. */
  CloudSettings read() throws IOException {
    Path main =
        Optional.ofNullable(file)
            .or(() -> find("OS_CLIENT_CONFIG_FILE", "clouds", usualFolders()))
            .orElseThrow(() ->
                new BadInput(
                    "No clouds.yaml is in any of %s. Give --clouds FILE."
                        .formatted(usualFolders())));
    List<Path> folders = new ArrayList<>(file == null ? usualFolders() : List.of());
    folders.addFirst(main.toAbsolutePath().resolveSibling(""));
    JsonNode clouds = load(main).path("clouds");
    if (!(clouds.get(name) instanceof ObjectNode own)) {
      throw new BadInput(
          "%s has no cloud %s, only %s."
              .formatted(main, Problems.quote(name), ImmutableList.copyOf(clouds.fieldNames())));
    }
    ObjectNode all = Json.MAPPER.createObjectNode();
    if (own.has("profile")
        && find("", "clouds-public", folders).orElse(null) instanceof Path shared) {
      merge(all, load(shared).path("public-clouds").path(own.get("profile").asText()));
    }
    merge(all, own);
    if (find("OS_CLIENT_SECURE_FILE", "secure", folders).orElse(null) instanceof Path secure) {
      merge(all, load(secure).path("clouds").path(name));
    }
    chooseRegion(all);
    return new CloudSettings("%s, cloud %s".formatted(main, Problems.quote(name)), all);
  }

  /** An entry of {@code regions} is a name, or a name with settings of its own. */
  private void chooseRegion(ObjectNode all) {
    if (region != null) {
      all.put("region_name", region);
    }
    for (JsonNode entry : all.path("regions")) {
      String named = entry.path("name").asText(entry.asText());
      if (all.path("regions").size() == 1 && !all.has("region_name")) {
        all.put("region_name", named);
      }
      if (named.equals(all.path("region_name").asText())) {
        merge(all, entry.path("values"));
      }
    }
  }

  private List<Path> usualFolders() {
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    return List.of(
        Path.of("").toAbsolutePath(),
        Path.of(environment.getOrDefault("XDG_CONFIG_HOME", home + "/.config"), "openstack"),
        Path.of("/etc/openstack"));
  }

  private Optional<Path> find(String variable, String stem, List<Path> folders) {
    return Optional.ofNullable(environment.get(variable))
        .map(Path::of)
        .or(() ->
            folders.stream()
                .flatMap(folder ->
                    Stream.of(".yaml", ".yml", ".json").map(end -> folder.resolve(stem + end)))
                .filter(Files::exists)
                .findFirst());
  }

  private static void merge(ObjectNode into, JsonNode from) {
    from.forEachEntry((written, value) -> {
      String key = written.replace('-', '_');
      if (value.isObject()) {
        merge(into.get(key) instanceof ObjectNode part ? part : into.putObject(key), value);
      } else if (!value.isNull()) {
        into.set(key, value);
      }
    });
  }

  /** The parser's own message is left out, since it may quote a password. */
  private static JsonNode load(Path path) throws IOException {
    var problems = new Problems();
    CsvTable.readable(path, 1 << 20, problems);
    problems.throwIfAny();
    var options = new LoaderOptions();
    options.setMergeOnCompose(true);
    try (Reader reader = new UnicodeReader(Files.newInputStream(path))) {
      return tree(new Yaml(options).compose(reader), 0);
    } catch (YAMLException e) {
      long line =
          e instanceof MarkedYAMLException marked && marked.getProblemMark() != null
              ? marked.getProblemMark().getLine() + 1L
              : 0;
      throw new BadInput(new Problems.Place(path.toString(), line) + ": is not YAML");
    }
  }

  /** Every scalar stays as it was written, so that a password such as 0123 is no number. */
  private static JsonNode tree(@Nullable Node node, int depth) {
    if (node instanceof MappingNode map && depth < MOST_DEPTH) {
      ObjectNode object = Json.MAPPER.createObjectNode();
      map.getValue()
          .forEach(pair ->
              object.set(
                  tree(pair.getKeyNode(), MOST_DEPTH).asText(),
                  tree(pair.getValueNode(), depth + 1)));
      return object;
    } else if (node instanceof SequenceNode list && depth < MOST_DEPTH) {
      return Json.MAPPER
          .createArrayNode()
          .addAll(Lists.transform(list.getValue(), item -> tree(item, depth + 1)));
    }
    return node instanceof ScalarNode scalar && !scalar.getTag().equals(Tag.NULL)
        ? TextNode.valueOf(scalar.getValue())
        : Json.MAPPER.nullNode();
  }

  @Override
  public String toString() {
    return name;
  }
}
