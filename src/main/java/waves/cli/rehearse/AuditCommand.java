package waves.cli.rehearse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import waves.audit.Audit;
import waves.audit.Summary;
import waves.cli.common.Exit;
import waves.cli.common.Output;
import waves.cli.text.SummaryText;

@Command(name = "audit", description = "Judge a run's records: one verdict for each promise.")
final class AuditCommand implements Callable<Integer> {
  @Mixin Output output;

  @Parameters(paramLabel = "DIR", description = "The --out folder of a lab run or a simulation.")
  Path runDir;

  @Override
  public Integer call() throws IOException {
    Summary summary = Audit.judge(runDir);
    output.print(summary, out -> SummaryText.print(summary, out));
    return summary.allHeld() ? Exit.OK : Exit.FAILED;
  }
}
