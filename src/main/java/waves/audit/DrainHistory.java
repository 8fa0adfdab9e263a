package waves.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.DrainShown;
import waves.audit.evidence.Event.DrainsRead;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Request;
import waves.site.Host;
import waves.site.Site;
import waves.site.Store;

/**
 * One drain of hosts, as its clients know it. A command takes effect between its sending and its
 * answer, so each question has two forms: what may be so, and what surely is.
 */
final class DrainHistory {
  /** How the hosts of one command's inventory differ from the true ones. */
  private record Files(Request given, Set<String> leftOut, Set<String> invented) {
    static Stream<Files> among(List<Request> requests) {
      return requests.stream()
          .filter(
              one -> Set.of(Action.HALLS, Action.LEAVE_OUT, Action.INVENT).contains(one.action()))
          .collect(groupingBy(one -> List.of(one.sentS(), one.atS())))
          .values()
          .stream()
          .map(parts ->
              new Files(
                  parts.getFirst(), named(parts, Action.LEAVE_OUT), named(parts, Action.INVENT)));
    }

    private static Set<String> named(List<Request> parts, Action action) {
      return parts.stream()
          .filter(one -> one.action() == action)
          .flatMap(one -> one.names().stream())
          .collect(ImmutableSet.toImmutableSet());
    }
  }

  final Request asked;
  final String name;
  final Set<String> hosts;
  final int atOnce;

  /** Empty where it names none. */
  final List<String> toHalls;

  /** Whether its guests are to return to their hosts. */
  final boolean putsBack;

  /** Whether it surely opened a drain, and did not repeat one that was open. */
  final boolean certain;

  /** The commands that may have reached it, the cancels of VMs among them. */
  private final List<Request> later;

  private final List<DrainsRead> reads;
  private final Set<String> perhapsUnlisted;

  /** The most hosts that the files can have given it when it was asked for. */
  private final int mostListed;

  private final Map<String, Double> perhapsBackS = new HashMap<>();
  private final Map<String, Double> surelyBackS = new HashMap<>();
  private final Map<String, Double> seenOutS = new HashMap<>();

  private DrainHistory(
      Request asked, boolean certain, List<Request> requests, List<DrainsRead> reads) {
    this.asked = asked;
    this.certain = certain;
    this.reads = reads;
    name = asked.names().getFirst();
    hosts = ImmutableSet.copyOf(Iterables.skip(asked.names(), 1));
    // A drain of no listed host is refused.
    List<Files> inForce =
        perhapsInForce(asked, requests).filter(files -> !files.leftOut.containsAll(hosts)).toList();
    perhapsUnlisted =
        ImmutableSet.copyOf(Iterables.concat(Iterables.transform(inForce, Files::leftOut)));
    Set<String> shownFirst = shownFirst();
    mostListed =
        inForce.stream()
            .mapToInt(files ->
                Sets.difference(hosts, files.leftOut).size()
                    + Sets.intersection(files.invented, shownFirst).size())
            .max()
            .orElse(hosts.size());
    atOnce = asked.value() == 0 ? Integer.MAX_VALUE : (int) asked.value();
    later =
        requests.stream()
            .filter(one -> one.outcome() == Outcome.UNANSWERED || one.atS() >= asked.sentS())
            .toList();
    toHalls =
        later.stream()
            .filter(one ->
                one.action() == Action.DRAIN_TO && one.sentS() == asked.sentS() && isNamedIn(one))
            .flatMap(one -> one.names().stream().skip(1))
            .toList();
    putsBack =
        later.stream()
            .anyMatch(one ->
                one.action() == Action.PUT_BACK && one.sentS() == asked.sentS() && isNamedIn(one));
    for (Request one : later) {
      if ((one.action() == Action.END_DRAIN || one.action() == Action.GIVE_BACK)
          && isNamedIn(one)) {
        for (String host :
            one.action() == Action.END_DRAIN ? hosts : Set.of(one.names().getLast())) {
          perhapsBackS.merge(host, one.sentS(), Math::min);
          if (isSure(one)) {
            surelyBackS.merge(host, one.atS(), Math::min);
          }
        }
      }
    }
    for (DrainsRead read : reads) {
      if (read.sentS() > asked.atS() && in(read) instanceof DrainShown shown) {
        out(shown).forEach(host -> seenOutS.putIfAbsent(host, read.atS()));
      }
    }
  }

  /** In the order of their requests. One that surely repeats an open drain adds none. */
  static List<DrainHistory> of(List<Request> all, List<DrainsRead> reads) {
    List<Request> requests = all.stream().filter(one -> one.outcome() != Outcome.REFUSED).toList();
    List<DrainHistory> drains = new ArrayList<>();
    for (Request asked : requests) {
      if (asked.action() != Action.DRAIN
          || drains.stream()
              .anyMatch(
                  drain -> drain.isNamedIn(asked) && drain.hasAnInventedHost(asked, requests))) {
        continue;
      }
      List<DrainHistory> open =
          drains.stream()
              .filter(drain -> drain.isNamedIn(asked))
              .filter(drain ->
                  drain.hosts.stream()
                      .anyMatch(host -> drain.mayHold(host, asked.sentS(), asked.atS())))
              .toList();
      if (open.stream()
          .noneMatch(drain ->
              drain.hosts.stream()
                  .anyMatch(host -> drain.isKeptOpenBy(host, asked.sentS(), asked.atS())))) {
        drains.add(
            new DrainHistory(
                asked, open.isEmpty() && asked.outcome() == Outcome.ACKNOWLEDGED, requests, reads));
      }
    }
    return drains;
  }

  /** Files can put a host that does not exist in its racks. That keeps it open like any other. */
  private boolean hasAnInventedHost(Request repeat, List<Request> requests) {
    return requests.stream()
        .filter(files -> files.action() == Action.INVENT && files.sentS() < repeat.sentS())
        .flatMap(files -> files.names().stream())
        .filter(host ->
            seenOutS.getOrDefault(host, Double.POSITIVE_INFINITY) < repeat.sentS()
                || stillWaitsFor(host, repeat))
        .anyMatch(host ->
            later.stream()
                .filter(one -> isNamedIn(one) && one.sentS() <= repeat.atS())
                .noneMatch(one ->
                    one.action() == Action.END_DRAIN
                        || (one.action() == Action.GIVE_BACK && one.names().contains(host))));
  }

  /**
   * Whether a read before the repeat showed the host waiting for its turn, and no files can have
   * dropped it between the two.
   */
  private boolean stillWaitsFor(String host, Request repeat) {
    return reads.stream()
        .filter(read -> asked.atS() < read.sentS() && read.atS() < repeat.sentS())
        .filter(read -> in(read) instanceof DrainShown shown && shown.waiting().contains(host))
        .anyMatch(read ->
            later.stream()
                .filter(files -> files.action() == Action.HALLS && files.sentS() <= repeat.atS())
                .allMatch(files ->
                    files.outcome() == Outcome.ACKNOWLEDGED && files.atS() < read.sentS()));
  }

  @Nullable DrainShown in(DrainsRead read) {
    return read.drains().stream().filter(shown -> shown.name().equals(name)).findAny().orElse(null);
  }

  static List<String> out(DrainShown shown) {
    return Stream.concat(shown.emptying().keySet().stream(), shown.empty().stream()).toList();
  }

  /** Whether the host may have been its own, and not yet given back, at some time in the span. */
  boolean mayHold(String host, double fromS, double toS) {
    return hosts.contains(host)
        && asked.sentS() <= toS
        && fromS <= surelyBackS.getOrDefault(host, Double.POSITIVE_INFINITY);
  }

  /** The same, surely and throughout. */
  boolean surelyHolds(String host, double fromS, double toS) {
    return certain
        && hosts.contains(host)
        && asked.atS() < fromS
        && toS < perhapsBackS(host)
        && (!perhapsUnlisted.contains(host) || wasTakenIn(host, fromS, toS));
  }

  /** A drain has a host that the files lacked only if it is still open when they list it again. */
  private boolean wasTakenIn(String host, double fromS, double toS) {
    double listedS = listedAgainS(host);
    double openAtS = listedS < fromS ? listedS : toS;
    return hosts.stream()
            .anyMatch(other -> !perhapsUnlisted.contains(other) && openAtS < perhapsBackS(other))
        || reads.stream()
            .filter(read -> asked.atS() < read.sentS() && read.atS() < fromS)
            .anyMatch(read ->
                in(read) instanceof DrainShown shown
                    && (shown.waiting().contains(host) || out(shown).contains(host)));
  }

  /** When the first later files that list the host were acknowledged, or infinity. */
  private double listedAgainS(String host) {
    return later.stream()
        .filter(files -> files.action() == Action.HALLS && isSure(files))
        .filter(files ->
            later.stream()
                .noneMatch(one ->
                    one.action() == Action.LEAVE_OUT
                        && one.sentS() == files.sentS()
                        && one.names().contains(host)))
        .mapToDouble(Request::atS)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** The inventories that may have been in force at the request. */
  private static Stream<Files> perhapsInForce(Request asked, List<Request> requests) {
    double replacedS =
        requests.stream()
            .filter(files -> files.action() == Action.HALLS && files.atS() < asked.sentS())
            .filter(files -> files.outcome() == Outcome.ACKNOWLEDGED)
            .mapToDouble(Request::sentS)
            .max()
            .orElse(Double.NEGATIVE_INFINITY);
    return Files.among(requests)
        .filter(files -> files.given.sentS() <= asked.atS())
        .filter(
            files -> files.given.outcome() == Outcome.UNANSWERED || files.given.atS() >= replacedS);
  }

  /** Its hosts in the first read after the request. The evidence lacks an invented host's rack. */
  private Set<String> shownFirst() {
    return reads.stream()
        .filter(read -> read.sentS() > asked.atS())
        .flatMap(read -> Stream.ofNullable(in(read)))
        .limit(1)
        .flatMap(shown -> Stream.concat(shown.waiting().stream(), out(shown).stream()))
        .collect(ImmutableSet.toImmutableSet());
  }

  /** The same, and its turn had come. */
  boolean surelyHasOut(String host, double fromS, double toS) {
    return surelyHolds(host, fromS, toS)
        && (atOnce >= hosts.size()
            || seenOutS.getOrDefault(host, Double.POSITIVE_INFINITY) < fromS);
  }

  /** A drain waits for no host that files drop before its turn, and so may have ended then. */
  private boolean isKeptOpenBy(String host, double fromS, double toS) {
    return surelyHasOut(host, fromS, toS)
        || (surelyHolds(host, fromS, toS)
            && later.stream()
                .noneMatch(files ->
                    files.action() == Action.LEAVE_OUT
                        && files.sentS() <= toS
                        && files.names().contains(host)
                        && !wasSeenWaitingAfter(files, host, fromS)));
  }

  /** Whether a read shows that later files have listed the host again. */
  private boolean wasSeenWaitingAfter(Request files, String host, double byS) {
    return files.outcome() == Outcome.ACKNOWLEDGED
        && reads.stream()
            .filter(read -> files.atS() < read.sentS() && read.atS() < byS)
            .anyMatch(
                read -> in(read) instanceof DrainShown shown && shown.waiting().contains(host));
  }

  /**
   * Whether it surely had out at once a whole rack in which the store stands, and had yet to give
   * that rack back then.
   */
  boolean surelyTakesDown(Store store, Site site, double fromS, double toS) {
    Request whole =
        later.stream()
            .filter(one ->
                one.action() == Action.DRAIN_WHOLE
                    && one.sentS() == asked.sentS()
                    && isNamedIn(one))
            .findAny()
            .orElse(null);
    if (whole == null || (whole.value() == 0 && store.racks().isEmpty())) {
      return false;
    }
    return site.hosts().stream()
        .filter(host -> store.standsIn(host.hall(), host.rack()))
        .collect(groupingBy(Host::rack, mapping(Host::name, toSet())))
        .values()
        .stream()
        .filter(hosts::containsAll)
        .flatMap(rack ->
            atOnce >= mostListed
                ? rack.stream()
                : whole.value() == 0 ? leftAsAllOf(rack, fromS) : Stream.empty())
        .anyMatch(host -> surelyHasOut(host, fromS, toS));
  }

  /** The hosts that later files had left as all of the rack, if it may have so many out at once. */
  private Stream<String> leftAsAllOf(Set<String> rack, double byS) {
    return Files.among(later)
        .filter(files -> isSure(files.given) && files.given.atS() < byS && files.invented.isEmpty())
        .map(files -> Sets.difference(rack, files.leftOut))
        .filter(listed -> listed.size() <= atOnce)
        .flatMap(Set::stream);
  }

  boolean surelyGaveBack(String host) {
    return surelyBackS.containsKey(host);
  }

  /** The earliest that the host can have been given back. */
  double perhapsBackS(String host) {
    return perhapsBackS.getOrDefault(host, Double.POSITIVE_INFINITY);
  }

  Setting paused() {
    return setting(
        one -> one.action() == Action.PAUSE_DRAIN && isNamedIn(one),
        _ -> true,
        one -> one.action() == Action.RESUME_DRAIN && isNamedIn(one),
        _ -> true);
  }

  /**
   * A cancel holds for the drains that were asked for before it.
   *
   * @param mates those whose cancel, or whose move, may take the VM along
   */
  Setting cancelled(String vm, Set<String> mates) {
    return setting(
        one -> one.action() == Action.CANCEL && !Collections.disjoint(one.names(), mates),
        one -> one.names().contains(vm),
        one ->
            switch (one.action()) {
              case MOVE, MOVE_BACK, INCLUDE -> !Collections.disjoint(one.names(), mates);
              case EVACUATE, EVACUATE_HOSTS, HALLS, RETURN -> true;
              case RETRY -> isNamedIn(one) && mates.contains(one.names().getLast());
              default -> false;
            },
        one -> one.action() == Action.RETRY && one.names().getLast().equals(vm));
  }

  private Setting setting(
      Predicate<Request> mayHold,
      Predicate<Request> surelyHolds,
      Predicate<Request> mayEnd,
      Predicate<Request> surelyEnds) {
    List<Setting.Change> changes = new ArrayList<>();
    for (Request one : later) {

      if (mayHold.test(one)) {
        changes.add(
            new Setting.Change(one.sentS(), one.atS(), isSure(one) && surelyHolds.test(one), 1));
      } else if (mayEnd.test(one)) {
        changes.add(
            new Setting.Change(one.sentS(), one.atS(), isSure(one) && surelyEnds.test(one), 0));
      }
    }
    return new Setting(0, changes);
  }

  private boolean isSure(Request one) {
    return one.outcome() == Outcome.ACKNOWLEDGED && one.sentS() >= asked.atS();
  }

  private boolean isNamedIn(Request one) {
    return one.names().stream().limit(1).allMatch(first -> first.isEmpty() || first.equals(name));
  }
}
