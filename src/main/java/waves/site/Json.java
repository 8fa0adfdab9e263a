package waves.site;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** JSON as every file and API has it: the component {@code timeS} is the key {@code time_s}. */
public final class Json {
  /** A copy of the ledger is one string. */
  private static final StreamReadConstraints LONG_STRINGS =
      StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build();

  public static final ObjectMapper MAPPER =
      JsonMapper.builder(JsonFactory.builder().streamReadConstraints(LONG_STRINGS).build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .build();

  private Json() {}

  /** The value as indented text. */
  public static String pretty(Object value) {
    try {
      return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces the file in one step, so that a reader never sees half of it. */
  public static void write(Path file, Object value) throws IOException {
    WholeFile.write(file, partial -> Files.writeString(partial, pretty(value) + "\n"));
  }

  /** Reads a file of one value, and reports what is wrong with its content as {@link BadInput}. */
  public static <T> T read(Path file, Class<T> type) throws IOException {
    try (JsonParser parser = MAPPER.createParser(Files.readAllBytes(file))) {
      T value = MAPPER.readValue(parser, type);
      if (parser.nextToken() != null) {
        throw new BadInput(
            "%s:%d: a second JSON value begins here; join the two, or keep one"
                .formatted(file, parser.currentTokenLocation().getLineNr()));
      }
      return value;
    } catch (JsonProcessingException e) {
      throw new BadInput(file + ": " + e.getOriginalMessage(), e);
    }
  }
}
