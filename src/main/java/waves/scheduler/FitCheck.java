package waves.scheduler;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.leader.LeaderView;
import waves.control.leader.impediments.Misfit;
import waves.control.ledger.Fleet;
import waves.control.ledger.rows.VmState;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;
import waves.control.proto.Listing;
import waves.control.proto.ToAgent;
import waves.planner.cost.Exclusives;
import waves.planner.work.Goal;
import waves.scheduler.api.Cpus;
import waves.site.Evacuation;

/**
 * Asks the sources what their guests need and claim, and then every destination what is taken there
 * and about each need. The leader is told what they lack, and which guests cannot share a host. One
 * check runs at a time. Its methods are for the loop.
 */
final class FitCheck {
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  /** A need of any format may be told, since only agents that can read it are asked about it. */
  private static final int FORMAT = Integer.MAX_VALUE;

  private final Questions<CpuAnswer> questions;
  private final Executor loop;
  private final DoubleSupplier clockS;
  private @Nullable CompletableFuture<Ways> running;

  FitCheck(BiConsumer<String, ToAgent> send, Executor loop, DoubleSupplier clockS) {
    this.clockS = clockS;
    questions = new Questions<>(send, PATIENCE);
    this.loop = loop;
  }

  CompletableFuture<Cpus> start(LeaderView view) {
    if (!view.ledger().hasInventory()) {
      return CompletableFuture.completedFuture(Cpus.NONE);
    }
    if (running == null || running.isDone()) {
      running = checkBothWays(view);
    }
    return running.thenApplyAsync(
        found -> {
          view.foundExclusives(found.exclusives);
          view.foundMisfits(
              found.misfits(), found::destinationsOf, found.isSettled(), clockS.getAsDouble());
          return found.out.toCpus();
        },
        loop);
  }

  /** Every guest of the hall that is being emptied, and those that are to go another way. */
  private CompletableFuture<Ways> checkBothWays(LeaderView view) {
    Fleet fleet = view.ledger().fleet();
    Evacuation halls = fleet.site().evacuation();
    List<String> from = Questions.connected(view, halls.from());
    List<String> to = connected(view, halls.targets());
    List<String> all = connected(view, fleet.site().halls());
    Set<String> stuck = immovable(view, all);
    Map<String, String> others = new TreeMap<>();
    Set<String> theirHalls = new TreeSet<>();
    for (String host : all) {
      for (String name : Sets.difference(fleet.residents(host), stuck)) {
        VmState vm = fleet.get(name);
        if (vm.drainsOnly() || (vm.due() && vm.goalHall().equals(halls.from()))) {
          others.put(name, host);
          theirHalls.addAll(vm.goal() instanceof Goal goal ? goal.halls() : List.of(halls.from()));
        }
      }
    }
    FitFacts facts = FitFacts.of(view, all);
    return checkBothWays(
        from,
        to,
        stuck,
        others,
        connected(view, theirHalls),
        facts,
        () -> facts.addUnsettled(view.ledger()));
  }

  private static List<String> connected(LeaderView view, Collection<String> halls) {
    return halls.stream().flatMap(hall -> Questions.connected(view, hall).stream()).toList();
  }

  /**
   * Checks the guests on {@code from} against {@code to}, but for those that are left out.
   *
   * @param others the host of each VM that is to go another way, to {@code theirHosts}
   * @param updateFacts runs on the loop once the hosts have said what is taken on them
   */
  CompletableFuture<Ways> checkBothWays(
      List<String> from,
      List<String> to,
      Set<String> leftOut,
      Map<String, String> others,
      List<String> theirHosts,
      FitFacts facts,
      Runnable updateFacts) {
    List<String> holders = others.values().stream().distinct().sorted().toList();
    Predicate<String> outward = vm -> !leftOut.contains(vm) && !others.containsKey(vm);
    return firstAnswers(
            Sets.newTreeSet(Iterables.concat(from, holders)),
            Sets.newTreeSet(Iterables.concat(to, theirHosts)))
        .whenCompleteAsync((_, _) -> updateFacts.run(), loop)
        .thenApplyAsync(
            answers -> {
              var claims = new HostClaims(answers, facts::runsOn);
              return new Ways(
                  new FitFindings(from, to, outward, answers, claims, facts),
                  new FitFindings(holders, theirHosts, others::containsKey, answers, claims, facts),
                  others.keySet(),
                  facts.exclusives(claims.contested()));
            },
            Thread::startVirtualThread)
        .thenCompose(ways ->
            askDestinations(ways.out)
                .thenCompose(_ -> askDestinations(ways.back))
                .thenApply(_ -> ways));
  }

  /** Their own hypervisors give the true reason, and no destination could mend it. */
  private static Set<String> immovable(LeaderView view, Iterable<String> hosts) {
    Set<String> vms = new HashSet<>();
    for (String host : hosts) {
      if (view.listing(host) instanceof Listing listing) {
        listing.getGuestsList().stream()
            .filter(guest -> !guest.getObstacle().isEmpty())
            .forEach(guest -> vms.add(guest.getVm()));
      }
    }
    return vms;
  }

  void answered(String host, CpuAnswer answer) {
    questions.answered(host, answer.getId(), answer);
  }

  /** Asks the sources, and if any guest has claims, the destinations for what is taken there. */
  private CompletableFuture<Map<String, CpuAnswer>> firstAnswers(
      Set<String> sources, Set<String> destinations) {
    CpuQuestion needs = CpuQuestion.newBuilder().setFormat(FORMAT).build();
    return ask(sources, needs)
        .thenComposeAsync(
            told -> {
              boolean claims = told.values().stream().anyMatch(one -> one.getClaimsCount() > 0);
              return ask(
                      claims ? Sets.difference(destinations, sources) : Set.of(),
                      needs.toBuilder().setClaimsOnly(true).build())
                  .thenApply(taken ->
                      ImmutableMap.<String, CpuAnswer>builder()
                          .putAll(told)
                          .putAll(taken)
                          .buildOrThrow());
            },
            loop);
  }

  /** Puts each of the findings' questions to its destinations, one after the other. */
  private CompletableFuture<?> askDestinations(FitFindings findings) {
    CompletableFuture<?> asked = CompletableFuture.completedFuture(null);
    for (FitFindings.Question question : findings.questions()) {
      CpuQuestion needs = CpuQuestion.newBuilder().addAllCpus(question.terms()).build();
      asked =
          asked
              .thenComposeAsync(_ -> ask(findings.whoCanAnswer(question), needs), loop)
              .thenAccept(verdicts -> findings.takeVerdicts(question, verdicts));
    }
    return asked;
  }

  private CompletableFuture<Map<String, CpuAnswer>> ask(
      Iterable<String> hosts, CpuQuestion question) {
    return questions.ask(
        hosts, (_, id) -> ToAgent.newBuilder().setCpuQuestion(question.toBuilder().setId(id)));
  }

  /** What a check has found of the evacuation's way, and of the others. */
  record Ways(FitFindings out, FitFindings back, Set<String> others, Exclusives exclusives) {
    List<Misfit> misfits() {
      return Stream.concat(out.misfits().stream(), back.misfits().stream()).toList();
    }

    Set<String> destinationsOf(String vm) {
      return (others.contains(vm) ? back : out).answering();
    }

    /** A host that did not answer is asked again, and so are rivals, which may be reconfigured. */
    boolean isSettled() {
      return out.isWhole() && back.isWhole() && exclusives.claims().isEmpty();
    }
  }
}
