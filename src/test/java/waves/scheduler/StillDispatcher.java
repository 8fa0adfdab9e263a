package waves.scheduler;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import waves.planner.api.AttemptView;
import waves.planner.api.Directives;
import waves.planner.api.Dispatcher;
import waves.planner.api.Outlook;
import waves.planner.api.Waits;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkReading;
import waves.planner.model.Writes;
import waves.planner.work.Obstacle;
import waves.site.Hop;

/** Admits nothing, so that a test sees requests exactly as the log left them. */
public record StillDispatcher(double remainingS, Map<String, String> blocked)
    implements Dispatcher {
  @Override
  public void sampled(String vm, double windowS, double dirtyBytes, double nowS) {}

  @Override
  public void counted(LinkReading reading, double nowS) {}

  @Override
  public double roomBytesPerS(Hop hop, double nowS) {
    return 0;
  }

  @Override
  public Directives steer(
      Collection<? extends AttemptView> moves, LinkRates usable, boolean mayAdmit, double nowS) {
    return new Directives();
  }

  @Override
  public void ended(String vm, Ending ending, String reason, double nowS) {}

  @Override
  public Outlook outlook(double nowS) {
    return new Outlook(
        remainingS,
        1,
        3,
        List.of(),
        Maps.transformValues(blocked, reason -> new Obstacle(reason, "waves limits x")),
        Map.of(),
        List.of());
  }

  @Override
  public Waits waits(double nowS) {
    return new Waits(Map.of(), null, _ -> 2);
  }

  @Override
  public Supplier<Map<String, Writes>> measured() {
    return () -> Map.of("mail", new Writes(5e6, 1 << 30));
  }
}
