package waves.planner.assessment;

import org.jspecify.annotations.Nullable;
import waves.site.Times;

/** What a link that names no MTU hides: a plan counts no packet headers on it, and agents do. */
public final class Headers {
  private Headers() {}

  /** Whether the headers that the plan leaves out would take it past its deadline. */
  public static boolean makeLate(Assessment plan) {
    Double timeS = plan.timeWithHeadersS();
    Double deadlineS = plan.deadlineS();
    return plan.fits() && timeS != null && deadlineS != null && timeS + plan.doubtS() > deadlineS;
  }

  /** One sentence on the headers that the plan leaves out, or null if it counts them all. */
  public static @Nullable String warning(Assessment plan) {
    Double timeS = plan.timeWithHeadersS();
    if (timeS == null) {
      return null;
    }
    return "not counted where site.yaml names no mtu; at 1,500 real agents take about %s%s"
        .formatted(
            Times.words(timeS),
            !plan.fits() ? "" : makeLate(plan) ? ", which does NOT fit" : ", which still fits");
  }
}
