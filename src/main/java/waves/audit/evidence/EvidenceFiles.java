package waves.audit.evidence;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The {@code evidence} folder of a run: one file for each life of each witness. */
public final class EvidenceFiles {
  public static final int VERSION = 1;
  public static final String FOLDER = "evidence";
  static final String SUFFIX = ".jsonl";

  private static final JsonMapper JSON =
      JsonMapper.builder().disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE).build();
  static final ObjectWriter WRITER = JSON.writerFor(Event.class);
  private static final ObjectReader READER = JSON.readerFor(Event.class);

  private EvidenceFiles() {}

  /** Each file's events, up to its first torn line. A file cut short so lacks its closing event. */
  public static List<List<Event>> read(Path runDir) throws IOException {
    List<List<Event>> records = new ArrayList<>();
    try (Stream<Path> files = Files.list(runDir.resolve(FOLDER))) {
      for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX)).sorted().toList()) {
        records.add(readFile(file));
      }
    }
    return records;
  }

  /** One whole line of a record. */
  public static Event parse(String line) throws IOException {
    return READER.readValue(line);
  }

  /** Begins a record, in place of any that was begun so under the same name. */
  public static SequenceWriter replace(Path runDir, String witness) throws IOException {
    Files.createDirectories(runDir.resolve(FOLDER));
    return WRITER.withRootValueSeparator("\n").writeValues(of(runDir, witness).toFile());
  }

  /** The record that {@link #replace} begins. */
  public static Path of(Path runDir, String witness) {
    return runDir.resolve(FOLDER).resolve(witness + SUFFIX);
  }

  private static List<Event> readFile(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    try (var lines =
        new BufferedReader(
            new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        events.add(parse(line));
      }
    } catch (JacksonException torn) {
      return events;
    }
    return events;
  }
}
