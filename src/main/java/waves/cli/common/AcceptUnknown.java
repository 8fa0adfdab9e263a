package waves.cli.common;

import picocli.CommandLine.Option;
import waves.planner.assessment.Assessment;
import waves.scheduler.api.Verdict;

/** The option with which a script accepts the answer "not known". */
public final class AcceptUnknown {
  @Option(
      names = "--accept-unknown",
      description =
          "Where the answer is \"not known\", go by the best estimate and do not exit with 1.")
  private boolean given;

  public boolean isGiven() {
    return given;
  }

  public int exitStatus(Assessment plan) {
    if (!plan.unknowns().isEmpty() && !given) {
      return Exit.FAILED;
    }
    return plan.fits() ? Exit.OK : Exit.DOES_NOT_FIT;
  }

  /** Whether a watch may end well on this verdict. A lost guest always needs the operator. */
  public boolean accepts(Verdict verdict) {
    return given
        && verdict.notKnown()
        && verdict.caveats().stream().noneMatch(one -> one.kind() == Verdict.Kind.LOST);
  }
}
