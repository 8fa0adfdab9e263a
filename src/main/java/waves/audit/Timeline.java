package waves.audit;

import java.util.List;
import waves.audit.evidence.Event;
import waves.site.Link;
import waves.site.Site;

/** What a night's evidence shows over time, for reports. Times are on the evidence's clock. */
public record Timeline(RunEvidence night) {
  /** One link's mean bytes a second in a span, in the migration's direction. */
  public record Load(double migration, double chatter, double tenants, double budget) {}

  public Site site() {
    return night.site;
  }

  public double startS() {
    return night.startS;
  }

  public double endS() {
    return night.endS;
  }

  /** The guests that started in the hall to be emptied. */
  public List<GuestHistory> due() {
    return night.due();
  }

  /** The setup, the requests and the beginnings of faults, in time order. */
  public List<Event> interventions() {
    return night.interventions;
  }

  public Load load(Link link, double fromS, double toS) {
    LinkHistory history = night.link(link);
    double spanS = toS - fromS;
    return new Load(
        history.forth().bytes(fromS, toS) / spanS,
        (history.chatter().upTo(toS) - history.chatter().upTo(fromS)) / spanS,
        (history.tenants().upTo(toS) - history.tenants().upTo(fromS)) / spanS,
        night.steering.budgetBytesPerS(link).most(fromS, toS));
  }
}
