package waves.net;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import waves.site.BadInput;

/**
 * {@code cluster.json}: where the schedulers are, and where the credentials are kept. Other keys
 * are ignored. It is read with the streaming parser, since data binding would double an agent's
 * classes.
 */
public record ClusterFile(List<Scheduler> schedulers, Path credentials) {

  /**
   * Where a scheduler's machine stands: it is a host of the inventory, or is in a hall and perhaps
   * a rack. What is not known is empty.
   */
  public record Place(String host, String hall, String rack) {
    public static final Place UNKNOWN = new Place("", "", "");

    /** Refuses a rack with no hall, since halls may share the names of racks. */
    public Place {
      expect(rack.isEmpty() || !hall.isEmpty(), "a scheduler with a 'rack' also needs its 'hall'");
      expect(
          host.isEmpty() || hall.isEmpty(),
          "give a scheduler either a 'host', or a 'hall' and a 'rack'");
    }
  }

  /**
   * A scheduler, and the addresses at which its peers, the agents and API clients reach it.
   *
   * @param place as far as the file declares it
   */
  public record Scheduler(String id, Address raft, Address agent, Address api, Place place) {
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public Scheduler(String id, Address raft, Address agent, Address api) {
      this(id, raft, agent, api, Place.UNKNOWN);
    }

    static boolean isId(String text) {
      return ID.matcher(text).matches();
    }

    /** Refuses an id that could not be a file name. */
    public Scheduler {
      if (!isId(id)) {
        throw new IllegalArgumentException(
            "scheduler id '" + id + "' must be 1 to 63 letters, digits, '.', '_' or '-'");
      }
    }
  }

  /** Refuses an empty list and repeated ids. */
  public ClusterFile {
    schedulers = List.copyOf(schedulers);
    if (schedulers.isEmpty()) {
      throw new IllegalArgumentException("'schedulers' lists no scheduler");
    }
    Set<String> ids = new HashSet<>();
    for (Scheduler scheduler : schedulers) {
      if (!ids.add(scheduler.id())) {
        throw new IllegalArgumentException("scheduler '" + scheduler.id() + "' is listed twice");
      }
    }
  }

  /** Reads a cluster file. A relative credentials folder is taken from the file's own folder. */
  public static ClusterFile read(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new BadInput(file + ": no such cluster file");
    }
    return parse(Files.readAllBytes(file), file);
  }

  /** Reads the content of a cluster file that is, or will be, at this path. */
  public static ClusterFile parse(byte[] content, Path file) throws IOException {
    try (JsonParser json = new JsonFactory().createParser(content)) {
      try {
        return parse(json, file.toAbsolutePath());
      } catch (IllegalArgumentException | JsonProcessingException e) {
        String cause =
            e instanceof JsonProcessingException p ? p.getOriginalMessage() : e.getMessage();
        throw new BadInput(file + ":" + json.currentLocation().getLineNr() + ": " + cause, e);
      }
    }
  }

  /** The scheduler with this id. */
  public Scheduler scheduler(String id) {
    return schedulers.stream()
        .filter(scheduler -> scheduler.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new BadInput("the cluster file has no scheduler '" + id + "'"));
  }

  /** The file's content, for a JSON writer. The caller may add keys. */
  public Map<String, Object> toJson() {
    List<Map<String, String>> entries = new ArrayList<>();
    for (Scheduler scheduler : schedulers) {
      Map<String, String> entry = new LinkedHashMap<>();
      entry.put("id", scheduler.id());
      entry.put("raft", scheduler.raft().toString());
      entry.put("agent", scheduler.agent().toString());
      entry.put("api", scheduler.api().toString());
      entry.put("host", scheduler.place().host());
      entry.put("hall", scheduler.place().hall());
      entry.put("rack", scheduler.place().rack());
      entry.values().removeIf(String::isEmpty);
      entries.add(entry);
    }
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("schedulers", entries);
    json.put("credentials", credentials.toString());
    return json;
  }

  private static ClusterFile parse(JsonParser json, Path file) throws IOException {
    List<Scheduler> schedulers = new ArrayList<>();
    String credentials = "credentials";
    expect(json.nextToken() == JsonToken.START_OBJECT, "expected a JSON object");
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      JsonToken value = json.nextToken();
      switch (key) {
        case "credentials" -> {
          expect(value == JsonToken.VALUE_STRING, "'credentials' must be a folder's path");
          credentials = json.getText();
        }
        case "schedulers" -> {
          expect(value == JsonToken.START_ARRAY, "'schedulers' must be a list");
          while (json.nextToken() != JsonToken.END_ARRAY) {
            schedulers.add(parseScheduler(json));
          }
        }
        default -> json.skipChildren();
      }
    }
    return new ClusterFile(schedulers, file.resolveSibling(credentials));
  }

  private static Scheduler parseScheduler(JsonParser json) throws IOException {
    expect(json.currentToken() == JsonToken.START_OBJECT, "a scheduler must be a JSON object");
    Map<String, String> fields = new HashMap<>();
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      if (json.nextToken().isScalarValue()) {
        fields.put(key, json.getText());
      }
      json.skipChildren();
    }
    return new Scheduler(
        field(fields, "id"),
        Address.parse(field(fields, "raft")),
        Address.parse(field(fields, "agent")),
        Address.parse(field(fields, "api")),
        new Place(
            fields.getOrDefault("host", ""),
            fields.getOrDefault("hall", ""),
            fields.getOrDefault("rack", "")));
  }

  private static String field(Map<String, String> fields, String key) {
    String value = fields.get(key);
    if (value == null) {
      throw new IllegalArgumentException("a scheduler has no '" + key + "'");
    }
    return value;
  }

  private static void expect(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
