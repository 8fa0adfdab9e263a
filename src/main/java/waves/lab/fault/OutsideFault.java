package waves.lab.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceWriter;
import waves.lab.cluster.RunFolder;
import waves.site.BadInput;

/**
 * A fault that someone else applied, such as a real partition. The audit excuses a long pause only
 * for a fault that it knows of.
 *
 * @param names the hosts or schedulers that it hit
 * @param fromS seconds since 1970
 */
public record OutsideFault(
    String what, Event.Scope scope, List<String> names, double fromS, double forS) {

  /** Above the numbers that the injector gives. */
  private static final int FIRST_ID = 1_000_000;

  public OutsideFault {
    if (!(forS >= 0 && Double.isFinite(fromS + forS))) {
      throw new BadInput("--at and --for must be numbers of seconds");
    }
  }

  /** A number that no other fault of the run has. */
  public static int newId() {
    return ThreadLocalRandom.current().nextInt(FIRST_ID, Integer.MAX_VALUE);
  }

  /** Adds it to the evidence of a lab. */
  public void record(Path runDir) throws IOException {
    if (!new RunFolder(runDir).isLab()) {
      throw new BadInput(runDir + " is not the folder of a lab");
    }
    int id = newId();
    try (var evidence = new EvidenceWriter(runDir, "outside-" + id)) {
      evidence.accept(new Event.FaultBegan(fromS, id, what, scope, names, List.of()));
      evidence.accept(new Event.FaultEnded(fromS + forS, id));
    }
  }
}
