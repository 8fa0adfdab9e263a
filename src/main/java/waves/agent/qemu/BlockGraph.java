package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a QEMU's block nodes rest on each other. It can be read even after one has been dropped. */
public final class BlockGraph {
  /** The devices of the firmware and its variables, which travel in the stream. */
  public static final String FLASH = ".*(system|virt)\\.flash\\d+";

  public final List<String> nodes = new ArrayList<>();

  private final Map<String, Map<String, String>> children = new HashMap<>();

  /** The children of drives, devices and jobs, any of which may have the name of a node. */
  private final Map<String, Map<String, String>> ofUsers = new HashMap<>();

  /** For each drive, device or export that has a node, what it may do with that node now. */
  final List<List<String>> permissions = new ArrayList<>();

  public BlockGraph(QemuCommands qmp) throws IOException {
    JsonNode graph = qmp.call("x-debug-query-block-graph");
    Map<Long, String> names = new HashMap<>();
    Set<Long> others = new HashSet<>();
    for (JsonNode node : graph.path("nodes")) {
      names.put(node.path("id").asLong(), node.path("name").asText());
      if (node.path("type").asText().equals("block-driver")) {
        nodes.add(node.path("name").asText());
      } else {
        others.add(node.path("id").asLong());
      }
    }
    for (JsonNode edge : graph.path("edges")) {
      long parent = edge.path("parent").asLong();
      if (edge.path("name").asText().equals("root")) {
        permissions.add(edge.path("perm").valueStream().map(JsonNode::asText).toList());
      }
      (others.contains(parent) ? ofUsers : children)
          .computeIfAbsent(names.get(parent), _ -> new HashMap<>())
          .put(edge.path("name").asText(), names.get(edge.path("child").asLong()));
    }
  }

  public @Nullable String child(String parent, String role) {
    return children.getOrDefault(parent, Map.of()).get(role);
  }

  @Nullable String rootOf(String drive) {
    return ofUsers.getOrDefault(drive, Map.of()).get("root");
  }

  Collection<String> childrenOf(String parent) {
    return children.getOrDefault(parent, Map.of()).values();
  }

  /** The backing images beneath a node, at any depth. */
  Stream<String> backingsOf(String node) {
    return Stream.concat(
        Stream.ofNullable(child(node, "backing")),
        childrenOf(node).stream().flatMap(this::backingsOf));
  }

  /** The nodes above one, and then itself. Each comes after all that rest on it, and may recur. */
  Stream<String> downTo(String node) {
    return Stream.concat(
        nodes.stream().filter(above -> childrenOf(above).contains(node)).flatMap(this::downTo),
        Stream.of(node));
  }

  /**
   * The nodes beneath one that rest on no other: its own file first, and its backing chain last.
   */
  public List<String> leavesOf(String node) {
    Map<String, String> beneath = children.getOrDefault(node, Map.of());
    return beneath.isEmpty()
        ? List.of(node)
        : beneath.keySet().stream()
            .sorted(Comparator.reverseOrder())
            .flatMap(role -> leavesOf(beneath.getOrDefault(role, "")).stream())
            .toList();
  }

  /**
   * How many nodes the longest chain has, down to the file of its last image. The agent's own nodes
   * lie above a chain, and have no device.
   */
  public int depth() {
    Map<String, Integer> known = new HashMap<>();
    return nodes.stream()
        .filter(node -> !node.startsWith("waves-"))
        .mapToInt(node -> depthOf(node, known))
        .max()
        .orElse(0);
  }

  private int depthOf(String node, Map<String, Integer> known) {
    if (known.get(node) instanceof Integer depth) {
      return depth;
    }
    int depth =
        1 + childrenOf(node).stream().mapToInt(child -> depthOf(child, known)).max().orElse(0);
    known.put(node, depth);
    return depth;
  }

  /** The file that a node rests on, and how far above that it is. */
  String placeOf(String node) {
    return child(node, "file") instanceof String file ? "^" + placeOf(file) : node;
  }

  /** From now on, takes a node to be directly above the file of that place. */
  void regardAsAt(String node, String place) {
    children.put(node, Map.of("file", place.replace("^", "")));
  }

  /** The nodes that hold an image's tables and its data, by the option that names each. */
  Map<String, String> filesOf(String image) {
    Map<String, String> files = new HashMap<>(children.getOrDefault(image, Map.of()));
    files.keySet().retainAll(List.of("file", "data-file"));
    return files;
  }
}
