package waves.lab.client;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.EvidenceFiles;
import waves.audit.evidence.EvidenceWriter;
import waves.control.proto.Command;
import waves.lab.cluster.RunFolder;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.site.Site;
import waves.site.SiteReader;

/** The commands that people give a lab. Each is a witness of its own, named after its id. */
public final class ByHand {
  private final RunFolder folder;
  private final Set<String> checked = new HashSet<>();

  public ByHand(RunFolder folder) {
    this.folder = folder;
  }

  /** Sends a command that has an id, and leaves a record of it. */
  public Ack send(ApiClient api, Command.Builder command) throws IOException {
    boolean repeat = isRecorded(command.getId());
    try (var evidence = new EvidenceWriter(folder.path(), witness(command.getId()))) {
      var client = new Client(api, evidence, Suppliers.memoize(this::site));
      return client.request(command, repeat).ack();
    }
  }

  /** Tells the audit, once each, of the commands in a cluster's history that left no record. */
  public synchronized void noteUnwitnessed(
      List<waves.scheduler.api.Action> history, Consumer<Event> evidence) throws IOException {
    for (var logged : history) {
      if (logged.accepted()
          && !logged.kind().equals("survey")
          && checked.add(logged.id())
          && !isRecorded(logged.id())) {
        List<Action> mayBe =
            switch (logged.kind()) {
              case "evacuate" -> List.of(Action.EVACUATE);
              case "set_budget" -> List.of(Action.BUDGET);
              case "set_vm_limits" -> List.of(Action.MAX_DOWNTIME, Action.MAX_THROTTLE);
              default -> List.of();
            };
        evidence.accept(new Event.Unwitnessed(logged.epochMs() / 1e3, logged.detail(), mayBe));
      }
    }
  }

  private Site site() {
    try {
      return SiteReader.read(folder.site());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isRecorded(String id) throws IOException {
    Path evidence = Files.createDirectories(folder.path().resolve(EvidenceFiles.FOLDER));
    try (DirectoryStream<Path> files = Files.newDirectoryStream(evidence, witness(id) + ".*")) {
      return files.iterator().hasNext();
    }
  }

  private static String witness(String id) {
    return "client-" + Hashing.farmHashFingerprint64().hashUnencodedChars(id);
  }
}
