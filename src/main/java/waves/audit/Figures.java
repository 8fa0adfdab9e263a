package waves.audit;

import com.google.common.math.Quantiles;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import waves.audit.GuestHistory.Pause;
import waves.audit.evidence.Event;

/** Works out a night's figures from its evidence. */
final class Figures {
  private final Night night;
  private final List<Summary.Blocked> left = new ArrayList<>();
  private final List<Double> pausesMs = new ArrayList<>();
  private int moved;
  private int aborts;
  private int longPauses;
  private double movedBytes;
  private double sentBytes;
  private double throttleS;
  private double lastSwitchS;

  Figures(Night night) {
    this.night = night;
    lastSwitchS = night.startS;
    night.due().forEach(this::count);
  }

  Summary summary(
      double peakBudgetShare,
      Map<String, Verdict> promises,
      Summary.OneHost oneHost,
      Map<String, List<String>> findings) {
    double timeS = night.since(lastSwitchS);
    double floorS = night.world.floorS();
    boolean hasFloor = Double.isFinite(floorS) && floorS > 0;
    double endS = night.endS;
    double linkBytes = linkBytes();
    long startMs =
        Math.round(
            Math.max(night.startS, night.steering.startS().most(night.startS, night.startS))
                * 1000);
    double siteS = night.site.evacuation().deadlineEpochMs(startMs) / 1000.0;
    double deadlineS =
        round(
            night.steering.deadlineS(siteS).most(Math.nextUp(endS), endS)
                - Math.round(night.startS * 1000) / 1000.0,
            3);
    return new Summary(
        moved,
        left,
        round(timeS, 2),
        hasFloor ? round(floorS, 2) : null,
        hasFloor ? round(timeS / floorS, 4) : null,
        deadlineS,
        moved > 0 && timeS > deadlineS,
        moved == 0 ? null : round(sentBytes / movedBytes, 4),
        round(sentBytes / 1e9, 2),
        moved == 0 ? null : round(linkBytes / movedBytes, 4),
        round(linkBytes / 1e9, 2),
        pauseMs(50),
        pauseMs(99),
        pauseMs(100),
        longPauses,
        round(throttleS, 1),
        round(chatterBytes() / 1e12, 4),
        round(crowdedBytes() / 1e9, 2),
        round(longestSplitS(), 2),
        (int)
            night.groups.names().stream()
                .filter(group -> Splits.staged(night, night.members(group)))
                .count(),
        aborts,
        night.peakMoves,
        round(peakBudgetShare, 4),
        night.bytesPerRealByte,
        promises,
        oneHost,
        findings);
  }

  private void count(GuestHistory guest) {
    int switchovers = 0;
    for (Pause pause : guest.pauses) {
      pausesMs.add(pause.lengthS() * 1000);
      longPauses += pause.lengthS() > OneHostCheck.limitS(night, guest, pause) ? 1 : 0;
      if (pause.moved()) {
        switchovers++;
        lastSwitchS = Math.max(lastSwitchS, pause.resumeS());
      }
    }
    aborts += Math.max(0, guest.attempts - switchovers);
    sentBytes += guest.sentBytes;
    throttleS += guest.throttleS();
    if (night.behind(guest.host())) {
      left.add(new Summary.Blocked(guest.vm().name(), whyLeft(guest)));
    } else {
      moved++;
      movedBytes += guest.vm().memoryBytes();
    }
  }

  private static String whyLeft(GuestHistory guest) {
    Event.StatusRead last = guest.lastRead();
    if (guest.died()) {
      return "a fault killed it";
    } else if (last != null && !last.reason().isBlank()) {
      return last.reason();
    } else if (last != null && last.standing() == Event.Standing.UNREQUESTED) {
      return "it was cancelled or never asked for";
    }
    return "the run ended before it moved";
  }

  private double pauseMs(int percentile) {
    return pausesMs.isEmpty()
        ? 0
        : round(Quantiles.percentiles().index(percentile).compute(pausesMs), 1);
  }

  private double linkBytes() {
    return night.links.stream()
        .flatMap(link -> Stream.of(link.forth(), link.back()))
        .mapToDouble(traffic -> traffic.bytes(night.startS, night.endS))
        .sum();
  }

  private double chatterBytes() {
    return night.links.stream()
        .mapToDouble(link -> link.chatter().upTo(lastSwitchS) - link.chatter().upTo(night.startS))
        .sum();
  }

  private double crowdedBytes() {
    return night.links.stream().mapToDouble(l -> l.crowdedBytes(night.startS, night.endS)).sum();
  }

  private double longestSplitS() {
    return night.groups.names().stream()
        .flatMap(group -> Splits.of(night, group).stream())
        .mapToDouble(Splits.Split::lengthS)
        .max()
        .orElse(0);
  }

  private static double round(double value, int places) {
    return BigDecimal.valueOf(value).setScale(places, RoundingMode.HALF_UP).doubleValue();
  }
}
