package waves.cli.status;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.common.ClientCommand;
import waves.cli.common.Exit;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Cursor;
import waves.scheduler.api.EventReader;
import waves.site.Json;

@Command(
    name = "events",
    description = "Print what the log has decided, in order, one JSON line each.")
final class EventsCommand extends ClientCommand {
  @Option(names = "--follow", description = "Then wait for more, through any failover.")
  boolean follow;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description =
          "Go on from the line with this cursor or index. Default: from the first event, or the"
              + " present state if that is no longer kept.")
  @Nullable String after;

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    // Names survive any locale, and cannot steer a terminal.
    ObjectWriter json = Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);
    EventReader events = client.events(after == null ? null : Cursor.parse(after));
    PrintWriter err = spec.commandLine().getErr();
    events.copy(
        follow, line -> print(json, line), outage -> err.println("Still trying. " + outage));
    return Exit.OK;
  }

  private boolean print(ObjectWriter json, JsonNode line) {
    PrintWriter out = spec.commandLine().getOut();
    try {
      out.println(json.writeValueAsString(line));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    return !out.checkError();
  }
}
