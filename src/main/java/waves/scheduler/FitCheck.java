package waves.scheduler;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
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
import waves.planner.work.Goal;
import waves.scheduler.api.Cpus;
import waves.site.Evacuation;

/**
 * Asks the sources what their guests need, and then every destination about each need. The leader
 * is told what they lack. One check runs at a time. Its methods are for the loop.
 */
final class FitCheck {
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  /** Each takes a few KiB, and a message holds 1 MiB. */
  private static final int MOST_A_QUESTION = 64;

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
      return CompletableFuture.completedFuture(new Cpus(0, List.of(), List.of()));
    }
    if (running == null || running.isDone()) {
      running = checkBothWays(view);
    }
    return running.thenApplyAsync(
        found -> {
          view.foundMisfits(
              found.misfits(), found::destinationsOf, found.isWhole(), clockS.getAsDouble());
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
    return checkBothWays(from, to, stuck, others, connected(view, theirHalls));
  }

  private static List<String> connected(LeaderView view, Collection<String> halls) {
    return halls.stream().flatMap(hall -> Questions.connected(view, hall).stream()).toList();
  }

  /** {@code others} gives the host of each VM that is to go another way, to {@code theirHosts}. */
  CompletableFuture<Ways> checkBothWays(
      List<String> from,
      List<String> to,
      Set<String> leftOut,
      Map<String, String> others,
      List<String> theirHosts) {
    List<String> holders = others.values().stream().distinct().sorted().toList();
    return check(from, to, vm -> !leftOut.contains(vm) && !others.containsKey(vm))
        .thenComposeAsync(
            out ->
                check(holders, theirHosts, others::containsKey)
                    .thenApply(back -> new Ways(out, back, others.keySet())),
            loop);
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

  private CompletableFuture<Findings> check(
      List<String> sources, List<String> destinations, Predicate<String> vms) {
    var findings = new Findings(destinations);
    return ask(sources, List.of())
        .thenCompose(needs -> {
          findings.takeNeeds(sources, needs, vms);
          CompletableFuture<?> asked = CompletableFuture.completedFuture(null);
          for (List<String> cpus :
              Lists.partition(List.copyOf(findings.needs.keySet()), MOST_A_QUESTION)) {
            asked =
                asked
                    .thenComposeAsync(_ -> ask(List.copyOf(findings.answering()), cpus), loop)
                    .thenAccept(verdicts -> findings.takeVerdicts(cpus, verdicts));
          }
          return asked.thenApply(_ -> findings);
        });
  }

  private CompletableFuture<Map<String, CpuAnswer>> ask(List<String> hosts, List<String> cpus) {
    return questions.ask(
        hosts,
        (_, id) ->
            ToAgent.newBuilder()
                .setCpuQuestion(CpuQuestion.newBuilder().setId(id).addAllCpus(cpus)));
  }

  /** What a check has found of the evacuation's way, and of the others. */
  record Ways(Findings out, Findings back, Set<String> others) {
    List<Misfit> misfits() {
      return Stream.concat(out.misfits.stream(), back.misfits.stream()).toList();
    }

    Set<String> destinationsOf(String vm) {
      return (others.contains(vm) ? back : out).answering();
    }

    boolean isWhole() {
      return out.unanswered.isEmpty() && back.unanswered.isEmpty();
    }
  }

  /** What one check has heard so far. */
  static final class Findings {
    /** {@code sources} gives each VM's host. */
    private record Need(String words, Map<String, String> sources) {}

    private final Set<String> answering;
    private final Map<String, Need> needs = new TreeMap<>();
    private final Set<String> unanswered = new TreeSet<>();
    private final List<Misfit> misfits = new ArrayList<>();

    private Findings(List<String> destinations) {
      answering = new TreeSet<>(destinations);
    }

    /** One that has missed a question is asked no more, or each would wait for it. */
    private Set<String> answering() {
      return answering;
    }

    private void takeNeeds(
        List<String> sources, Map<String, CpuAnswer> answers, Predicate<String> vms) {
      sources.stream().filter(host -> !answers.containsKey(host)).forEach(unanswered::add);
      answers.forEach((host, answer) -> {
        for (CpuAnswer.Need need : answer.getNeedsList()) {
          for (String vm : need.getVmsList().stream().filter(vms).toList()) {
            needs
                .computeIfAbsent(need.getCpu(), _ -> new Need(need.getWords(), new TreeMap<>()))
                .sources()
                .put(vm, host);
          }
        }
      });
    }

    private void takeVerdicts(List<String> asked, Map<String, CpuAnswer> answers) {
      Map<String, CpuAnswer> whole =
          Maps.filterValues(answers, answer -> answer.getObjectionsCount() == asked.size());
      unanswered.addAll(Sets.difference(answering, whole.keySet()));
      answering.retainAll(whole.keySet());
      for (int i = 0; i < asked.size(); i++) {
        SortedMap<String, String> objections = new TreeMap<>();
        for (var answer : whole.entrySet()) {
          if (!answer.getValue().getObjections(i).isEmpty()) {
            objections.put(answer.getKey(), answer.getValue().getObjections(i));
          }
        }
        if (!objections.isEmpty() && needs.get(asked.get(i)) instanceof Need need) {
          misfits.add(new Misfit(need.words(), need.sources(), objections));
        }
      }
    }

    Cpus toCpus() {
      long checked =
          needs.values().stream()
              .flatMap(need -> need.sources().keySet().stream())
              .distinct()
              .count();
      return new Cpus(
          (int) checked,
          misfits.stream()
              .map(misfit ->
                  new Cpus.Misfit(
                      List.copyOf(misfit.sources().keySet()),
                      List.copyOf(misfit.objections().keySet()),
                      misfit.objections().firstEntry().getValue(),
                      Sets.difference(answering, misfit.objections().keySet()).size()))
              .toList(),
          List.copyOf(unanswered));
    }
  }
}
