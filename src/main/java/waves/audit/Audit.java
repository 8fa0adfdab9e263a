package waves.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import waves.audit.evidence.EvidenceFiles;
import waves.site.BadInput;
import waves.world.WorldReader;

/** Gives one verdict for each promise, and the figures of the run. */
public final class Audit {
  /** The folder of a run that holds the site as it was run, already shrunk. */
  public static final String SITE_FOLDER = "site";

  private Audit() {}

  public static Summary judge(Path runDir) throws IOException {
    return judge(read(runDir));
  }

  public static RunEvidence read(Path runDir) throws IOException {
    for (String folder : List.of(SITE_FOLDER, EvidenceFiles.FOLDER)) {
      if (!Files.isDirectory(runDir.resolve(folder))) {
        throw new BadInput(runDir + " is not the folder of a run: it has no " + folder + "/");
      }
    }
    return new RunEvidence(
        WorldReader.read(runDir.resolve(SITE_FOLDER)), EvidenceFiles.read(runDir));
  }

  public static Summary judge(RunEvidence night) {
    return judge(night, 1);
  }

  /** The verdicts are of the whole run, and the figures of one of its evacuations, from 1. */
  public static Summary judge(RunEvidence night, int evacuation) {
    var oneHost = new OneHostCheck(night);
    var budget = new BudgetCheck(night);
    var disks = new DisksCheck(night);
    Map<String, Findings> checks = new LinkedHashMap<>();
    checks.put(Summary.ONE_HOST, disks.keepsWrites(oneHost.findings));
    checks.put("budget", ReadsCheck.keepsLimits(night, budget.findings));
    checks.put(
        "durable",
        DrainsCheck.onEach(night, inEach(night, DurableCheck::check), DrainsCheck::durable));
    checks.put(
        "progress",
        DrainsCheck.onEach(night, inEach(night, ProgressCheck::check), DrainsCheck::progress));
    checks.put("affinity", inEach(night, new AffinityCheck()::check));
    checks.put("tenants", ReadsCheck.keepsOptOuts(night, TenantsCheck.check(night)));
    checks.put(
        "safe-racks", SafeRacksCheck.withEmptyHosts(night, inEach(night, SafeRacksCheck::check)));
    checks.put("placement", disks.keepsSpace(PlacementCheck.check(night)));
    checks.put("windows", inEach(night, WindowsCheck::check));
    Map<String, PromiseVerdict> verdicts = new LinkedHashMap<>();
    Map<String, List<String>> grounds = new LinkedHashMap<>();
    checks.forEach((promise, findings) -> {
      verdicts.put(promise, findings.verdict());
      if (findings.verdict() != PromiseVerdict.HELD) {
        grounds.put(promise, findings.grounds());
      }
    });
    return new RunFigures(night.evacuation(evacuation))
        .summary(budget.peakShare, verdicts, oneHost.counts(), grounds);
  }

  /** For a promise that depends on which hall is being emptied. */
  private static Findings inEach(RunEvidence run, Function<RunEvidence, Findings> check) {
    Findings findings = check.apply(run.evacuation(1));
    for (int number = 2; number <= run.evacuations.size(); number++) {
      findings.add("in evacuation " + number + ", ", check.apply(run.evacuation(number)));
    }
    return findings;
  }
}
