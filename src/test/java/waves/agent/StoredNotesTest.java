package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import waves.site.Json;

/**
 * Reads the notes that released agents wrote on seeds, set-aside images and libvirt guests in
 * mid-move. An upgraded agent finds them on its host. Never edit or remake one.
 */
class StoredNotesTest {
  /** By the first word of a note's name. */
  private static final Map<String, String> CLASSES =
      Map.of(
          "seed", "waves.agent.disk.SeedNote",
          "aside", "waves.agent.disk.Shelf$Entry",
          "domain", "waves.agent.libvirt.DomainNote");

  static List<Path> notes() throws IOException {
    try (Stream<Path> all = Files.walk(Path.of("src/test/notes"))) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("notes")
  void everyValueSurvivesBeingReadAndWrittenAgain(Path note) throws Exception {
    String kind = note.getFileName().toString().replaceFirst("-.*", "");
    Object read = Json.MAPPER.readValue(note.toFile(), Class.forName(CLASSES.get(kind)));

    assertHas(
        Json.MAPPER.readTree(Json.MAPPER.writeValueAsBytes(read)),
        Json.MAPPER.readTree(note.toFile()),
        kind);
  }

  /** Today's note may have more fields. */
  private static void assertHas(JsonNode today, JsonNode stored, String place) {
    if (stored.isObject()) {
      stored
          .properties()
          .forEach(field ->
              assertHas(
                  today.path(field.getKey()), field.getValue(), place + "." + field.getKey()));
    } else if (stored.isArray()) {
      assertThat(today.size()).as(place).isEqualTo(stored.size());
      for (int i = 0; i < stored.size(); i++) {
        assertHas(today.get(i), stored.get(i), place + "." + i);
      }
    } else {
      assertThat(today.toString()).as(place).isEqualTo(stored.toString());
    }
  }
}
