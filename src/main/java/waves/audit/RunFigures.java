package waves.audit;

import com.google.common.math.Quantiles;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import waves.audit.GuestHistory.Pause;
import waves.audit.evidence.Event;

/** Works out a night's figures from its evidence. */
final class RunFigures {
  private final RunEvidence night;
  private final List<Summary.Blocked> left = new ArrayList<>();
  private final List<Double> pausesMs = new ArrayList<>();
  private int moved;
  private int aborts;
  private int longPauses;
  private double movedBytes;
  private double sentBytes;
  private double throttleS;
  private double lastSwitchS;

  RunFigures(RunEvidence night) {
    this.night = night;
    lastSwitchS = night.startS;
    night.guests().forEach(this::countMoves);
    night.due().forEach(this::count);
  }

  Summary summary(
      double peakBudgetShare,
      Map<String, PromiseVerdict> promises,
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
        !night.site.hasEvacuation()
            ? 0
            : round(
                night.steering.deadlineS(siteS).most(Math.nextUp(endS), endS)
                    - Math.round(night.startS * 1000) / 1000.0,
                3);
    var disks = new DisksCheck(night);
    return new Summary(
        moved,
        left,
        round(timeS, 2),
        hasFloor ? round(floorS, 2) : null,
        hasFloor ? round(timeS / floorS, 4) : null,
        deadlineS,
        moved > 0 && timeS > deadlineS,
        movedBytes == 0 ? null : round(sentBytes / movedBytes, 4),
        round(sentBytes / 1e9, 2),
        movedBytes == 0 ? null : round(linkBytes / movedBytes, 4),
        round(linkBytes / 1e9, 2),
        round(disks.prepareS(), 2),
        round(disks.prepareBytes() / 1e12, 6),
        round(disks.nightBytes() / 1e12, 6),
        movedBytes == 0 ? 0 : round(ReadsCheck.referredBytes(night) / movedBytes, 4),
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
                .filter(group -> SplitPeriods.staged(night, night.members(group)))
                .count(),
        aborts,
        night.peakMoves,
        round(peakBudgetShare, 4),
        night.bytesPerRealByte,
        drains(),
        promises,
        oneHost,
        findings);
  }

  private List<Summary.Drain> drains() {
    List<Summary.Drain> all = new ArrayList<>();
    var drains = new Drains(night);
    if (Double.isFinite(night.firstEvacuatedS)) {
      all.add(
          drain(
              Summary.EVACUATION,
              night.startS,
              left,
              (guest, move) ->
                  night.behind(move.from())
                      && !night.behind(move.to())
                      && night.steering.wanted(guest.vm()).most(move.stopS(), move.resumeS()) > 0));
    }
    for (DrainHistory drain : night.drains) {
      List<Summary.Blocked> stay =
          night.guests().stream()
              .filter(guest ->
                  !guest.died() && drain.surelyHasOut(guest.host(), night.endS, night.endS))
              .map(guest -> new Summary.Blocked(guest.vm().name(), whyLeft(guest)))
              .toList();
      all.add(
          drain(
              drain.name,
              drain.asked.atS(),
              stay,
              (guest, move) ->
                  drains
                      .mayAsk(guest, move.from(), move.to(), move.stopS(), move.resumeS())
                      .anyMatch(drain::equals)));
    }
    return all;
  }

  /** A copy is tested as a move that lasts as long. One that was under way serves it at once. */
  private Summary.Drain drain(
      String name,
      double askedS,
      List<Summary.Blocked> blocked,
      BiPredicate<GuestHistory, Pause> serves) {
    var copies = new DoubleSummaryStatistics();
    var switchovers = new DoubleSummaryStatistics();
    for (GuestHistory guest : night.guests()) {
      guest.transfers.stream()
          .map(copy ->
              new Pause(copy.fromS(), copy.toS(), copy.host(), guest.destinationAt(copy.fromS())))
          .filter(copy -> serves.test(guest, copy))
          .forEach(copy -> copies.accept(night.since(Math.max(askedS, copy.stopS()))));
      guest.pauses.stream()
          .filter(move -> move.moved() && serves.test(guest, move))
          .forEach(move -> switchovers.accept(night.since(move.resumeS())));
    }
    return new Summary.Drain(
        name,
        round(night.since(askedS), 2),
        copies.getCount() == 0 ? null : round(copies.getMin(), 2),
        switchovers.getCount() == 0 ? null : round(switchovers.getMax(), 2),
        (int) switchovers.getCount(),
        blocked);
  }

  private void countMoves(GuestHistory guest) {
    int switchovers = 0;
    for (Pause pause : guest.pauses) {
      if (!pause.idle()) {
        pausesMs.add(pause.lengthS() * 1000);
      }
      longPauses += pause.downtimeS() > OneHostCheck.limitS(night, guest, pause) ? 1 : 0;
      if (pause.moved()) {
        switchovers++;
        Setting wanted =
            night.behind(pause.to())
                ? night.steering.wantedBack(guest.vm())
                : night.steering.wanted(guest.vm());
        if (night.drains.isEmpty()
            || (night.behind(pause.from()) != night.behind(pause.to())
                && wanted.most(pause.stopS(), pause.resumeS()) > 0)) {
          lastSwitchS = Math.max(lastSwitchS, pause.resumeS());
        } else if (!night.behind(pause.from()) || night.behind(pause.to())) {
          movedBytes += guest.memoryToMove();
        }
      }
    }
    aborts += Math.max(0, guest.attempts - switchovers);
    sentBytes += guest.sentBytes;
    throttleS += guest.throttleS();
  }

  private void count(GuestHistory guest) {
    if (night.behind(guest.host())) {
      left.add(new Summary.Blocked(guest.vm().name(), whyLeft(guest)));
    } else {
      moved++;
      movedBytes += guest.memoryToMove();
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
        .flatMap(group -> SplitPeriods.of(night, group).stream())
        .mapToDouble(SplitPeriods.Split::lengthS)
        .max()
        .orElse(0);
  }

  private static double round(double value, int places) {
    return BigDecimal.valueOf(value).setScale(places, RoundingMode.HALF_UP).doubleValue();
  }
}
